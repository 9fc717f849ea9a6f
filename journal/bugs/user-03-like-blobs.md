# LIKE and GLOB never matched a BLOB

## Found by

The independent check of applications' use.

## Symptom

`DELETE ... WHERE payload NOT LIKE '%invoice%'` deleted every row whose text was bound as bytes.

## Cause

The build copied Debian's option `SQLITE_LIKE_DOESNT_MATCH_BLOBS`, which libSQL and SQLite's default build lack.

## Fix

The option is removed. Indexes that were built with it are [ignored and then rebuilt](ops-09-stale-indexes.md).

## Tests

The two regression scripts `user-03`, of which one upgrades from 0.2.0.

## Cost

A prefix `LIKE` through an index also searches the range of BLOBs. Stored generated values and rows that a `CHECK` has accepted are not
evaluated again.
