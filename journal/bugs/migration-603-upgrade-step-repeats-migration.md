# The upgrade step applied a migration twice (migration-603)

- **Found by:** an independent check (a model).
- **Symptom:** The changelog told operators whose tenants use `drizzle-kit push` to repeat the last migrate job, as it "applies nothing again". A price was multiplied by 100 twice.
- **Cause:** On exactly those databases, a push under 0.4.0 had already dropped the record of names (user-502). Nothing can recover it.
- **Fix:** The step is now a job with a new name and the script `SELECT 1;`, which copies the remaining names. It also says where a program must now insert or delete names.
- **Cost:** None.
- **Tests:** `MigrationJob.JobWithoutAWriteCopiesTheNamesOfThePreviousRelease` runs the new step. The bug was in the text only, so no test fails without the fix.
