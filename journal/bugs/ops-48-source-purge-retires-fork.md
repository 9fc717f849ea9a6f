# The purge of a source left a fork's rows in the log (ops-48)

- **Found by:** the independent check of the fixes of ops-42 to ops-45.
- **Symptom:** A fork's purge was interrupted, its name was reused, and its source was purged. Repeated purges of the fork got 404, and its rows remained in the log.
- **Cause:** `DiscardUnfinishedForks` took the fork for one that was never live, and deleted its hint and record without G6.
- **Fix:** It skips a fork that has a purge hint (D4). The repeated purge of that fork, or the collector, finishes it.
- **Cost:** One GET per such fork. The layers that it pins remain until then, as they do if the name is not reused.
- **Tests:** The script `ops-48`.
