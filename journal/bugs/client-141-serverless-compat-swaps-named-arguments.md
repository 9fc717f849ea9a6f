# The compat client of serverless ignored the names of arguments (client-141)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** `execute()` of `@tursodatabase/serverless/compat` with named arguments updated the wrong row.
- **Cause:** Version 1.4.1 sends `Object.values(args)` as positional arguments.
- **Fix:** `CheckArgumentOrderIsKnown` fails the step with `ARGS_INVALID` if the program has that driver's shape (one statement, then a `SELECT 1` under
  `is_autocommit`), all parameters have names, and at least two arguments differ. `?2` and `$2` are positions.
- **Test:** `drivers/serverless-compat-refuses-unordered-arguments.js`, which also sends eight calls that must still succeed.
- **Cost and limits:** An array for named parameters has the same bytes, so that driver's `execute()`, `run()`, `get()` and `all()` lose this form. No narrower rule
  exists: the compat client and `connect()` send the same headers and body. Other drivers and `batch()` keep it.

| Option | Outcome |
|---|---|
| Status 400 from the HTTP endpoint, after a scan of the text | The driver drops its baton after any status but 200, so one bad call would end its transaction. A scan also needs SQLite's rules for names. |
| A flag in `Step`, set by the cursor's decoder | An older primary would ignore it during an upgrade. |
| Refuse positional arguments for named parameters from every client | SQLite allows them, and `libsql` users rely on that. |
| Recognize the program where its statement is bound | Chosen. It has SQLite's own parameter names, and is an ordinary step error. |
