# An abandoned restore committed when a paused node resumed

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** A restore got 504, was repeated, and writes followed. The paused node then read the first request and reverted them.

**Cause.** The peer request had no precondition, and its handler ignored the end of its connection.

**Fix.** Restore and control requests carry the epoch that their caller read, and a primary more than one epoch later refuses them. Both handlers are
cancellable, and a restore tests its stop token under the write lock. A deadline in the request was rejected, because it would compare two nodes'
clocks.

**Tests.** `tests/regressions/restore/abandoned-restore-never-commits.slow.js`. `LateRequest.*`.

**Cost.** A level 3 field in two peer requests. A request from a 0.2.0 node is protected only by the cancellation.
