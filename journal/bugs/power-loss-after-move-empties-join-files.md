# A power loss after a move emptied `join.json` and `rendezvous.json`

**Found by** a model tester.

**Symptom.** The directories of a `join` network were copied to another disk and resumed. After a power loss within 30 s both files were empty, so the network could not resume.

**Cause.** The launch of a copy fsyncs its files, and that list lacked `join.json`. The rendezvous fsynced none.

**Fix.** The list has every lasting file, and a rendezvous applies it at each resume, since it has no marker that shows a copy.

**Test.** `test_power_loss_after_move_empties_join_files`.
