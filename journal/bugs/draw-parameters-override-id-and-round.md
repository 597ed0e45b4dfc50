# `submit_draw` took the id and the round from `parameters`

- **Found by:** a model tester.
- **Symptom:** With a saved record's `draw` as `parameters`, two hands got the same 52 cards.
- **Cause:** Python and TypeScript spread `parameters` last.
- **Fix:** The id and the round are applied again after it. They keep their place in the text, so a repeat across an upgrade has the same bytes.
- **Cost:** None.
- **Tests:** The conformance case "the id and the round among the parameters are ignored".
