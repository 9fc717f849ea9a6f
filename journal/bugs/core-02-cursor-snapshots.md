# A read-only cursor read several snapshots (core-02)

- **Found by:** the independent check of the core.
- **Symptom:** With a temporary table on the stream, two steps read different commits.
- **Cause:** Only stateless reads pinned a snapshot.
- **Fix:** All reads of a streamed program share a snapshot until its next write or upgradable transaction.
- **Tests:** `tests/regressions/streams/cursor-with-temporary-table-has-one-snapshot.js`.
- **Cost and limits:** None.
