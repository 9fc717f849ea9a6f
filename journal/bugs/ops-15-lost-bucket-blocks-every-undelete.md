# One bucket's outage blocked every undeletion

**Found by.** The independent check of operations.

**How it showed.** An undeletion by id got 503 while another region's bucket was unavailable.

**Cause.** It listed every bucket.

**Fix.** With an id, it searches the name's last bucket first. Without an id, and for `list-deleted` and a purge, every bucket is still needed,
because a partial answer could select the wrong database.

**Tests.** `tests/regressions/restore/undelete-survives-unrelated-bucket-outage.js`.

**Cost.** None.
