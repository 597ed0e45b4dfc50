# The manual

## The problem

The manual had 360 KB, and most of its pages were lists of exceptions without an example or a reason. The known issues took 70% of the README.
A new user could not understand sentences such as "A refused bet explains one equal bet after the draw".

## The structure

Each kind of page has one reader.

| Pages | Reader | Size | Rule |
|---|---|---|---|
| README | Someone who decides whether to try Wildgate | 4 KB | The purpose, the commands, the figures and five limits |
| Nine guides | A game developer who knows nothing about consensus | 76 KB | An example and a reason for each rule, and no exceptions |
| `docs/reference` | The same developer, who looks up one name | 173 KB | Complete, and generated where the code has the fact |
| `docs/limits.md` | Someone who has met a problem | 6 KB | Known issues are grouped by their cause |
| The crates' pages | Contributors | | Mechanisms and tuning constants |

A newcomer needs only the first two. `tests/docs` runs the guides' examples, compares their output, and checks every link.

## The generators

The references for commands, scenarios and both HTTP APIs are generated, which is three quarters of the reference. Their facts are in the help texts,
the schema and OpenAPI, so `--help`, editors and generated clients show them too. A test fails if a page is stale.

- The commands use `clap-markdown`. Its page is long, because it repeats shared options under each command, but it loses nothing.
- For the schema and OpenAPI we tried three libraries. They dropped or buried the descriptions, which are the whole content of these pages.
  So `tests/docs/reference_pages.py` renders them, in about 150 lines.

## The trial

The reader was a language model, which was told to act as a game backend developer who has never heard of Byzantine fault tolerance. It read only
the README, the guides and the references that they link to. A model knows the field's terms even when it is told not to, so a person may
stumble more often. The same model then rewrote the sentences, and no second reader has tried the result.

It built the packages, installed the wheel outside the checkout, and wrote an auction with a random tie-break. It put three defects into that
app on purpose, and two more by accident. The tests passed on a healthy network. `explore` had one core.

| Defect | On purpose | `app-suite`, 15 s | First `explore`, 290 s, 52 of 146 schedules |
|---|---|---|---|
| The sale has no idempotency key | Yes | `duplicate_write` | One `lose_response` |
| It draws again after 8 s | Yes | Not found | One `withhold_round` of 12 s |
| It reads only the first page of bids | Yes | The test fails | Not found |
| It ignores `Retry-After` | No | `retry_storm` | One `refuse_write` |
| It gives up after 9 s | No | Not found | One `lose_response` of 12 s |

Two scenario files were kept as regression tests. Both failed before the fixes and passed afterwards. A second search, with `--long-delay 0` and
only the paging defect left, shrank it to one `shorten_page` in 118 s. A shorter trial used the npm package with `node --test`.

### Unclear sentences

The reader noted 70 passages, although the guides had just been rewritten for this reader.

| Kind | Count | Example |
|---|---|---|
| A sentence that needed a second reading | 45 | "Hostile validators use up the same margin as lost ones." |
| A term before its explanation | 15 | The README's first paragraph used "Byzantine", "validator", "beacon" and "draw". |
| A step that had to be guessed | 10 | Whether the reads of `wildgate_client` count as the app's |

- The README was the hardest page. It never said what the network stores, or whether it imitates a real blockchain.
- "Key" had four meanings: a record's key, an idempotency key, a signing key and a setting of a scenario. The unclear uses now say which.
- The page on concepts taught views, epochs, batches and shards, which no app needs. They are now a table at its end.
- No page explained a fault's description, such as `429 for 900ms, count 1, per key`, although every failed test prints several.

### Defects of the product

The reader also tried about 40 mistyped commands, scenarios and requests. Most errors named the cause, and those about scenarios also the line.

| Defect | Change |
|---|---|
| With `node --test`, `explore` reported one bug as eight failures, and had no time to shrink them. That runner joins the lines of a message, so the SDK's list of faults became part of the group's name. | The message ends before that list. |
| If the tests failed without faults and wrote only a JUnit file, `explore` quoted an empty output. | It names the test and its message. |
| `down` with a mistyped `--data-dir` said that the network was stopped. | It says that the directory does not exist. |
| `trace` with a mistyped `--key` printed nothing. | It warns. |
| The audit printed "1 epochs" and "1 draws", and counted "101 logs" of 100 validators. | It has singular forms, and mentions the gateways. |
| The guide gave exit code 2 for an invalid scenario, which is 1. The reference implied that TypeScript takes `readRecords({ key })`. | The pages are corrected. |

Three things remain. A failed `app-suite` run of two tests prints about 70 lines, and lists each fault twice. `status` can still show an earlier
height right after a receipt. The references are as dense as before.
