# A restore over a slow link blocked writes (ops-28)

- **Found by:** the independent check of the operator's tools, as a cost of [the first fix](ops-28-slow-link-never-finishes-relocation.md).
- **Symptom:** While a restore read 10 MB at 250 kB/s, a write got 429 after `request_timeout`. The lock stayed held after the restore's client had left, until the GETs in flight ended.
- **Cause:** The restore downloaded the target's log records under the write lock, although they do not depend on the current state.
- **Fix:** A download of the history that exceeds 2 s continues without the lock. The restore then starts a new transaction, checks the manifest again, and compares the pages with that state.
  A second restore of the database waits, so it cannot overtake the first. A cancelled restore releases the lock at once, also while it compares pages.
  The target is still selected from a flush under the lock, and a fast restore keeps its position among the writers.
- **Cost:** Writes that are acknowledged during a slow restore are undone by it, like all others after its target. Its `previous_token` includes them.
- **Limits:** Comparing and uploading the changed pages holds the lock, as in a write statement of that size. Copying them earlier would need a second spill file and would leave the upload, so it was not tried.
- **Tests:** `restore/slow-restore-lets-writes-proceed.slow.js`, and in `RestoreInPlace`: `ReplacesTheWritesDuringASlowDownloadOfItsHistory`, `DoesNotOvertakeASlowRestore` and `CancellationReleasesTheWriteLockDuringADownload`.
