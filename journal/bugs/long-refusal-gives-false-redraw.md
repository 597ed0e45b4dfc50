# A long refusal of a second draw gave a false `redraw`

- **Found by:** the model tester `dealers`. A regression of [the fix for refused draws](refusal-outlasts-draw.md).
- **How it showed:** An app awaited a draw through `GET /v1/draws`, and its second draw was refused for 75 s.
- **Cause:** The second draw is judged as of its first attempt, but probed only once it is saved. The nodes had forgotten the listings after 60 s.
- **Fix:** A gateway reports the earliest arrival of such a refused or held draw, and the nodes keep the reads since then until its first probe. A repeated listing counts although its reader's first page has expired.
- **Cost:** Each inquiry scans the refused records and the open writes.
- **Test:** `listing_outlives_a_long_refusal_or_hold_of_the_second_draw`.
