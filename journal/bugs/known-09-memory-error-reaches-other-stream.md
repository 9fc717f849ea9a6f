# A memory error of SQLite reached another stream (known-09, partly open)

- **Found by:** the review of the project's records. An independent check (a model) had seen two full-text queries trap.
- **Symptom:** After a memory error that does not trap, another stream of that database read a wrong value, and a write could commit it.
- **Cause:** The streams of a database share its instances, with their page caches.
- **Fix:** An instance that has run FTS, R*Tree or Geopoly is not reused ([options and cost](../instance-reuse.md)).
- **Tests:** `sql/memory-error-of-search-reaches-no-other-stream.js`, `SessionStateTest.ConnectionReportsFullTextAndSpatialCode`.
- **Open:** An error in SQLite's core (`open/known-09`), and the request or transaction that has the error.
