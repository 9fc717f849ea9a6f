# A statement that overlapped a compaction continued with one GET at a time

Found by the independent check of backups.

## Symptom

An `UPDATE` of 160 MB took over 100 s instead of 2 s, and held the write lock.

## Cause

After the compaction the statement read the new layers, so nobody claimed the queued fetches of the old ones. They blocked the queue at its
limit of unclaimed bytes. Runahead still took their pages for requested, and therefore started no pass and turned read-ahead off.

## Fix

Every new base, also that of a flush or on a replica, drops the queued fetches that no reader holds, and increments a counter. At its next miss,
runahead sees the counter and starts again without its history.

Restarting whenever a requested page misses was rejected: a statement that exceeds the cache would prefetch each window repeatedly.

## Tests

`tests/sql/runahead_compaction_test.cc`: without the fix, a scan of 0.8 simulated seconds takes 37 to 139.
`tests/regressions/overload/statement-proceeds-during-compaction.slow.js` depends on timing, and also passed on 0.2.0 on the machine of this fix.

## Cost

A statement that overlaps a flush repeats one speculative pass.
