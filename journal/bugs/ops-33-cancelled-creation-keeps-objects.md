# A cancelled fork or import kept its objects

**Found by.** The independent checks of the operator's tools and of the purge.

**Symptom.** A fork that got 503 because a purge or another creator had cancelled it left a layer with the purged rows.

**Cause.** A creator discarded its objects only if it was a fork and the name was in use.

**Fix.** It discards them after every failure that proves that its manifest was not stored.

**Tests.** The script `ops-33`.

**Cost and limits.** Such a failure takes up to 3 s longer. If the creator crashes, garbage collection removes them.

**A crashed import** still outlived the purge of its name, because only its id named its layers. An import now stores a marker under the name, and a purge erases
each marked import that is cancelled, or that R1 would cancel. It leaves a running one alone. Tests: `purge/erases-crashed-import.js`, `PurgeJob.ErasesACrashedImportAndSparesARunningOne`.
