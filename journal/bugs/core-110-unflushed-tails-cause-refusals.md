# Unflushed log tails cause refusals (core-110)

- **Found by:** an independent check of the memory fixes. It is a cost of the fix of core-92.
- **Symptom:** A node at 411 of 512 MiB received 20 tails of 3 MB, each of which changed 100 KB of pages. It refused 62 to 101 of 620 writes, and in some runs wakes for over 15 s. Just before that fix, it refused none.
- **Cause, by reading:** `FlushLargestTails` starts no flush while the tails total under 1/8 of `memory_limit`, even a cheap one.
- **Fix:** Above 78%, the node flushes every tail whose changed pages are at most twice its size. See [one memory budget](../memory-budget.md).
- **Test:** `memory/pressure-flushes-cheap-tails.slow.js`.
