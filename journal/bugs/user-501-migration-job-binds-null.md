# A migrate job bound NULL to parameters (user-501)

- **Found by:** an independent check (a model).
- **Symptom:** A file with an unexpanded `$NEW_ORIGIN` erased 300 of 300 URLs, and its name was recorded.
- **Cause:** The job ran the script as a `sequence`, and `StatementRunner` checked arguments only for single statements.
- **Fix:** The job runs single statements ([one implementation](../one-migration-implementation.md)). A `sequence` from any driver now also fails with `ARGS_INVALID` at a parameter, except under `EXPLAIN`.
- **Cost and limits:** A script for `executeMultiple()` that used a parameter as NULL fails.
- **Tests:** `tests/cli/migration.test.js`, `MigrationJob.ErrorInALaterBatchNamesItsLineAndCommitsNothing` and `StatementTest.SequenceRefusesAParameterExceptUnderExplain`.
