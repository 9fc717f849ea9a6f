# `PRAGMA max_page_count` had no effect (sql-216)

- **Found by:** A review of release 0.3.0.
- **Symptom:** A program that relied on it as a quota wrote past it without an error.
- **Cause:** It was ignored, because SQLite's statement could raise the database's limit and would stay in the pooled connection.
- **Fix:** It is a session PRAGMA that can only lower the limit. The host sets the pager's limit directly, because SQLite's statement reads the file, which a transfer of session state must not. It sets it again after each request, because the pager raises it to the size of a larger file. The rebuild of stale indexes ignores it: a failure would disable them for every stream.
- **Cost:** It takes effect at format level 4, because a node of 0.3.0 rejects it in a stream's state.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/writes.js`, `SessionStateTest.MaxPageCountFollowsItsStreamFromFormatLevel4` and `StaleIndexesTest.TheRebuildIgnoresThePageLimitOfItsStream`.
