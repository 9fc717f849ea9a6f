# Four gaps in the checks of stores and tokens

**Found by.** A comparison with other S3 servers and JWT libraries.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node accepted a store whose `If-Match` is not atomic, and lost a write in 2 of 160 databases. | The check at start raced only `If-None-Match`. | Each of its 32 keys gets a second race, on the winner's ETag. That adds 128 PUTs to a start. | `RefusesAStoreWhoseConditionIsNotAtomic` |
| `RequestLimitExceeded` and `PriorRequestNotComplete` gave 500. | They have status 400. | They count as throttling. | `S3ResponseTest` |
| A purge failed on SeaweedFS. | It listed with a `start-after` before the prefix. | `S3Store` omits such a value, for every caller. Not run against SeaweedFS itself. | `SendsStartAfterOnlyIfItFollowsThePrefix` |
| `"aud": {"x": "wakedb"}` was accepted, and `"alg": "Ed25519"` refused. | Iterating a JSON object visits its values. `ns` had the same fault. | Both claims refuse an object, and both names of the algorithm work. | `JwtTest` |
