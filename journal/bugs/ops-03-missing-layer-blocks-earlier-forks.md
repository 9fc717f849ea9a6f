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

**Second fix.** It was wrong that only a link has an entry's offset: an entry starts where its layer ends, and the snapshot lists each layer's size. Without a link, the search now reads the entry of the newest earlier layer in the snapshot, and continues
from that entry's base, which has its own links. It needs no listing, so it meets no layer of a fenced owner, and it looks at no user's bytes. It costs a GET of up to 256 KiB per layer tried, only after damage.
`tests/regressions/restore/earlier-fork-survives-missing-layer-of-release-0.2.0.js` shows it.

**Open.** That entry's own commits stay hidden, because only its link names its parts and its end. So do all earlier ones if a compaction has replaced every earlier layer. Both end one retention period after the upgrade from 0.2.0.
The list of a bulk commit's layers is stored once, in the next entry, like any commit's record. A second copy would be needed for every entry, and `backup_store` is that copy.
`open/ops-03` shows the first case.
