# A damaged location hint made a healthy database CORRUPT

**Found by** the independent check of the operator's tools. After one bit flipped in a hint, every query through that region got 500.

**Cause.** The lookup returned the local bucket's decoding error before it had read the catalog.

**Fix.** The lookup follows the catalog entry. If that leads to a live manifest, the damaged object was a tombstone, and a CAS replaces it. Its revision is lost and must not be reused (G5), so the new one is the wall time in microseconds, which no counter reaches. Without a live manifest elsewhere the error stays, because the object may be the real manifest.

**Tests.** `ops-13` in `tests/regressions/quick`, which also checks the repair.

**Cost.** None.
