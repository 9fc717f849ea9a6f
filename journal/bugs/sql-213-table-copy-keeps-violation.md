# `INSERT ... SELECT *` resolved no foreign key violation (sql-213)

- **Found by:** A review of release 0.3.0. Stock SQLite 3.53.4 does the same.
- **Symptom:** `COMMIT` failed although the copy had inserted the missing parent.
- **Cause:** SQLite copies records unless the destination is a child table. A parent needs the search for its children too.
- **Fix:** A parent table gets its rows one by one if a violation can be pending: for a deferred key, under `defer_foreign_keys`, and in a trigger.
- **Cost:** Only those copies are slower.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
