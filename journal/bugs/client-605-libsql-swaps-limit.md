# libsql swapped the values of LIMIT a, b (client-605)

- **Found by:** an independent check (a model).
- **Symptom:** A `DELETE` with `LIMIT 3, -1` removed the three rows that it should keep.
- **Cause:** The driver prints `LIMIT a, b` as `LIMIT a OFFSET b`.
- **Fix:** The `describe` of `prepare()` has the original text, and fails as a step, so a transaction continues. The node cannot swap the values back: the application can also prepare the printed text, and both statements then send the same bytes.
  `@wakedb/libsql` rewrites the clause, and numbers the parameters so that they keep their arguments.
- **Tests:** `drivers/libsql-prepare-refuses-swapped-limit.js`, `drivers/libsql-wrapper-repeats-rollback-and-keeps-limit.js` (compared with a local file), `LimitClauseTest`.
- **Cost:** Each `describe` of that driver is tokenized once more.
- **What remains:** `exec()` of the stock driver sends only the printed text, which is a valid statement (`open/client-605`).
