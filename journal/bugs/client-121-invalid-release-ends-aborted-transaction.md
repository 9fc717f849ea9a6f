# A RELEASE with a syntax error ended an aborted transaction (client-121)

- **Found by:** the independent check of the stream fixes. It is a remainder of sql-131.
- **Symptom:** After `SAVEPOINT a`, an aborting error and `RELEASE a b`, an `INSERT` autocommitted despite its `ROLLBACK`.
- **Cause:** SQLite does not compile the statements of an aborted transaction, and the tracker stopped reading at the name.
- **Fix:** A `RELEASE` or `ROLLBACK TO` matches the savepoint only if its name is valid and ends the statement.
- **Cost:** None.
- **Tests:** `streams/invalid-release-keeps-transaction-aborted.js`.
