# Concurrent cold scans exceeded memory_limit

- **Found by:** the overload runs of [leads-memory.md](../leads-memory.md).
- **Symptom:** 900 clients of 200 cold databases took a node with a limit of 256 MiB to 270 to 371 MiB.
- **Measurement:** `smaps` and a sampling heap profile at the peak. Guest memories held 40 to 120 MiB. The live heap was 113 to 194 MiB:
  up to 118 of store responses (mostly wake packs), 33 of decoded pages, and 45 of write sets, scratch files and log records.
- **Cause:**
  - Hundreds of admitted programs kept growing within their exempt first MiB, and each miss added a clone, page lists and fetches.
  - Decisions used a sample of the resident set that was 20 ms old, and older on a loaded machine.
  - The cache shrank by 1/32 of the limit every 200 ms. Pinned packs and blocks that waited for decoding were outside its limit.
  - The last 5% of 256 MiB are smaller than the reads in flight.
- **Fix:**
  - A program checks the resident set at each miss and after each 32 KiB of growth. A small statement or a `COMMIT` of an open transaction is exempt.
  - Within 256 MiB of the limit, a decision takes a new sample if the last is older than 1 ms, and the cache releases the excess over 78% every 20 ms.
  - Above 78%, no pack is pinned and no page is decoded ahead.
  - Queries need 24 MiB of headroom.
- **Results:** Without the headroom, `known-04` peaked at 245 to 255 MiB, and with it at 238 to 244 (8 runs each).
  The same statements inside transactions peaked at 266 and 275 MiB while transactions were fully exempt, and now at 245 to 254 (6 runs).
- **Tests:** `known-04`, `MemoryLimit.RunningProgramStopsGrowingBelowItsExemptBytes` and `MemoryLimit.RefusesQueriesWithinTheMinimumHeadroomBeforeTheNextPeriodicSample`.
- **Cost:** A node with less than 480 MiB refuses queries earlier, from 91% at 256 MiB. A small running statement can get 429.
  Near the limit, a busy node reads `/proc/self/statm` every millisecond.
- **Limits:** These bytes are bounded by checks and not reserved. Under this load almost no scan finishes, before and after the fix.
