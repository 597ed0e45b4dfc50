# The C# SDK, and one set of conformance cases

## Problem

Game studios write C#, and a trial backend in C# spent a third of its lines on retries, streams and draws. Each of the three SDKs
also had its own mock gateway and its own copy of the retry tests, so a fourth SDK would have added a fourth copy.

## The SDK

It follows the Python SDK file by file, and has no dependency. `HttpClient`'s defaults conflict with the retry rules in four ways:

| Default | Consequence | Choice |
|---|---|---|
| The handler resends a request without content when the connection closes | Attempts that the SDK does not see: no backoff or failover, and `POST /v1/rounds` twice | Every request has content, which is empty for a `GET`. |
| A timeout does not tell whether the request was sent | A timeout of the connection attempt would cause a needless `allow_late` | The content records whether it was serialized. |
| The pool keeps its other connections after a timeout | Each dead connection costs one more timeout | A timeout replaces the pool. |
| A stream has no idle timeout | A stalled stream never resumes | A wrapper limits each read to 40 s. A timeout for each event would also end a healthy idle stream, because `SseParser` hides comments. |

- **Target.** Only `net10.0`. It has `SseParser`, and LINQ for `IAsyncEnumerable`. .NET 8 and Unity would need packages or our own parser.
- **Data** is a `JsonElement`, which keeps a number's text. A generic `Record<T>` does not fit a log with several kinds of record.
- **The fixture** writes its diagnostics and rethrows. An exception that wrapped the test's own would turn a framework's skip into a failure.
- **A copied directory** is detected with `statx`, because .NET has no API for an inode.
- **A wrong guess.** The Python types say that `supervisor_pid` is an integer, but it is null in a stopped network. The test of `attach` found that.

With 4 validators and the client on 4 cores of a busy machine, one run wrote 1,000,000 small records in 4.7 s, read them in 4.3 s and
followed them in 2.4 s. Nothing is optimized.

## The cases

`tests/conformance` has 57 cases in TOML, one mock, and a driver for each SDK. Rust skips those about iterating over pages.

| Option | Result |
|---|---|
| Each SDK reads the cases and has its own mock | Four mocks and four checkers, which can differ. Not built. |
| A driver gets all calls at once | A repeated call needs the random key of the earlier error. Not built. |
| One mock and checker; the driver answers one call per line | Chosen. A driver only maps names and errors. |
| One job for each case and SDK | 225 starts of pytest. Not built: a job is one file of cases on one SDK, which makes 20. |

The three older SDKs passed every case at the first run, so the cases found no difference among them. Five defects were planted in the C# SDK
together, one for each file of cases, and each file failed: a 502 taken as a refusal, a read from a lagging gateway, a forgotten round, a
record index that is not shifted, and a stream that resumes one record early.

Five Python and seven TypeScript tests were deleted, whose every assertion is in a case. The others stay because they patch a clock, use
a failing iterator, assert one SDK's message, or send a response that the cases do not. Rust's tests are unchanged.
