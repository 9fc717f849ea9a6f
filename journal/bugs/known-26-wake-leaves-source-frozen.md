# A wake did not finish a relocation that had committed

**Found by.** The review of the project's own records, which reproduced it.

**Symptom.** After a crash between M3 and M4, a deletion still needed the old bucket.

**Cause.** The target's manifest looks the same before and after M4, so a wake saw nothing to do.

**Fix.** A wake or collection pass of a database that was ever relocated finishes M4 in the background, and the node remembers that storage id.
A flag in the manifest was rejected: it needs format level 3 and one more CAS beside the owner's, and misses the relocations of 0.2.0.

**Tests.** `tests/regressions/relocation/wake-finishes-interrupted-move.slow.js`.

**Cost.** Two background GETs, one of the catalog, when a node first sees a relocated database. It remembers at least 25,000 of them.
