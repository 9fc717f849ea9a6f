# A bulk commit was dated before its upload

**Found by.** The independent check of the core.

**How it showed.** A fork at a time when reads still returned the old rows had the new ones, for up to 2 s with 400 MB.

**Cause.** The time was taken before the layers were uploaded. A small commit likewise got its time before it waited for room in the log.

**Fix.** Both get their time when their record is appended to the log. It cannot be later, because the record contains it.

**Tests.** `tests/regressions/restore/bulk-commit-is-dated-when-visible.slow.js`.

**Cost.** None.
