# A replaced machine started a gateway process without a `heal`

- **Found by:** the model tester `migrations`. 0.3.0 has the second case too.
- **How it showed:** A frozen machine was replaced, and then continued. If it had adopted the gateway, or was frozen during a `gateway_crash`, it started a process whose fence superseded the replacement's. Writes stayed at 503.
- **Cause:** [The successor check](returning-machine-wins-after-heal.md) guarded only the restart for a heal. The permit, which every start needs, ignored it.
- **Fix:** A supervisor to which a majority has reported no successor, and later one, grants no permit until the next heal or its own `adopt-gateway`.
  Refusing every permit of a machine with a successor was rejected by reasoning: the record is permanent, and [the earlier directory may be the one to keep](replaced-machine-supersedes-replacement.md).
- **Cost:** A machine that stays in use after a fresh copy was started by mistake needs one heal after it has learned of the copy. If a heal causes that exchange, it fails and asks for another.
  That can recur after each `up` if only a minority has recorded the copy. No format changes.
- **Limits** (by reading, not run): A supervisor whose first answers already name a successor takes them for an `up` after the replacement, and starts the gateway. So does a machine that is a majority by itself.
- **Tests:** `test_replaced_adopter_takes_writes_back`, and `test_replaced_machine_starts_crashed_gateway`, which also shows that a heal permits later starts.
