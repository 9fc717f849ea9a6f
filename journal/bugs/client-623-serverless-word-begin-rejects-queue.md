# @wakedb/serverless rejected independent statements behind the word BEGIN (client-623)

- **Found by:** an independent check (a model), before the package's first release.
- **Symptom:** An `INSERT` of `'let us begin'` violated a constraint. All queued statements of the connection failed with `SQLITE_ABORT`.
- **Cause:** The wrapper searched the whole text for the keyword, also in strings, names, comments and triggers.
- **Fix:** It checks the first word of each statement, after removing quoted text and comments.
- **Test:** `drivers/serverless-wrapper-tracks-transaction-state.js`.
- **Cost:** None.
