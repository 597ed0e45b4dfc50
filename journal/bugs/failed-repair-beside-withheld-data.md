# Wipes beside withheld shards destroyed a record

- **Found by** the model tester `history`.
- **Symptom.** With `withhold_data` and crashed holders no repair could succeed, yet each wiped validator counted as recovered after 10 s. The accepted wipes left two of three required shards.
- **Cause.** That of [failed-repair-counts-as-recovered](failed-repair-counts-as-recovered.md).
- **Fix.** The same.
- **Cost.** The same.
- **Tests.** `test_failed_repair_beside_withheld_data`.
