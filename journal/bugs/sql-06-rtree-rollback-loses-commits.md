# A rollback after an R*Tree write made a later transaction overwrite commits

Found by the independent check of SQL and storage.

## Symptom

About 260 of 400 acknowledged transactions vanished on one node, without an error. Varied workloads left a malformed file.

## Cause

An R\*Tree keeps a blob handle open until its transaction ends. A rollback at the end of a statement therefore only downgraded
SQLite's B-tree to a read transaction. The next transaction did not read the file version, kept the old page cache, and committed
pages derived from it on top of the head.

## Fix

Two independent checks:

- `ReleaseFile` ends that read transaction whenever a snapshot is released, and verifies that SQLite holds no statement, page,
  virtual table transaction or deferred violation. A connection that fails this gets no further snapshot and leaves the pool.
- `SnapshotFile::CheckPageCache` fails every page read and commit unless the page cache was validated for the write set's base.

Discarding the connection after every rollback was rejected: optimistic conflicts roll back often.

## Tests

`tests/regressions/sql/rtree-rollback-ends-read-transaction.js`, and the workload `Rtree` of `tests/sql/connection_reuse_test.cc`.

## Cost

One more call into the sandbox per transaction.
