# A statement succeeded although SQLite had ignored its timeout (sql-18, sql-19)

## Found by

The independent check of the core, which interrupted 86 statements at each of their progress checks.

## Symptom

With pauses longer than `write_statement_timeout`, about 20 of 2,600 acknowledged inserts into an R\*Tree with an auxiliary column were absent.
An `integrity_check` that timed out reported a healthy FTS4 index as malformed, and one without memory reported unreadable pages.

## Cause

A timeout fails only the innermost statement. R\*Tree overwrote the error of its statistics query, and stayed connected without its
statements, so its writes did nothing. FTS4 ignores the result of its content scan. The node discarded a limit's error if the outer statement succeeded.

## Fix

Once the host has refused a statement time, memory or temporary space, that statement cannot succeed. A read fails at its next row or its end.
A write asks the host at its last instruction, so SQLite still rolls it back; a check after the step would report a failure for a committed write.
The R\*Tree's error is also kept, because a transaction outlives a failed read, and would keep the broken instance.

## Tests

The scripts `sql-18` and `sql-19`, and in `LimitsTest`, `TimeoutWhileConnectingAnRtreeLosesNoInsert` and `AnIgnoredTimeoutFailsTheStatement`.

## Cost and limits

One call of the host per write statement. A statement that reaches its memory limit fails even where SQLite could have done without the allocation.
