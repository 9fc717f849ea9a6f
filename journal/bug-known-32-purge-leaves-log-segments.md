# A purge left rows in a log segment

**Found by.** The review of the project's own records, which reproduced it.

**How it showed.** A segment held them for 61 s after the response.

**Cause.** The trim waited for the other databases of the stream.

**Fix.** Each node that may have owned the database flushes its other databases, trims its stream and deletes the slots, before the layers are
deleted. The stream of a dead node is still left to garbage collection.

**Tests.** `tests/regressions/quick/known-32-purge-leaves-log-segments.js`.

**Cost.** A purge causes up to three flushes of each written database on those nodes, and fails while one of them cannot be flushed.
