# A superseded process kept fencing its replacement

**Found by** the independent check of the core. A paused process resumed after another had taken its `node_id`, and each of its wakes sealed the replacement's stream.

**Cause.** `MayTakeOver` took every stream of the local node id for a predecessor's.

**Fix.** A process closes such a stream only after a heartbeat CAS has shown that it still has the id. One that has lost the id logs `node_evicted`, releases its databases and fails `/readyz`. So does one that finds a newer process with its id in another region. Exiting was rejected: a supervisor would restart it, and the two would evict each other forever.

**Tests.** The two `core-06` scripts in `tests/regressions/slow`.

**Cost.** One PUT before a restarted node's first takeover from its predecessor.
