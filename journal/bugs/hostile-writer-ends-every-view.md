# A hostile writer can end every view (open)

- **Found by:** a model, reading the protocol.
- **How it shows:** In the simulator, one of two writers probes every 50 ms and sends each timeout certificate at once. With 50 ms between 4 validators, the other writer gets no receipt in 30 s. The probes alone do no harm.
- **Cause:** A validator signs a timeout for every probe, and leaves the deadline to the producer.
- **Scope:** It takes a writer's key and a modified gateway or embedded client. No fault of Wildgate does it. The requirements name hostile validators and operators, but promise commits with an honest quorum without naming writers.
- **Considered, not built:** A validator could withhold its reply until the view has a minimum age that grows with the attempt. But replies also measure the load, so each withheld one would
  triple into the base timeout, and the age would grow [throughout a partition](backoff-grows-throughout-partition.md). Replies without a signature avoid the first, and need a new wire format. Ignoring the writer does not work: a certificate does not name
  its author, and a hostile validator can relay it.
- **Test:** `writer_that_ends_every_view_does_not_stop_commits`, expected to fail.
