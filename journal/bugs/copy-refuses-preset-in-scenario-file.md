# `--from` refused a scenario file that named a preset

- **Found by:** a model tester.
- **Symptom:** `preset = "chaos"` failed with "the options require epoch_length = 8", while `--scenario chaos` started.
- **Cause:** A preset's preferred values yielded to genesis only if the option had the preset's name.
- **Fix:** They yield unless the file or an option sets them.
- **Cost:** None.
- **Tests:** `test_copy_refuses_preset_in_scenario_file`.
