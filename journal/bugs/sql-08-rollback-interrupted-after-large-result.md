# ROLLBACK failed with SQLITE_INTERRUPT after a large result

Found by the independent check of SQL and storage.

## Symptom

After an R\*Tree write and `RESPONSE_TOO_LARGE`, every statement of the transaction failed.

## Cause

SQLite clears its interrupt flag only when no statement is active, and the R\*Tree's blob handle is one.

## Fix

`ResetStatement` clears the flag that it has set.

## Tests

`tests/regressions/sql/rollback-succeeds-after-large-result.js`.

## Cost

None.
