# An imported index with a redefined collation was trusted (sql-36, known-08)

## Found by

The independent check of the index fixes.

## Symptom

0.2.0 imported a file with a redefined `NOCASE`. After the upgrade, one write and a restore, a lookup missed a row and `UNIQUE` accepted a duplicate.
An import of a serialized in-memory database needed no restore for that.

## Cause

A database whose change counter equalled its LSN [counted as created empty](sql-17-stale-indexes-after-upgrade.md). An import can have that header too.

## Fix

The inference is removed, with its lists of safe functions. Every computed index of a database that an earlier release wrote last is stale.
The rebuild first compares each index with its table, and writes only those that differ, so a valid index needs no space and no sort.

Marking the header in a restore would have fixed sql-36 alone, and left restores by 0.2.0 and serialized imports wrong.

## Tests

The scripts `sql-36` and `known-08-serialized-import-keeps-redefined-collation`, and `StaleIndexesTest.AValidIndexIsNotWrittenAgain`.
`sql-17-text-index-survives-upgrade` required the removed inference. It now allows the first query one commit.

## Cost

A database with an index on `NOCASE` or `lower()` now also reads that index and its table once after the upgrade, and commits one page.
Its first write or indexed query waits for that, and `sql-24` can affect it. While its primary runs 0.2.0, upgraded replicas scan or forward.
