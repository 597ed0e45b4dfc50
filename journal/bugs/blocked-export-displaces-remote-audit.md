# An export whose output was not read displaced other audits

**Found by:** the model tester `resumes`.

**Symptom:** Beside three `export - | less` on several machines, audits left out validators or exited with 2.

**Cause:** Such an export loses [its lease](concurrent-remote-audits-fail.md), but a worker thread kept reconnecting under
the shared identity.

**Fix:** The connections run only while the audit fetches. An export that continues after losing its lease still connects
while it waits for the next one.

**Cost:** None.

**Test:** `test_blocked_export_displaces_remote_audit`.
