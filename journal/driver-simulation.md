# Drivers in the simulation

## Problem

About 70 bugs came from the state of a stream after an error, and most needed one driver's exact reaction. Only `history.drivers` ran drivers under faults.
It is not reproducible, and in 160 s its four `libsql` connections met fewer than 100 failed requests. It also replaced a connection after each broken
link, which hid everything that follows one.

## Options

| Option | Outcome |
|---|---|
| More runs of the real drivers | Kept. A failure cannot be replayed, and a dropped request in a write transaction blocks its database for 5 s, which limits the rate of faults. |
| Call the stream's state machine directly | It misses what the bugs needed: the status, the shape of the results, forwarding, and which baton the client kept. |
| A second simulation of whole `Node`s | It would repeat the faults, the settings and the administration workload. |
| Add `ApiRouter` and an HTTP server to the simulation's nodes | Chosen. Admission and authentication stay outside. |

Every fourth seed runs the models instead of the direct sessions. Such a seed costs 0.19 s of CPU time instead of 0.15 s, so the 300 seeds of CI take about 8% longer.

The models follow the drivers' source, and for `libsql` also a capture of its requests. They are not generated from the drivers, so a new version needs a new reading.
They await each response, so nothing tests two WebSocket requests of one application in flight.

A commit must append exactly one row, because the checker equates row counts and LSNs. So a transaction first inserts its negated id, and then replaces
that row. Either statement alone still appends one row, whose sign shows the partial transaction to every reader.

## The checks can fail

The first violation of each seed, on the server before it kept stream state in `base_url`, and then with it:

| Violation | Bug | Before, 300 seeds | After, 600 seeds |
|---|---|---|---|
| A lost PRAGMA | client-44 | 124 | 0 |
| A session that goes backwards | client-113, and `libsql` after a `close` | 25 | 0 |
| A partial transaction, or a `COMMIT` that finds no transaction | driver-02 | 37 | 0 |

Up to three of those 37 were the first wrong guess below. Clients that break the rules keep each check tested, in this many of 100 seeds:

| `ClientDefect` | Violations |
|---|---|
| One `ROLLBACK`, even if it fails | A lost write in 8, a divergent history in 10 |
| `COMMIT` after a broken connection | A partial transaction in 14 |
| `base_url` is ignored | A lost PRAGMA in 29 for each driver, a partial transaction in 23, a `libsql` session that goes backwards in 7 |

## Wrong guesses

- That every error of the serverless driver loses its transaction. After a truncated cursor it has its next baton and the statement has run, so its `COMMIT` rightly succeeds.
- That a connection notices its own lost write. Inside the old transaction it reads that write, so each later read checks all acknowledged ids again.
- That `max_streams = 4`, or a temporary table with `max_bound_sessions = 1`, would only delay clients. Both refuse some for good, as they should.
- That dropping 0.2% of the real drivers' requests would find driver-02. Release 0.3.0 passed 99 s of that. It failed a variant that also drops the first statement of
  a fifth of its deferred transactions, which hold no lock yet. That variant is not in `tests/history` yet.

## The 732 anomalies of `libsql`

An earlier history had 732 anomalies, and was not kept. These runs repeat its conditions on release 0.3.0: the application sends one `ROLLBACK` after an error, and
never replaces its connection. The load balancer recorded each request. An *episode* lasts from a `ROLLBACK` without a 200 response until a response reports autocommit.

| Requests abandoned, dropped | Operations | Episodes | With violations | Violations | Outside an episode |
|---|---|---|---|---|---|
| 0.1%, 0 | 145,839 | 0 | 0 | 0 | 0 |
| 0.1%, 0.2% | 143,342 | 2 | 2 | 2,276 | 0 |
| 3%, 0 | 151,292 | 8 | 0 | 0 | 0 |
| 1%, 2% | 164,836 | 10 | 4 | 1,577 | 0 |

All 3,853 violations have one cause, [driver-01](bugs/driver-01-lost-rollback.md): the `ROLLBACK` reached no node, and the next statements ran in the old transaction.
Only 76 were the connection's own: lost writes, reads of them, and a refused `BEGIN`. The other 3,777 were correct operations of other clients, which the checker
blamed for missing a state that `libsql` had seen. One episode gave 60 to 1,518 violations, so the 732 were probably a single lost `ROLLBACK`. That cannot be proven without their history.

On the server with stream URLs and the bound on driver-01, the last row's workload had 170,430 operations, 10 episodes, 6 of them with violations, and 98 violations, all within episodes.

Three of the six episodes began with an abandoned request, which suggested that a node discards a `ROLLBACK` whose client has disconnected. It does not:
all 200 that were written to a socket before its close took effect. Of 200 that Node abandoned at once, exactly the 72 that it had not yet written did not.
