# The loss of the rendezvous lost every record of a network on Nomad

- **Found by:** a model, by reading the documents.
- **Symptom:** The tasks of `up --launcher nomad` stopped a minute after the rendezvous was lost, and their directories ended with the job.
- **Cause:** They had the default `--orphan-timeout`, which is meant for the network of one run.
- **Fix:** The tasks of a lasting network have the longest timeout. `snapshot` and `down` work without the rendezvous.
  A resume after `down` stays impossible. A task's directory ends with its allocation, and another path needs a host volume that the cluster's operator has to declare, and a job that is pinned to the same clients. That stop is the user's order, and `snapshot` precedes it.
- **Cost:** Such a job holds its resources until someone stops it.
- **Tests:** `test_job_of_a_killed_rendezvous_ends_by_itself_unless_the_network_is_lasting`.
