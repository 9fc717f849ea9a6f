# An imported index on a negated `TEXT` default missed rows (sql-125)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** In a file of SQLite 3.40, an index on an added `TEXT DEFAULT (-(+1.50))` or `-'0.12345678901234567'` missed rows, and a `DELETE` reported corruption.
- **Cause:** The versions format such a negation differently, and `HasAmbiguousDefault()` omitted it.
- **Fix:** Such a default makes the index stale, which costs one rebuild after an import or upgrade.
- **Test:** The script of this id in `tests/regressions/quick`.
