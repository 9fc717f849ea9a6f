# A flush that needed over 20 s never finished

**Found by.** The independent stress check.

**How it showed.** On a slow link the database never accepted a write again.

**Cause.** The flush had a fixed deadline and kept no progress.

**Fix.** A flush or compaction has no deadline. Each store request has its own, which an upload postpones while it sends, and client requests wait
with theirs (review-03). Flushing a prefix of the tail was rejected for its write amplification.

**Tests.** `tests/regressions/memory/flush-of-wide-tail-finishes.slow.js`. `HttpClient.OnlyAnUploadThatMakesProgressPostponesItsDeadline`.

**Cost.** None.
