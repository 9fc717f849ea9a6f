# An export with an index on a math function was corrupt (sql-100)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** An export failed a native `integrity_check`, and 0.2.0 missed 30 of its 1,000 rows.
- **Cause:** For [ops-49](ops-49-math-index-depends-on-host.md), the guest's own C library computed the entries. It differs from glibc in the last bit of 3% to 14% of results.
- **Fix:** That change was undone.
- **Cost:** ops-49 needed another fix.
- **Tests:** The script of this id.
