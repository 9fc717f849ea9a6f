# A purge left rows in a log segment

**Found by.** The review of the project's own records, which reproduced it.

**Symptom.** A segment held them for 61 s after the response.

**Cause.** The trim waited for the other databases of the stream.

**Fix.** The first fix made each former owner flush its other databases and trim its stream. It missed the streams of crashed, fenced and 0.2.0 nodes, and
[one neighbor that could not flush failed the purge](ops-25-damaged-database-fails-other-purges.md). Recovering and trimming dead streams would have the same dependency.

A purge now lists the log of the database's buckets and overwrites its chunks with zeros in place (G6). Each chunk has its own checksum and no offset changes, so every release
still recovers the other databases. It skips the live streams of nodes that never owned the database.

**Tests.** Both scripts `known-32`, `tests/collection/purge_test.cc`, which also has a purge during a compaction, and `specs/log_erasure.pml`.

**Cost and limits.** A listing of `log/`, a GET per slot of each stream that is not skipped, and a PUT per slot with the database's records.

- A running 0.2.0 writer can copy segments of its current group of 16 into a later summary slot, until its next trim. If it is still retrying the PUT of a rewritten slot, it stops its stream as for a seal.
- A slot with a damaged header is left to garbage collection.
- So was the log of a region that the database entered and left before a relocation began, until [ops-40](ops-40-purge-misses-former-region.md).

The first of these ended with the support for running 0.2.0 nodes. `upgrade/previous-release-copies-no-purged-rows.slow.js` checks 0.3.0.
