# An index with LIKE missed rows after a rollback to 0.2.0 (ops-23)

## Found by

The independent check of the operator's tools.

## Symptom

0.3.0 rebuilt a partial index with `NOT LIKE` while 0.2.0 could still open the database. On 0.2.0 it then found 1 of 2 rows. Before that
rebuild, the database failed `verify`, and its export was refused.

## Cause

[Making `LIKE` match BLOBs](user-03-like-blobs.md) changed the content of stored indexes, which is a change of format, but did not wait for the format level.

## Fix

`LIKE` and `GLOB` decide at run time. They match BLOBs if the cluster has level 3, or if the file header has function revision 2, which only a
node at level 3 writes. A node that has not seen the new level yet thus follows the file. A transaction keeps the behavior with which it began.
Revision 1 means today's functions with the `LIKE` of 0.2.0; at level 3 only its indexes with `LIKE` are stale.

An import stores revision 1. At level 3 it and `verify` accept an index that is right under either behavior, because it is rebuilt before its first use.

Deciding by the header alone would have left the wrong `LIKE` in every database that is only read.

## Tests

Both scripts `ops-23`, and `StaleIndexesTest.LikeMatchesBlobsFromFormatLevel3`.

## Cost and limits

Until the upgrade is complete, and with `max_format_level = 2`, `LIKE` matches no BLOB, and a libSQL file whose index depends on that is refused.
An imported index with `LIKE` is rebuilt once.
