# A stream could not resume after a streamed cursor that changed its session (client-111, partly open)

- **Found by:** the independent check of the clients.
- **Symptom:** After a cursor with a write or a PRAGMA and over 64 KiB of results, a restart expired the stream. Every later query of that `@tursodatabase/serverless` connection failed.
- **Cause:** The baton precedes the rows, but the session's new state arrives only at the program's end, so the baton had no checkpoint.
  It did not say that the stream had no transaction either, so each error came in a 200 response with another expired baton.
- **Fix:** Such a cursor withholds its first 256 KiB, and has a checkpoint if it ends within them. A later baton records autocommit mode, so the driver gets one 400 and opens a new stream.
- **Cost:** The first rows of such a cursor wait for up to four more chunks.
- **Still open:** Above 256 KiB the stream cannot resume. Withholding the whole response was rejected, because a `PRAGMA` and a query of over 256 MiB would then always fail. A full fix needs the session's state in the head of forwarded results.
  The error also stays in a 200 response if no step of the cursor had succeeded just before its rows, or below format level 3.
- **Tests:** `streams/resumes-after-streamed-cursor.slow.js`, and `open/client-111-*` for the remainder.
