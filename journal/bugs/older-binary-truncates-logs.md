# 0.2.0 truncated the logs of a newer directory

- **Found by** the model tester `operator`.
- **Symptom.** One `up` of 0.2.0 on a directory with a draw cut every log at the first block with a `notice`. No release could resume it.
- **Cause.** 0.3.0 changed the block encoding and no version that 0.2.0 checks. A frame that did not decode counted as damage.
- **Fix.** `history.json` has its own format version, now 2, which the supervisor stores before it starts a node.
- **Cost.** No earlier release opens a directory after this one has. Logs that are already truncated stay so.
- **Tests.** `test_older_binary_truncates_logs`, `released_data::a_data_directory_resumes`.
