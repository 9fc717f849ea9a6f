# Faults of drivers: what a node corrects, and what needs a wrapper

## Problem

Ten open bugs came from `libsql` 0.5.29 and `@tursodatabase/serverless` 1.4.1. Each changes or drops something before it reaches a node, or accepts a response that it should not.
Two earlier arguments that a node can do nothing were [wrong](stream-urls.md), so each argument was checked against the drivers' source or their requests, in this order:

1. Can the node give the right answer with state that the driver keeps?
2. If not, can it refuse exactly the calls that may be wrong?
3. If not, can it bound the damage? A wrapper then corrects the rest.

| Bug | The node | What remains for the stock driver | Wrapper |
|---|---|---|---|
| [client-504](bugs/client-504-libsql-drops-hint.md) | Lowers the bound in the stream's URL | Nothing | |
| [client-302](bugs/client-302-libsql-truncated-begin.md) | Refuses a `BEGIN` in a cursor. The old argument missed that. | Nothing | |
| [client-505, R5](bugs/client-505-serverless-misses-own-transaction.md) | Ignores the default bound | An explicit bound | Next read is linearizable |
| [client-501](bugs/client-501-truncated-cursor.md) | Ends writes inside lines, and omits `Connection: close` | A proxy's cut at a line end | Requires the step's end, except for `libsql` |
| [client-506](bugs/client-506-misnumbered-parameters.md) | Refuses `$2` before `$1` | Keys in another order than `$1, $2` | `@wakedb/client` |
| [client-605](bugs/client-605-libsql-swaps-limit.md) | Refuses the `describe` | `exec()` | Rewrites the clause |
| [driver-01](bugs/driver-01-lost-rollback.md) | Bounds writes, and now reads | The time within the bound | Repeats the `ROLLBACK` |
| [driver-02](bugs/driver-02-lost-baton.md) | Nothing new | Statements behind a failed `BEGIN` | Rejects the queue |

## The form of the wrappers

| Option | Outcome |
|---|---|
| Forks of the drivers | `libsql` is a native Rust module with one build for each platform. Rejected without a trial. |
| A `fetch` that checks responses | `@tursodatabase/serverless` has no such option, and replacing the global one affects the whole application. |
| A subclass of `libsql`'s `Database` | Chosen. It needs only public methods. A remote error has an empty `code`, also one of SQL, so the wrapper cannot ask whether a request arrived. It repeats a `ROLLBACK` after any failure that leaves `inTransaction` true. |
| Reconnecting instead of that `ROLLBACK` | It loses the PRAGMA values, the commit token and all prepared statements. |
| A subclass of the serverless `Connection` | Chosen. It must replace the private session and lock, so the package pins one version of the driver. |
| A wrapper of the `compat` client | Its `Session` is a second copy that is not exported. `@wakedb/client` has the same interface and none of its faults. |

`libsql/promise` has no wrapper. Its `transaction()` does not await its callback, so it would need more than these corrections.

## Wrong guesses

- The wrapper first took a missing `commit_token` in the last line for a truncation. A session that has seen no state has no token, so it checks the end of the step instead.
- A cut between that end and the driver's probe gives whole rows, but sets `inTransaction`. The driver would then send a `batch()` without its `BEGIN`. So the wrapper asks the node whenever a cursor seems to have begun a transaction.
- `Wakedb-Request-Time-Ms` was to mark clients that keep their tokens. A forwarding node adds that header to every request, so the mark is `Wakedb-Client`.
