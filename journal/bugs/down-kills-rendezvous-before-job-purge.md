# `down` killed the rendezvous before it purged its job

- **Found by** a model tester.
- **Symptom.** With one frozen task, Nomad got no `DELETE`.
- **Cause.** `down` sent SIGKILL after 5 s, but the rendezvous waits 15 s for its machines before the purge.
- **Fix.** A rendezvous with a launcher gets 27 s, which covers that wait and the request.
- **Cost.** `down` takes 27 s instead of 5 s if such a rendezvous is itself frozen.
- **Test.** `test_down_kills_rendezvous_before_job_purge`.
