# Small writers deposed the leaders of a large write

- **Found by:** the model tester `ledger`.
- **How it showed:** On a healthy network, a request of 16 MB got no timely receipt while four other gateways wrote single records.
- **Cause:** Each producer's deadline allowed only for its own backlog. This is from reading the code.
- **Fix:** A producer announces a backlog above 1 MiB. Validators report it in their probe replies, and other producers count what more than `f` report. The request now takes 2 to 3 s.
- **Cost:** One new message, broadcast when a large backlog doubles or ends. Meanwhile a faulty leader costs every writer the large writer's deadline.
- **Tests:** `test_small_writers_starve_large_write`, `foreign_backlog_extends_the_deadline_only_if_more_than_f_validators_report_it`.
