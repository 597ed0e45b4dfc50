# `--scenario app-hostile` did not resume a network of 0.2.0

- **Found by:** the model that listed the documents' promises.
- **Symptom:** The command that had created the network was refused, although options may be repeated.
- **Cause:** 0.3.0 changed the preset's faults, and a directory stores the faults, not the preset's name.
- **Fix:** A resume also compares them with the preset of 0.2.0.
- **Cost:** None.
- **Tests:** `a_preset_resumes_a_network_with_its_earlier_faults`.
