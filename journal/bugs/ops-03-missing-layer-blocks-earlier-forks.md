# A lost layer hid the states before it

**Found by.** The independent check of operations.

**Symptom.** Without the layer of the fourth flush, a fork at any earlier time got 500.

**Cause.** The history had one path to each state. Entries 4, 16, 64 and so on replaced all earlier links.

**Fix.** A snapshot keeps its predecessor's links for one more entry, and a search that meets a damaged entry continues through those. Only that
entry has the time of its first commit, so a timestamp just before it is refused with the token of the last earlier state, which then works.
Finding entries by listing the layers was rejected: only a link has an entry's offset, and a search for its magic number could match a user's data.

**Tests.** `tests/regressions/restore/earlier-fork-survives-missing-layer.js`, `Restore.LostHistoryEntryHidesOnlyItsOwnCommits`.

**Cost and limits.** At most one more link than the longest list had before; earlier releases read it. Entries that those releases wrote can be
bypassed only if their number is no multiple of 4. The state after a bulk commit is listed only in the next entry, and is lost with it.

**Open.** `open/ops-03-missing-layer-in-previous-history.js` shows the limit for history of 0.2.0, and is expected to fail.
