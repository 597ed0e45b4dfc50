# A replacement vouched for limits that it had forgotten

- **Found by** the model tester `machines`.
- **Symptom.** A replaced machine and one that had missed a `hostile` fault accepted another, for 10 hostile validators of 16.
- **Cause.** Two majorities shared only the replaced machine.
- **Fix.** A replacement counts only after it has merged the state of a majority without itself, or of all other machines.
- **Cost.** Until then limited faults, adoptions and gateway starts need more machines.
- **Tests.** `test_replacement_forgets_hostile_limit`.
