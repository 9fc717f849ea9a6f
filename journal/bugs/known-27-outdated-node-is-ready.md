# An outdated node was ready, and answered CORRUPT

**Found by** the review of the project's records. A node of 0.1.0 started after the format level had risen, passed `/readyz`, and failed 5 of 8 healthy databases.

**Cause.** 0.1.0 does not read the level, and the other nodes only kept it out of placement. A later release got into the same state if its reads of the level failed at start, or if its replacement raised the level while it still ran.

**Fix.** Once a second, a node replaces the heartbeat of each outdated peer with a final one of the next generation, and seals its streams. Every release then stops writing heartbeats, cannot open another stream, and fails `/readyz`. Sealing alone was rejected, because the node opens a new stream at once. A node also seals the streams of an outdated predecessor of its own id. One that is limited by `max_format_level` keeps reading the level, and evicts itself if that is higher.

**Tests.** `known-27` in `tests/regressions/slow`, `FormatLevel.NodeThatMissedTheLevelAtStartEvictsItself` and `FormatLevel.OutdatedPredecessorIsEvictedOnce`.

**Cost.** One GET about every 8 s on a node with a lower `max_format_level`.
