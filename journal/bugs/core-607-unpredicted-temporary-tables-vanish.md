# Temporary tables that no SQL text shows vanished after 5 s (core-607)

- **Found by:** an independent check (a model). Release 0.4.0 does not have it: it came with the fix of R18.
- **Symptom:** After `ANALYZE temp` and 8 s idle, the stream continued without its two temporary tables and without an error.
- **Cause:** The primary and the session each predicted temporary state from the SQL text. They took any other binding for that of a failed `COMMIT`, which expires early and silently.
- **Fix:** The primary asks the connection, and reports the answer to the session.
- **Cost:** A field of level 5 in `QueryAnswer`. Below that level, a session on another node still predicts, so there such tables vanish silently after `idle_session_timeout`.
- **Test:** `database.TemporaryState.IsKeptAlthoughNoSqlTextShowsIt`.
