# Attempts in a listen queue outlived their keys

- **Found by:** a model tester.
- **Symptom:** After a pause of gateway 1, up to 2,712 of 4,000 abandoned attempts were saved again.
- **Cause:** The gateway knew a wait only from its own heartbeat. It restarted, and its next process inherited the queue.
- **Fix:** The age of a connection's first request starts at the handshake if its bytes were waiting, and the kernel's time of the last byte bounds every other.
- **Cost:** One system call per accepted connection with waiting bytes, and with `retain` one per write.
- **Tests:** `age_includes_the_listen_queue_of_a_process_that_has_not_started`.
