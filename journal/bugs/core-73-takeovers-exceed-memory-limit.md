# Takeovers took the survivor above memory_limit (core-73)

- **Found by:** the independent check of the core.
- **Symptom:** Two nodes of 1 GiB held 341 log tails of 3.4 MB. After one crashed, the other reached 1,376 MiB.
- **Cause:** A takeover needs no admission, and its inherited tail stays in memory until the next flush.
- **Fix:** Above 78%, a takeover writes a tail of 1 MiB or more as a layer, as it does at format level 1 (core-90 exempts some tails of small deltas). `specs/ownership.pml` already allows that for any claim.
  If the flush fails or takes 10 s, it stores an inherited tail as before. Waiting for memory was rejected: a takeover could then wait without end.
- **Results:** The survivor peaks at 784 to 838 MiB (8 runs). A build that flushed in two of three takeovers passed 8,000 simulation seeds.
- **Cost:** Such a takeover also reads and writes pages, for up to 10 s.
- **Limits:** The log's directories have only compressed sizes, so tails that compress below 1 MiB are all loaded at once.
  With such rows the survivor reached 881 to 993 MiB, and more of them could exceed the limit. So could smaller tails, or flushes that keep failing.
- **Tests:** `memory/takeovers-fit-limit.slow.js` and `InheritedTail.LargeOneIsWrittenUnderMemoryPressureOnlyIfTheFlushFails`.
