# A node kept an unprobed peer's old address

**Found by** the independent check of the core. With over 32 nodes, one that had been paused during a peer's restart answered 503 for that peer's databases indefinitely.

**Cause.** A node learned of an unprobed peer's restart or stop from one announcement. The periodic listing ignored a changed heartbeat of an active member, and omitted one that stopped over a minute ago.

**Fix.** A failed connection to a member, or its absence from a listing, starts probes until it answers. Unanswered probes lead to reads of its heartbeat.

**Tests.** `core-12` in `tests/regressions/slow`, and `Membership.NodesThatStopDuringALongPauseLeaveThePausedNodesView`.

**Cost.** None without a fault.
