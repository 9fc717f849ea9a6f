# A resumed node executed abandoned writes with large bodies

**Found by.** The independent check of [lifecycle-03](bug-lifecycle-03-paused-node-executes-abandoned-requests.md).

**Symptom.** After a pause of 7 s, 16 of 16 abandoned writes of 300 kB took effect.

**Cause.** The end of the connection waited behind the rest of the body in the client's kernel, so it was missing when the head was read.

**Fix.** Partial. For a request whose head was 1 s old, the node asks the kernel again after it has read the body.

**Tests.** `tests/regressions/slow/core-18-disconnect-behind-body.js`. The first script then showed 0 of 128 writes of 300 kB, and 1 of 64 of 1 MB.

**Cost and limits.** One system call for such a request. The end of the connection can still arrive just after the body, and reading the head
can let new data in, which resets the age (`tests/regressions/open/core-18-paused-node-executes-abandoned-large-write.js`). Refusing every old
request with an incomplete body was rejected, because a loaded node would refuse uploads whose clients still wait.
