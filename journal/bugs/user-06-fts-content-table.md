# A table named like a shadow table was read-only

## Found by

The independent check of applications' use.

## Symptom

With an FTS5 index `page` whose external content is `page_content`, every write to that table failed.

## Cause

SQLite's defensive mode recognizes shadow tables by name alone.

## Fix

`NAME_content` is an ordinary table if the FTS4 or FTS5 table `NAME` has a `content` option, except with `contentless_unindexed`, which
stores rows there. Refusing the import would not have helped stored databases.

## Tests

The regression script `user-06`.

## Cost

None.
