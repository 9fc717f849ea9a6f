# A relocation in a catalog outage cut off the old region

**Found by.** The independent check of operations.

**How it showed.** Queries through the old region got 503.

**Cause.** Its frozen manifest led to the catalog.

**Fix.** A lookup that finds a frozen manifest reads the relocation's target, where a live manifest is authoritative, and finishes M4 in the
background.

**Tests.** `tests/regressions/relocation/survives-catalog-outage.slow.js`.

**Cost.** None.
