# A replacement added hostile validators to a network of 0.1.0

- **Found by** the model tester `upgrades`.
- **Symptom.** After one replacement, 34 validators had past behaviors instead of 31.
- **Cause.** A fresh copy chose launch targets with this release's division of `hostile`, and the merge took the union.
- **Fix.** The plan of a fresh copy is provisional: any other plan replaces it, with its choice. In a network that has been ready, it makes no validator hostile.
- **Cost.** None.
- **Tests.** `fresh_copy_adds_no_hostile_validator_to_those_of_an_earlier_launch`.
