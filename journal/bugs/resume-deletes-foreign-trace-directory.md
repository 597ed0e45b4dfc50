# A resume deleted the user's `logs/trace/`

- **Found by:** a model tester.
- **Symptom:** The first resume of a directory of 0.4.0 removed it recursively, even if the launch was then refused. So did each stop.
- **Cause:** Only a new network checked that the path was unused.
- **Fix:** Both remove only the trace's own `OFFSET.bin`, and the launch does so after its checks.
- **Cost:** None.
- **Tests:** `test_resume_deletes_foreign_trace_directory`.
