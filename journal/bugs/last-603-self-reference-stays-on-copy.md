# A rebuilt table that only references itself kept referencing its copy (last-603)

- **Found by:** an independent tester (a model) of the fix of `check-601`. No release had it.
- **Symptom:** After a legacy rename with foreign keys off, every insert failed with `no such table`.
- **Cause:** The search for moved references skipped the copy's own.
- **Fix:** It includes them. The check for child rows still skips them.
- **Tests:** `sql/rebuild-keeps-self-reference.js`.
