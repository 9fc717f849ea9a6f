# A damaged database record or pin blocks a purge (open)

**Found by.** The independent check of the operator's tools, by reading.

**Symptom.** A deletion with purge deletes the database, and then gets 500 `CORRUPT` with the object's key. The layers remain.

**Cause.** The record names the database's pin on its source, and a pin names the layers that a fork needs.

**Fix.** None. Ignoring a pin would delete a live fork's layers, and ignoring a record would report success while a purged source's layers stay pinned.
The operator can purge the pin's fork, or delete the damaged record of a database that is no fork, and repeat the request.

**Tests.** `tests/regressions/open/ops-41-damaged-record-blocks-purge.js`, which is expected to fail. Its control takes those two steps.
