# Leads about streams

| Lead | Outcome |
|---|---|
| A `BEGIN` that fails with `SQLITE_NOMEM` | Fixed for any error of `BEGIN`. `StatementsBehindAFailedBeginDoNotAutocommit` uses a syntax error. |
| An `execute` of `ROLLBACK; X` clears the expired state | Fixed: it is not a `ROLLBACK` (`RefusedStatementLosesItsTransaction`). |
| A stream resumes elsewhere after its name was reused | From reading: its checkpoint keeps the old token, so each statement gets `STREAM_EXPIRED` until the client opens a new stream. Nothing runs on the new database. |
| 732 anomalies of `libsql` in one history | [Repeated](driver-simulation.md#the-732-anomalies-of-libsql): every anomaly followed a `ROLLBACK` that reached no node (driver-01). |

## What remains open

A request that reaches no node: see `bugs/driver-01-lost-rollback.md` and `bugs/driver-02-lost-baton.md`.
