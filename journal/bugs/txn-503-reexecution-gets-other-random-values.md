# The repetition got other random values (txn-503)

- **Found by:** an independent check (a model) of 0.4.0.
- **Symptom:** A `COMMIT` conflicted after a blind overwrite, or without any writer if a view had six columns of one name.
- **Cause:** SQL functions shared SQLite's generator with the journal's header and the names of duplicate columns, whose draws differ between executions.
- **Fix:** `random.c` has a generator for each statement and trigger. Duplicate columns are numbered by their index.
- **Cost:** See [the design](../recorded-inputs.md#cost).
- **Tests:** `database.TransactionInputs.JournalDrawsNoRandomValueOfAStatement` and `DuplicateColumnNamesDoNotDependOnTheCompilation`, `sql.InputSource.RandomValuesOfStatementsAndTriggersAreDistinct`.
