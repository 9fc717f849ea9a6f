# @wakedb/libsql reported a transaction that it was about to roll back (client-624)

- **Found by:** an independent check (a model), before the package's first release.
- **Symptom:** After a lost `ROLLBACK`, a function of the form `inTransaction ? body() : transaction(body)()` omitted its `BEGIN`. Its body failed, and its first write committed.
- **Cause:** `inTransaction` stayed true until the next statement, before which the wrapper repeats the `ROLLBACK`.
- **Fix:** It is false while that `ROLLBACK` is pending. The driver's property is not configurable, so the constructor returns a `Proxy`.
- **Test:** `drivers/libsql-wrapper-reports-no-abandoned-transaction.js`.
- **Cost:** One proxy call for each access to the connection.
