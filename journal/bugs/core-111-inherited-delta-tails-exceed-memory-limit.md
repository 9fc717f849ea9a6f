# Inherited tails of small deltas exceed `memory_limit` (core-111)

- **Found by:** an independent check of the memory fixes.
- **Symptom:** A survivor at 450 of 512 MiB inherited 70 tails of 1.2 MB, and peaked at 518 to 523 MiB. As few as 19 of the databases answered within 20 s. From 435 MiB, it peaked at 510 MiB.
- **Cause, by reading:** A takeover needs no admission, and `ShouldFlushForMemory` does not flush a tail of small deltas.
- **Fix:** A takeover reserves its tail, and flushes one that does not fit. See [one memory budget](../memory-budget.md).
- **Test:** `memory/inherited-delta-tails-fit-limit.slow.js`.
