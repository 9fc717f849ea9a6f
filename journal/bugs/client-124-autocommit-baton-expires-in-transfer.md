# A stream without a checkpoint expired during a slow request (client-124)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of client-111.
- **Symptom:** After a writing cursor above 256 KiB, an upload through another node that outlasted `stream_idle_timeout` got `STREAM_EXPIRED`. While such a cursor was unread, `ROLLBACK` with `close` got 503.
- **Cause:** Both paths treated an autocommit baton as if its stream could resume, which needs a checkpoint.
- **Fix:** Without a checkpoint, neither depends on the transaction state.
- **Cost:** A slow transfer of such a stream pauses for each progress report while the stream's node does not respond.
- **Tests:** `streams/autocommit-baton-survives-slow-transfer.slow.js`.
