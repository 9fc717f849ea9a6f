# A crashed fork kept a purged database's layers

**Found by.** The independent check of the operator's tools.

**Symptom.** A node crashed between a fork's pin and its manifest. A purge of the source returned 200 and erased no layer.

**Cause.** A purge honored every pin.

**Fix.** It reads the state of each pin's fork, cancels an unfinished one, and discards those that were never live (D4).

**Tests.** The script `ops-24`, `Purge.CancelsAnUnfinishedForkAndKeepsARestorableOne`, and `specs/unfinished_forks.pml`.

**Cost and limits.** Two to four GETs per fork. A fork or undeletion that overlaps the purge of its source can get 503. The layers of a crashed import belong to no deleted database, and remain until `creation_timeout`.
