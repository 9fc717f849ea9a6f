# A ROLLBACK of libsql that reaches no node (driver-01, bounded)

- **Found by:** the independent check of the clients, with client-16.
- **Symptom:** `transaction()` throws a connection error. The next `INSERT` on that connection succeeds, and is lost when the old transaction times out.
- **Cause:** In libsql 0.9.30, a failed request changes none of the stream's state: its baton, its URLs and `is_autocommit`. `transaction()` sends one `ROLLBACK`.
- **Tests:** `open/driver-01-*.js`, and for the bound `drivers/libsql-lost-rollback-is-bounded.js` and `StreamUrlTest`.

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

## The bound

Each later write restarts the idle timeout, so the loss had no end: with one write every 500 ms, 30 of 30 were acknowledged and lost. Any bound also ends a correct transaction
with the same bytes, so it applies only to write transactions of this driver, which fail with an error.

| Limit | Assessment |
|---|---|
| The transaction's age | A migration's `CREATE INDEX` can take minutes. |
| All the time that it waits for its client, 10 s | A migration of 50 statements from 120 ms away takes 100 round trips, and would fail. |
| Only its pauses, 10 s (`max_libsql_pause_time`) | Chosen. The driver is synchronous, so a transaction's requests follow each other within about the round trip time, which the stream's shortest wait estimates. After 10 s, the writers that wait for its lock fail anyway. That workload now loses about 20 writes. |
| The time of a transfer as a pause | That [ended correct bulk loads](client-301-libsql-upload-counts-as-pause.md), so a wait also has the time that its bytes take at 1 Mbit/s. |
| All its waits, 10 min (`max_libsql_wait_time`) | Added, because an application that writes without pauses looks like a bulk load. |
| A second `BEGIN` | Added. It shows that the application expects no transaction, and it came soon in both episodes of a recorded history. |

A `COMMIT` passes at any time. The node logs `libsql_transaction_lost` for every such transaction that its client does not end.

## Reads

A transaction that had not written had no bound, so an application could read one old snapshot for as long as it kept reading. It now has the same two limits.

| At the limit | Assessment |
|---|---|
| Roll it back, like a write transaction | It fails a slow report on a database that nobody writes. |
| A maximum age from the start, without counting pauses | It fails a correct export that reads for longer beside a writer. |
| Require a current snapshot from then on | Chosen. The primary already checks a snapshot's age, so only a read that would be stale gets 400. |

The cost: a correct read transaction of `libsql` that pauses for over 10 s beside a writer fails. Test: `StreamUrlTest.ReadTransactionOfLibsqlServesNoOldSnapshotAfterItsPauses`.

## The wrapper

The argument above holds for the stock driver. [`@wakedb/libsql`](../driver-wrappers.md) repeats a failed `ROLLBACK` before any later call, so it has neither the loss nor the stale reads.
Test: `drivers/libsql-wrapper-repeats-rollback-and-keeps-limit.js`.
