# The flushes of takeovers exceed `memory_limit` (core-90)

- **Found by:** the independent check of the memory fixes. It is a regression of core-73.
- **Symptom:** A node at 425 of 512 MiB took over 24 databases with tails of 1.2 MB. It needed 18 to 32 s instead of 3 s, peaked at 530 MiB, and refused about 900 reads.
- **Cause:** Each tail changed 4 MB of pages. Its flush fetched, cached and encoded them while it held the only permit for large tails.
- **Fix:** A takeover flushes only if the changed pages are at most twice as large as the tail, or the node's tails exceed 1/8 of the limit. That flush no longer caches its pages.
- **Results:** 2.3 to 4.3 s, a peak of 476 to 480 MiB, and no refusal. With 90 such databases: 8 s, 492 MiB and 16 refusals, instead of 42 s, 524 MiB and 1,664.
- **Cost:** Tails of small deltas can add 1/8 of the limit before takeovers flush them, so a survivor above 87% can exceed the limit, as before core-73. The first queries after a flush fetch its pages.
- **Tests:** `memory/takeover-of-small-deltas-fits-limit.slow.js` and `InheritedTail.OneOfSmallDeltasIsFlushedOnlyIfTailsExceedAnEighthOfTheLimit`. The script counts inherited tails, because its peak is within 10 MiB of a refusal.
