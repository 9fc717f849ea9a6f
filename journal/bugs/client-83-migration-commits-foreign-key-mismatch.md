# A migration committed a foreign key mismatch (client-83)

- **Found by:** the independent check of the clients. It is a regression of the fix of client-77.
- **Symptom:** `wakedb shell --migration` committed a reference to a column that is not unique. Writes of both tables then failed.
- **Cause:** The omitted `foreign_key_check` had also detected that.
- **Fix:** A migration that omits the check compiles it with `EXPLAIN`, which reads no row.
- **Cost:** One request. An earlier mismatch fails every migration that does not repair it, as before client-77.
- **Test:** `shell/migration-refuses-foreign-key-mismatch.js`.
