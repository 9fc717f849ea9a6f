# optimize() failed with write access, and wrote without it

Found by the independent check of SQL and storage.

## Symptom

FTS3's `SELECT optimize(t)` failed with `SQLITE_READONLY`. It rewrote a temporary table in `BEGIN READONLY`, and ran for a
read-only token in a write transaction that another token had begun.

## Cause

Every `SELECT` was classed as a read, and only the lock on the main file enforced that.

## Fix

A `SELECT` that calls `optimize()` or reads `pragma_optimize` is a write. Independently of the text, a hook in `OP_Transaction`
refuses every write with read-only access. A call inside a view or common table expression is still classed as a read, and fails.

## Tests

`tests/regressions/sql/select-that-writes-is-a-write.js`, and `tests/sql/session_state_test.cc`.

## Cost

A query that contains `z` or `;` is tokenized to its end.
