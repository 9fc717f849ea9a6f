# Pauses of committed transactions rolled back a later one (client-606)

- **Found by:** an independent check (a model).
- **Symptom:** A `libsql` loader with `exec("COMMIT; BEGIN")` got `STREAM_EXPIRED` in its 15th short transaction.
- **Cause:** The counts of [driver-01's bound](driver-01-lost-rollback.md) restarted only at a response without a transaction.
- **Fix:** They also restart if a step of the request has succeeded in autocommit mode. A failed `COMMIT` restarts nothing. That costs nothing.
- **Test:** `StreamUrlTest.PausesOfLibsqlEndWithTheirTransaction`.
