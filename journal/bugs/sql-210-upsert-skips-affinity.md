# An upsert compared a number with text (sql-210)

- **Found by:** A review of release 0.3.0. Stock SQLite 3.53.4 does the same.
- **Symptom:** `DO UPDATE SET quantity = max(quantity, excluded.quantity)` turned 10 into 9 if the argument was the text `'9'` and the conflict was on the rowid.
- **Cause:** SQLite applies the affinities before its first `CHECK` or index, or else when it builds the record. The rowid is checked before the indexes.
- **Fix:** `DO UPDATE` applies them after a conflict of the rowid. It does not check the types of a `STRICT` table there, which would refuse upserts that store none of the excluded values.
- **Cost:** One instruction per conflict. As after the conflict of an index, `excluded.quantity = '9'` is now false.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/conflict-resolution.js`.
