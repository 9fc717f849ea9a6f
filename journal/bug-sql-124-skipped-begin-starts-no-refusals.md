# A `BEGIN` that a failed sequence skips starts no refusals (sql-124, open)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** The sequence `SELECT 1; BEGIN;` with a NUL character fails. The request's next `INSERT` autocommits despite a later `ROLLBACK`.
- **Cause:** Only the statement at which a sequence fails counts as a failed `BEGIN`. With a NUL character, that is the first one.
- **Fix:** None was tried. Any error before a sequence's `BEGIN` has this effect, so a fix must track the transactions of the skipped text.
- **Test:** The script of this id in `tests/regressions/open`.
