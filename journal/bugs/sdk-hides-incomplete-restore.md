# An SDK started an incomplete copy silently

`--from DIR` warns on standard error when it cannot prove a copy complete. The Python and TypeScript SDKs read that stream only after
a failure, and the Rust SDK ignored the summary. So `from_dir` could lack confirmed records with no sign.

Fixed: each SDK emits the warning in its language's usual way. Tests: "a copy of a running network starts with a warning", in each SDK.

The same review found that the property test of snapshots passed with the check of the marker removed, and with every restore called complete.
Its one copy had logs from different moments, the last of them from after the stop. It now also takes an atomic copy, and each of these two mutations fails all four seeds.
