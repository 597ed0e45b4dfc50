# Facts that only the app knows

## Problem

A proven finding must hold however the open facts are resolved. After [the checker's review](trace-checker.md), these correct apps still got one, because each sends exactly the requests of a defective app:

| Correct app | Finding | The defective app with the same requests |
|---|---|---|
| Tasks share an idempotency key, and all but one give up at their first refusal. | `retry_storm` | A loop. No count and no doubled `Retry-After` separates them. |
| A writer looks up its lost write after another player has saved an equal record. | `duplicate_write` | It retries under a new key, and then reads its hand. |
| A key has one heartbeat, or two equal ones. | `abandoned_write`, `duplicate_write` | It abandons or repeats a payout. |
| A bet is for the next hand, which is never drawn. | `bet_after_draw` | It takes bets until the draw is ready. |

The review's conclusion was that no design removes them. That was wrong: it only considered rules on the requests. Writing the tests showed two more cases of the second row, a lookup through a stream and a cancelled write.

## Options

| Option | Assessment |
|---|---|
| **Keep them proven, and say that a proven finding describes requests** | Chosen in the end. Such an app fails `--fail-on-findings` until it sets `scope` or `ignore_kinds`, or sends operations, as with 0.4.0. |
| More heuristics: recurring records, a key's other draws, conflicting members of `data` | The first two exist, and cover the usual correct apps. The third is deleted, since the trace omits the text of records under load. |
| Prove a loop by `age_ms` of `Wildgate-Call` | Tasks that start within one timer tick have the same call start, so it is not exact. |
| Put the assumptions into the presets | Most users run a preset, so the false findings would stay. |
| One switch for all four | An app with heartbeats could then prove no late bet. |
| Suspect them, unless `Wildgate-Operation`, `scope` or a new setting `assume` states the fact | Built in `74e78283`, and reverted for its cost below. |

In that commit, a duplicate stayed proven without a declaration if it has a draw, whose id is unique, or if nothing served its lost bet: the app has then either repeated or abandoned that bet.

## The cost of suspecting them

It was a large loss of default strictness. With no header and no setting, `bet_after_draw` and `retry_storm` are never proven, and `duplicate_write` is only suspected for an app that reads its log.
Such a run says so in its summary, and passes unless a test fails or `--fail-on-findings=suspected` is set.

| Defect of an example | Without a declaration | What it needed |
|---|---|---|
| Card game `no_key`, `new_key` | Suspected, and the test fails | They send an operation, and are proven. |
| Card game `late_bet` | Suspected, and the test fails | Proven with the game's `scenario.toml` |
| Roulette `tight_loop` | Suspected, and every test passes | The roulette's client sends an operation, so it is proven. |

So every pipeline that relied on `--fail-on-findings` for a late bet or a retry loop would have started to pass, and four defects of the examples needed a change to stay proven.
Those defects are common, and the correct apps above are rare and are told at once what to set. A missed defect tells nobody. Assuming all four facts by default was no way out: it proved a
`duplicate_write` for a regression test's correct app, which repeats equal bets on purpose.

## Four further directions

A later tester proposed one rule for each row. None was built, because each takes the proof from a common defect, which an existing test shows with the same requests.

| Direction | The defect that would pass |
|---|---|
| Suspect a bet whose `data` conflicts with the draw's | A late bet, if both records have a member such as `time` or `player`. No test has those members, but the level would also depend on the load, under which the trace omits the text. |
| Prove only bets, draws and writes with an operation | A repeated payout or debit (`copy_of_a_replaceable_record_is_a_duplicate_but_not_abandoned`) |
| Count a lookup after the copy | The tutorial's `no_key`, and any duplicate of an app that reads its log (`test_duplicate_write_is_proven_across_a_gateway_crash`) |
| Prove a storm only on one connection or with one operation | A loop around a call that opens a connection (`test_slow_retry_loop_is_no_retry_storm`) |

So these findings stay proven, and their text now states the assumption and the remedy. A test for each checks that the remedy works; for the storm it had not.

The tester's four scripts expect no proven finding without a declaration, so they still fail. Two tests replace each. The first has the script's requests, and expects the proven finding
with its assumption, and no proven one with the remedy. The second applies the remedy on a real network. They are weaker than the scripts, which no checker can pass while it proves the defects above.

| The script's app | In the checker | On a network |
|---|---|---|
| [A bet on the next hand](bugs/next-hand-bet-is-proven-late.md) | `bet_on_the_next_hand_needs_a_scope` | `test_bet_on_the_next_hand_with_a_scope` |
| [Heartbeats](bugs/heartbeats-are-proven-findings.md) | `heartbeats_without_retries_need_ignore_kinds` | `test_ignored_heartbeats_without_retries` |
| [A lookup after an equal record](bugs/lookup-after-equal-record-is-proven-duplicate.md) | `lookup_after_an_equal_record_of_another_player_needs_operations` | `test_lookup_after_an_equal_record_of_another_operation` |
| [Tasks that give up](bugs/tasks-that-give-up-are-proven-storm.md) | `tasks_that_share_a_key_and_give_up_need_operations` | `test_tasks_with_operations_that_give_up_at_a_refusal` |

Nine other false findings had three causes, and none needed an assumption:

| Cause | Findings | Rule now |
|---|---|---|
| An operation was taken for one write with its own reads | Two writes of one action; a consumer's stream; a redundant stream | It names a write only with its kinds and keys. A different operation proves nothing about a read. |
| Only one form of an answer counted | A truncated 200; the 422 of a claim; a proof from the gateway | Whatever may have told the app leaves the finding suspected. |
| The trace lacked a fact | The connection limit; a machine's reboot; a lottery on demand | The node records it. |

## The hole cards' `needless_allow_late`

The correct hole cards had this suspected finding in 19 of 20 seeds. The rule was right. One test played a cheating dealer by passing a public `round` to `submit_draw`, which means "resend", so the SDK set `allow_late`
on a first attempt. The test now gets its late draw from `expire_round`.
