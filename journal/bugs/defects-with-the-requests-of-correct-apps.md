# Defects that get no finding

Found by reading and by the example games. None is fixed: in the first six, a correct app sends the same requests, so the run passes.

| Defective app | Correct app with the same requests |
|---|---|
| Draws again after a timeout, and leaves its first wait running | Waits for two draws |
| Draws again within 2 s | Saves two draws, and awaits them together |
| Retries in a loop without a key, with a connection per attempt | Many clients with equal records, each sent once |
| Calls an SDK in a loop | Makes as many separate calls |
| Abandons a write that a stream or its test then reads | Learns the outcome from that read |
| Sends a bet after its draw was refused, and before the retry is saved | Takes bets until its draw is saved |

Other traffic can also use up the one-time faults of `app-hostile`. The defect then never runs, so no request shows it. `app-suite` counts by key.
