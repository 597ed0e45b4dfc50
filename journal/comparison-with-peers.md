# A comparison with two other protocols

Each system ran 100 validators on 4 cores. Wildgate's rows are from release 0.3.0, and all runs are from EPYC machines with AVX-512 (Zen 5).

Jolteon (asonnino/hotstuff `dc01ac8`) is a two-chain HotStuff, and Mysticeti (asonnino/mysticeti `885ae9f`) a DAG protocol. Neither
fsyncs. The peers ran for 30 s and Wildgate, in a later series, for 60 s, on 4 cores of three machines, with 20,000 random records of 200 bytes a second
(`random-healthy` and `random-crashed`). Wildgate's records are base64 text, which compresses by a quarter. Jolteon had one thread per
process, its load on 4 validators and a 200 ms batch delay; one of its healthy runs failed to start. Mysticeti was not tuned, and its
generator runs inside its validators. The peers' p99 counts only committed transactions.

| System | Crashed | Committed/s | p99 | Cores used | Memory (MiB) |
|---|---|---|---|---|---|
| Jolteon | 0 | 0 and 10,438 | none and 15 s | 4.0 | 1,507 and 8,527 |
| Wildgate | 0 | all | 71-76 ms | 1.0-1.4 | 164-167 |
| Jolteon | 33 | 0-7,072 | none, or 27 s | 4.0 | 3,000-4,704 |
| Mysticeti | 33 | 4,644-6,191 | 13-20 s | 4.0 | 9,102-9,998 |
| Wildgate | 33 | all | 72-74 ms | 1.0-1.1 | 127-128 |
