# Requests waited for the manifest without a deadline

**Found by.** The independent code review.

**How it showed.** With manifest PUTs failing, a large write, an export and a deletion had no response after 45 s.

**Cause.** They ran the flush, which retries until its outcome is known, on the request's fiber.

**Fix.** `Primary::FlushTail` runs it in the background, one at a time, and waits for at most `request_timeout` plus `commit_timeout`.

**Tests.** `tests/regressions/store/manifest-write-has-deadline.slow.js`.

**Cost.** None.
