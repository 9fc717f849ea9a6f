# A fork accepted a timestamp that its flush did not cover

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** Forks at a time 60 ms ahead lacked commits from before that time.

**Cause.** The timestamp was compared with the clock after the flush, while writes had continued.

**Fix.** It is compared with the start of the flush, or the last flushed commit if that is later. A commit is dated under the lock that appends it
(core-09), so the flush includes every earlier one.

**Tests.** `tests/regressions/restore/future-timestamp-omits-no-commit.js`.

**Cost.** Such a timestamp gets 400.
