# Revoked tokens could write through an outdated node

**Found by** the independent check of the operator's tools. A `DELETE` with a revoked token, sent to a node of 0.1.0, committed on an upgraded primary.

**Cause.** 0.1.0 does not forward a token's issue time, and nodes accepted calls from peers below the cluster's format level.

**Fix.** The peer server refuses every call of such a peer except membership messages. The check is per call, because the level can rise while a connection is open.

**Tests.** `ops-11` in `tests/regressions/slow`.

**Cost.** None.
