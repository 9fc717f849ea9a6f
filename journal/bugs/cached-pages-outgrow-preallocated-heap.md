# Cached pages grew the heap far beyond its preallocated part

- **Found by:** a run of X1, a whole region's load, on 460a7056, before the release.
- **Symptom:** Against c6889ed0, the RSS rose from 25,973 to 34,860 MiB, and the failed requests from 14.4% to 32.2%. The run does not separate this cause from the other changes between those commits.
- **Cause:** Interior pages were loaded while the memory cache had any room, so 1,300 awake databases held 9 GB of them. Pages that had been read once stayed too.
- **Fix:** e4e41f55 selects fewer interior pages, limits them to a quarter of the cache, and evicts pages of the local disk early unless they are read again. See [the design](../region-capacity.md#the-first-version-made-x1-worse).
- **Tests:** `MemoryCacheTest.InteriorPagesGetAQuarterOfTheCapacity`, `MemoryCacheTest.FullCacheEvictsReloadableEntriesThatWereNotReused` and `LargeMemoryCacheTest.LimitsReloadableEntriesToAnEighthOfTheCapacityUntilTheirReuse`.
