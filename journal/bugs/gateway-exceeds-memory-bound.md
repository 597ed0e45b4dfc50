# Open: a gateway can exceed its bound on memory

- **Found by** [measurement](../chance-failures.md).
- **Symptom.** With abandoned parses it reached about 1,150 MiB, against the documented 1.1 GiB. Each request that waits for a draw takes 10 to 30 kB more, and [every validator stores all forced outcomes](forced-outcomes-depose-honest-leaders.md).
- **Cause.** Those are charged to no budget, or not for as long as they are held.
- **Direction.** Charge them to the budgets of the requests. No fix has been attempted.
- **Test.** None: the excess is about 2%, and was seen only by chance.
