# A failed `INSERT` blocked `COMMIT` (sql-163)

- **Found by:** A lead of the independent check of SQL, reproduced by reading the amalgamation.
- **Symptom:** After an `INSERT` had violated an immediate and a deferred foreign key, `COMMIT` failed although no row violated either.
- **Cause:** Only a statement journal restores the count of deferred violations, and an `INSERT` of one row had none.
- **Fix:** It has one if a deferred key is checked before an immediate one.
- **Cost:** Such an `INSERT` has the costs of sql-140.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
