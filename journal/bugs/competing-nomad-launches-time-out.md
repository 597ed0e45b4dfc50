# Open: launches that compete for a full Nomad cluster time out

- **Found by** reading.
- **Symptom.** Each can get only some of its machines, and hold them until its `--join-timeout`.
- **Cause.** Nomad places a job's tasks one by one as capacity becomes free.
- **Direction.** Withdraw a partly placed job, and submit it again after a random delay. No fix has been attempted.
- **Test.** None. It has not been reproduced.
