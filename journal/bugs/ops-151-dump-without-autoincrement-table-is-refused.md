# Import refused a dump after its last AUTOINCREMENT table was dropped (ops-151)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** The import failed with "no such table: sqlite_sequence".
- **Cause:** `.dump` of sqlite3 3.40 writes `DELETE FROM sqlite_sequence;` although nothing in the dump creates that table.
- **Fix:** The import ignores that error of exactly that statement.
- **Cost:** None.
- **Test:** `import/dump-may-clear-missing-sequence-table.js`.
