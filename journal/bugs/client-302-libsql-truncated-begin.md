# A truncated response to a `BEGIN` of `libsql` (client-302)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), once in 1,200 episodes that sent no `ROLLBACK` after a failed `BEGIN`. Release 0.3.0 has it too.
- **Symptom:** `prepare("BEGIN").get()` or `all()` throws a connection error, and `inTransaction` is false. Later writes by `get()` or `all()` are acknowledged, and lost with that transaction.
- **Cause:** Those calls use a cursor, and the driver takes its new baton from the first line. The connection broke after that line.
- **Fix:** The node refuses a cursor of that driver that would open a transaction.
- **Tests:** `drivers/libsql-hides-no-transaction.js`, `DriverGuardsTest.CursorOfLibsqlBeginsNoTransaction`.
- **Cost:** Such a `BEGIN` must use `exec()` or `run()`.

## Why we first thought that no server can fix it

The next request has the same bytes as that of a client which received the whole response, as in [driver-01](driver-01-lost-rollback.md). That is true, but it assumes that the `BEGIN` must succeed.
A trial without any fault showed that `inTransaction` is false after a successful one too, and that the next `run()` then loses the transaction. So the form hardly worked, and no answer but a refusal is safe.
