# Indexes that another SQLite computed gave wrong answers (ops-09, known-07, known-08)

## Found by

The independent check of the operator's tools, and the project's own records.

## Symptom

An index on `round(price, 1)` from SQLite 3.40 missed 40 of 1,000 rows. One from a Unicode-aware `lower()` missed rows and accepted
duplicates. A libSQL vector index that 0.1.0 had imported made `count(*)` return 0.

## Cause

SQLite assumes that every writer of a file computes the same results, and the import only compiled the schema.

## Fix

Byte 96 of the file header, the high byte of the writer's SQLite version, now holds a function revision. Every other build overwrites it
with 0 when it commits, including 0.2.0 in a rolling upgrade, and it follows rollbacks, forks, restores and replicas with page 1. Without
the current revision, the planner ignores each index that uses a function, `CAST`, `||` or a virtual column, and the next write first
rebuilds them and stores the revision. An index with an unknown function is always ignored.

An import stores the revision during the upload, and is refused unless each table with an expression, partial or collated index passes
`integrity_check`. `verify` runs the same check, and an export clears the byte.

The header's version number alone cannot decide: one write by 0.2.0 puts 3.53 over indexes from 3.40. A manifest field would need a rebuild
before the first read, and a `REINDEX` in the upgrade notes would leave wrong answers until someone ran it.

## Tests

The regression scripts `ops-09`, `known-07`, `known-08` and `user-03-like-index-after-upgrade`, and `tests/sql/stale_indexes_test.cc`.

## Cost

After the upgrade, queries scan instead of using such an index until the database's first committed write, which takes as long as a
`REINDEX` of them. If a unique index has duplicates under the new results, writes fail until it is dropped. An import and `verify` read
those tables and their indexes once more, within `write_statement_timeout`.
