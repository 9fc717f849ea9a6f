# A plain deletion was permanent at format level 1

**Found by.** The review of the project's own records, which reproduced it.

**How it showed.** `DELETE` returned 200, and `undelete` 404.

**Cause.** Release 0.1.0 collects the layers of a restorable tombstone, so the deletion silently became permanent.

**Fix.** It gets 503 below level 2. A deletion with `purge` still works.

**Tests.** `tests/regressions/restore/deletion-is-restorable-at-every-level.js`. `Revocation.MixedClusterStoresOnlyTheOldFormatAndStillEndsTokens`.

**Cost.** No plain deletion during an upgrade from 0.1.0.
