# Point-in-time restore

## Problem

A restore must be exact to the commit, but a flush keeps only its last page images and the log is trimmed seconds later.
Retention may add nothing to a wake, and PUTs are scarce.

## Options

Only the last was built. The others' costs are estimates.

| Option | Cost |
|---|---|
| Keep log segments for a day | A segment mixes databases, so a restore reads up to 3,000 of them, and snapshots still need an index. |
| A history object per flush | One more PUT per flush, and so per wake-write-sleep cycle. |
| A list of flushes in the manifest | About 50 bytes each: 5 MB on the wake path at 100,000 flushes. |
| A history entry after the index of the flush's layer | No request. The records stay as long as that layer does. |

The links are part of the snapshot, not of the manifest. A bulk commit's log record holds a snapshot, and a takeover uses the
ordinary flush, so neither needed code of its own. A compaction needs no entry, because the next entry stores the compacted snapshot.

## Skip pointers

A snapshot links to one entry per unit of each base-4 digit of its sequence number. Among 100,000 flushes, 1,031 seeks took at most 9
GETs each, and the lineage took at most 1,224 bytes (`Restore.SeekAmong100000FlushesTakesAtMost9Requests`). By calculation, base 2 would take 17 GETs
with 16 links, and base 16 would take 5 with 60; base 4 has up to 24.

A seek visits only entries that end after its target, so collection can delete old entries without repairing a link.
The snapshot and the records are separate sections, so a seek does not download up to 4 MiB of records per hop.

## Retention

A commit expires by the time of its successor, not by its own. Otherwise a database that was idle for a week and then damaged could not be
restored to the minute before.
