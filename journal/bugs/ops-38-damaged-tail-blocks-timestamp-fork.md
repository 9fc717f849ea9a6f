# A damaged log tail hid the last flushed state

**Found by.** The independent check of the operator's tools.

**Symptom.** A database was idle for longer than `retention_period`, committed again, and lost its owner. With a damaged log segment or inherited tail,
a fork at a later timestamp got 500, and one at an earlier timestamp 400. No response had the token of the intact snapshot.

**Cause.** A timestamp after the snapshot needs a flush, because only the tail has the time of the next commit. The flush's error was returned as it was.

**Fix.** When damage prevents the flush for a fork, export or verification, the error names the snapshot's token. A fork at that token needs no flush.

**Tests.** The script `ops-38`.

**Cost.** One GET after such a failure.
