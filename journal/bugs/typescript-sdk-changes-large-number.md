# The TypeScript SDK changed a large number

- **Found by:** the model tester `apps`.
- **Symptom:** The exact `2 ** 60` was saved as 1152921504606847000, and read back as that `bigint`.
- **Cause:** `JSON.stringify` writes the shortest digits that identify the double, and pads them with zeros.
- **Fix:** Such a number is written with all its digits.
- **Cost:** None.
- **Tests:** `test_typescript_sdk_changes_large_number`.
