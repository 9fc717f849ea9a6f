# Read-then-write transactions starved beside a steady writer

Found by the independent check of applications.

## Symptom

At 100 other commits per second, each of Prisma's `BEGIN DEFERRED` transactions failed with `SQLITE_BUSY_SNAPSHOT`, on every retry.

## Cause

Any commit after the first read prevented the upgrade, and that read's response waits for a PUT, during which others commit.

## Fix

`ReadLog` records the transaction's queries with a checksum of their results. When the first write finds a newer head, the
connection keeps the write lock and runs them again there. If all results are equal, the client cannot distinguish the transaction
from one that began at the head, so it continues there. Otherwise it returns to its snapshot and fails as before. So does a
transaction with anything that the log cannot represent: a failed statement, a PRAGMA, a script, a temporary write, or over 256 KiB of queries.

Rejected: comparing the pages that were read still starves when another row of the page changes. Taking the lock at the first read
would make readers wait for the writer.

## Tests

`tests/regressions/sql/deferred-transaction-survives-unrelated-writes.js`, and `tests/sql/upgrade_test.cc`.

## Cost

Such a transaction runs its queries twice, the second time under the write lock. One whose results really change still needs a
retry, or `BEGIN IMMEDIATE`.
