# A draw's row stayed `pending` after its dialog was closed with Esc

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** The dashboard's table never showed the outcome.
- **Cause:** Esc returns the keyboard's focus to the row, which pauses the table so that no row moves.
- **Fix:** A paused table keeps its rows, and reads its pending draws again.
- **Test:** "a draw's row becomes ready" in `log.test.ts`.
