# A failed import cancelled a later one

**Found by.** An independent check of the operator tools.

**How it showed.** An import got 503 when the record of an earlier, failed one expired.

**Cause.** Both records named the same tombstone revision (G5).

**Fix.** A failed import or fork deletes its own objects and record. The record of a killed node can still cause that retryable 503. A revision for
each creator was rejected, because concurrent creators would cancel each other.

**Tests.** `tests/regressions/import/failed-import-spares-later-import.slow.js`.

**Cost.** None.
