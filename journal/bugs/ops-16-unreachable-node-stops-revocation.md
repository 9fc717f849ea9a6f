# One unreachable node stopped a revocation

**Found by.** The independent check of the operator's tools.

**Symptom.** With a node of an unrelated region cut off, every revocation got 504 after 30 s, and a reachable replica served a deleted database.

**Cause.** `RunConcurrently` starts no call after an error, and a call to a node that is known to be unreachable fails without suspending.

**Fix.** Each node has its own fiber and retries. A revocation skips a node after 1 s of failed connections, and R5 bounds what that node serves. It waits up to those 30 s for a node that is connected but slow or overloaded. Draining nodes and nodes that are marked down get the notice too, because they can have clients. A sleep with `drop_cache` also attempts every node, but still reports a failure.

**Tests.** The script `ops-16`, and `Revocation.UnreachableNodeNeitherFailsItNorKeepsItFromTheOthers`.

**Cost and limits.** An unreachable node delays a revocation or deletion by 1 to 2 s. If it is the database's owner and still writes heartbeats, the epoch cannot end, and the request gets 504.
