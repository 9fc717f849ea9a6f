# Mastra did not retry a concurrent transaction's conflict (user-504)

- **Found by:** an independent check (a model) that ran Mastra under `transaction_mode = concurrent`: 40 of 60 calls threw.
- **Cause:** Mastra retries an error with the code `SQLITE_BUSY` or SQLite's message "database is locked". The conflict had neither, unlike that of the locking mode.
- **Fix:** Both messages of a conflict start with `database is locked: `.
- **Cost:** None.
- **Tests:** `database.TransactionEnd.ConflictHasTheMessageOfALockedDatabase`.
