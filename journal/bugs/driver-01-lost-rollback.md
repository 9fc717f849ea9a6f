# A ROLLBACK of libsql that reaches no node (driver-01, open)

- **Found by:** the independent check of the clients, with client-16.
- **Symptom:** `transaction()` throws a connection error. The next `INSERT` on that connection succeeds, and is lost when the old transaction times out.
- **Cause:** In libsql 0.9.30, a failed request changes none of the stream's state: its baton, its URLs and `is_autocommit`. `transaction()` sends one `ROLLBACK`.
- **Tests:** `tests/regressions/open/driver-01-*.js`.

## Why no server can fix it

Compare two clients. Each sends `BEGIN` and `INSERT a`.

| Client | Then | The cluster receives | The right answer |
|---|---|---|---|
| 1 | Loses its `ROLLBACK`, and sends `INSERT b` | `INSERT b`, with the baton of `INSERT a` | Refuse it, or commit it alone |
| 2 | Sends `INSERT b`, and later `COMMIT` | The same bytes | Acknowledge it without a commit |

A request is a function of the driver's state, and the lost one changes none. So nothing that a response stores in the driver can separate the two.
The script runs both clients with the real driver, and asserts that their requests are equal, apart from the batons that the node chose.

| Other signal | Why it fails |
|---|---|
| The request arrives on a new TCP connection | A load balancer does that to client 2 too. One that answers the `ROLLBACK` with 502 may keep its connection to the node. |
| Withholding the answer to `INSERT b` until the transaction ends | Client 2 sends `COMMIT` only after that answer. |
| A pause before `INSERT b` | The reset takes a millisecond, and client 2 may pause for longer. |
| Answering `is_autocommit: true` inside transactions | The driver then closes its stream after each statement, so no transaction works. |

The driver reports `inTransaction` as true, like SQLite after a failed `ROLLBACK`. An application can repeat `ROLLBACK` until that is false, or reconnect.
