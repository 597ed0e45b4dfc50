# The Python SDK changed dictionary keys beside a long integer

- **Found by:** the model tester `dealers`. 0.3.0 has it too.
- **How it showed:** Beside an integer of over 4,300 digits, the keys `True` and `None` were saved as `"True"` and `"None"`, instead of `"true"` and `"null"`.
- **Cause:** The encoder for such values converted keys with `str`. That also admitted tuples and NaN as keys, and refused a long integer.
- **Fix:** It follows the rules of `json` for keys.
- **Cost:** None.
- **Tests:** `test_long_integer_changes_no_key`, `test_long_integer_is_a_valid_key`, `test_long_integer_admits_no_invalid_key`.
