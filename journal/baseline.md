# The baseline

Commit `54bbb006a5ec91f54d2db9b94577b9237838804d` is the first that ran the whole job: 100 validator
processes, the beacon, the gateway, the audit and `bench`. It verifies every certificate in every validator, at an 81 ms block
interval on 4 cores. Its test script had not yet passed as a whole.

`wildgate bench --cores 0-3 --scenario scenarios/baseline.toml`, alternately with commit `56f2963` on an otherwise idle shared
32-core machine, 60 s per run:

| | `54bbb00` | `56f2963` |
|---|---|---|
| p50 (ms) | 249, 227, 321 | 118, 141, 133 |
| p99 (ms) | 1,706, 782, 1,859 | 341, 480, 355 |
| Cores used | 3.32, 3.23, 3.41 | 1.98, 2.21, 1.64 |
| Validator CPU per block (ms) | 271, 242, 310 | 82, 92, 78 |
| Timeout certificates | 52, 24, 71 | 12, 17, 9 |
| Memory (MiB) | 531, 386, 600 | 235, 244, 236 |
| Launch to the first record (s) | 0.95, 1.37, 0.90 | 1.38, 1.75, 1.57 |
| Release build (s) | 65 | 200 |

The launch is slower because the mesh is now connected first, and the build because of whole-program optimization.

An outside check of a healthy network of `54bbb00` measured p99 487, 1,210 and 724 ms on that machine, and 2,355 ms on a slower
one, with no wrong answer. With the `hostile` preset it measured 985 ms. The steps since then are in `certificate-cost.md`,
`pacemaker-timers.md`, `consensus-trade-offs.md` and `gateway-throughput.md`.
