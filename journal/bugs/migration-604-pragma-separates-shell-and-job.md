# A script's PRAGMA gave the shell and a job different results (migration-604)

- **Found by:** an independent check (a model).
- **Symptom:** A script that ended with `PRAGMA query_only = ON` failed only in the shell, and one that lowered `max_page_count` failed only in a job. Both failures changed nothing.
- **Cause:** The PRAGMA also applied to the statements that wakedb adds: the final check's temporary table, and the job's record of names.
- **Fix:** Each resets the PRAGMAs that can fail it.
- **Cost:** None.
- **Tests:** "a script's PRAGMA applies only to its own statements" in `tests/cli/migration.test.js`.
