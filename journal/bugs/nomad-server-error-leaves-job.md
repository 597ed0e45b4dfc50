# A server error left the Nomad job behind

- **Found by** a model tester.
- **Symptom.** A registration that took effect but got 500, 502 or 504 was never purged.
- **Cause.** Every status but 2xx counted as proof that the job did not exist.
- **Fix.** Only a 4xx or a failed connection proves that.
- **Cost.** None.
- **Test.** `test_nomad_server_error_leaves_job`.
