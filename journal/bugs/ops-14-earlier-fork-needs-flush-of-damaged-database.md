# A fork of an earlier state needed a flush of the damaged database

**Found by.** The independent check of operations.

**How it showed.** With a damaged layer under the log tail, a fork at a time before that layer got 500.

**Cause.** Every fork flushed its source first.

**Fix.** A fork whose target is within the manifest's snapshot does not contact the owner. A restore in place still needs the flush, because it
commits on top of the damaged state.

**Tests.** `tests/regressions/restore/earlier-fork-needs-no-flush.js`.

**Cost.** None.
