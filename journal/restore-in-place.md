# Restore in place

## Problem

Undoing `DROP TABLE` took a fork, a deletion and a second fork. Clients got `NOT_FOUND` in between, the database got a new id, so commit tokens and
sessions ended, and its history was lost. Since a deletion revokes authentication tokens, those would end too.

## Options

Only the last was built.

| Option | Cost | Why not |
|---|---|---|
| Replace the manifest with a fork's, in one compare-and-swap | About 4 PUTs | The id changes, and with it every commit token. |
| Commit a bulk record that lists the target's layers | 1 or 2 PUTs at any size | G4 requires that no later snapshot adds a layer below the floor. The database would have to pin itself, and compaction orders layers by LSN. |
| Write every page of the target as one transaction | The whole database, read and written | 20 GB of transfers under the write lock to undo a change of a few pages. |
| **Write the pages that differ as one transaction** | Follows the changes since the target | Chosen. Replicas, takeovers, collection and the history see an ordinary commit, so no rule changes. |

A page can differ only if it is in a log tail or in a layer that only one of the two snapshots lists. Both images of those pages are read and compared.
A compaction since the target therefore adds reads, but no writes.

Page 1 gets the current schema cookie plus 1. With the target's cookie, two later schema changes reached the value that a pooled connection had
cached with another schema, and the end-to-end test failed.

## Measurements

One run each of `wakedb db restore`, on a sleeping database of 1.03 GB and a million rows, with nothing cached and the profile `standard`. The
machine was busy with builds, so the times are upper bounds. The counts are the store's, and include the wake and heartbeats.

| Statement that is undone | Time | GETs | Read | PUTs | Written |
|---|---|---|---|---|---|
| `DROP TABLE` | 1.0 s | 290 | 10 MB | 5 | 0.9 MB |
| `UPDATE` of 1,000 scattered rows | 1.7 s | 1,062 | 38 MB | 6 | 16 KB |
| `UPDATE` of every row | 14 s | 4,140 | 1,281 MB | 64 | 747 MB |

The last case is where a bulk record of old layers would win. The restore there writes about as much as the statement that it undoes.

## Planted bugs

| Bug | Found by |
|---|---|
| Ignoring the layers that only the current snapshot has | The comparison with a fork, the simulation, the end-to-end test |
| A replica that accepts revoked tokens | 17 of 300 simulation seeds, a database test, the end-to-end test |
| A deletion that drops the log tail | A collection test and the end-to-end test, but at first none of 300 seeds: a write, a deletion and an undeletion rarely followed each other. The workload now chains them, and 6 seeds fail. |
