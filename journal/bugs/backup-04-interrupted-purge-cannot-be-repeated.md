# An interrupted deletion with purge could not be repeated

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** After the node was killed, both purge requests got 404 while every layer was stored.

**Cause.** A permanent tombstone has no deleted manifest, and a purge searched only those.

**Fix.** A purge also takes the database of the name's tombstone, unless it is retired. It reads the catalog entry before and after, because a
relocation leaves a tombstone too. This also covers deletions at level 1.

**Tests.** `tests/regressions/purge/interrupted-purge-can-be-repeated.slow.js`.

**Cost.** Up to four more GETs per purge.
