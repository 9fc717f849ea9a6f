# A region without nodes held the format level forever

**Found by.** The independent check of operations.

**How it showed.** The level stayed 1 although the last 0.1.0 node had stopped two hours earlier.

**Cause.** A heartbeat's age was measured from the newest one of its bucket.

**Fix.** A heartbeat of a lower level is also ignored if it is an hour old by both the node's clock and the bucket's, which a probe object shows. An
unreachable bucket still holds the level.

**Tests.** `tests/regressions/upgrade/stopped-region-lets-level-rise.slow.js`.

**Cost.** The empty object `cluster/clock-probe`.
