# An accepted wipe beside hostile validators stopped writes

- **Found by** reading.
- **Symptom.** Beside `f` validators that withhold votes, one wipe stopped writes and its own recovery until `heal`, although its fault had ended.
- **Cause.** The limit counted lost validators apart from hostile ones, because only the former endanger data. A wiped validator needs a quorum of the others before it votes again, and no safe rule lets it vote sooner.
- **Fix.** A wipe or rollback is refused, or postponed, if its targets, the lost validators and those whose `hostile` fault withholds votes without a `duration` exceed `f`. The message names them.
- **Failed attempt.** The first version also required `data_shards` holders among a bare quorum beside `withhold_data`. By its arithmetic that refuses the wipe of
  `the_log_is_readable_with_f_withholders_and_wiped_disks_and_no_gateway_copy`, after which every record is readable, since nearly all validators hold each batch. A batch that only a bare quorum
  holds takes a third fault, and the reference states that limit.
- **Cost.** A scenario that relied on the outage must give its `hostile` fault a `duration`. Two tests do so now, and keep their wipes: `test_wipe_beside_hostile_ends_network` and `test_up_cannot_resume_after_wipe_beside_hostile`.
- **Tests.** `wipe_must_leave_a_quorum_beside_lasting_withholders_of_votes`, `test_wipe_beside_hostile_validator_stops_writes`.

## The other order, and a first launch

A model tester found two faults of that fix on the real system, with 4 validators.

- **A `silent` fault that started during a wipe was accepted**, from the API or a schedule, and no write succeeded afterwards. The check ran only for wipes. It now also refuses or postpones
  a `hostile` fault that withholds votes without a `duration`. On a resume with lost validators, such a fault therefore starts after their recovery.
- **A wipe without `at` never started** beside a `silent` validator, although release 0.5.0 ran that scenario and took writes. Before a network's first start no validator has a state to recover, so the check is skipped then.

A wrong guess: `faulty_relay` seemed to be counted needlessly, since a wipe beside it recovered in 2 s on 0.5.0. With repeated wipes, one of the first three did not recover in 40 s, with 4, 10 and 31 validators.
Beside each of ten behaviors that are not counted, 5 to 8 wipes in a row recovered.

The tests are `lasting_withholder_of_votes_must_leave_a_quorum_beside_lost_validators` and `tests/regressions/test_wipes_beside_hostile.py`.
