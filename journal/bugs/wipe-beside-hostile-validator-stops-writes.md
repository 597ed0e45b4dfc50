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
