# Continuous backups

## Problem

The loss of a bucket lost its databases. Daily exports of the fleet would need 51 GB/s, and would still lose a day. Target B1 asks for a backup that lacks at most 10 s of writes,
and for a first answer within 10 s of a restore.

## Options

Only the chosen ones were built. The figures of the others are estimates.

| Decision | Options | Choice |
|---|---|---|
| The log tail | Mirror the log's slots: up to 71 PUTs a second for each node, and a restore would repeat takeover to tell which records count. One object for each database and second: thousands of PUTs a second in a region. One segment for each node and second, from the primaries' confirmed records. | The last. A committed LSN is never reused, so a restore needs no epoch, seal or order of segments: it applies consecutive LSNs from any log. |
| Finding a database's segments | Read all nodes' recent segments, about 12,000 GETs with 100 nodes. Name the logs in the database's record. | The record. It costs a PUT for each claim that writes, and gives a purge the logs to erase. |
| Taking records | Poll the page store each second. Observe each confirmation. Poll, and also take them just before a flush drops them. | The last. Polling alone leaves a gap at each flush, which only the next snapshot closes, and that may wait for gigabytes of a compaction. An observer would run on the commit path. |
| Layer names | Mirror the keys, and let the home bucket's collector delete both. Give each backup its own storage id and collector. | Its own. A mirror has no collector once the bucket is lost, and cannot erase one backup. Relocation's renaming already keeps checksums valid. |
| Forks | A full copy for each. Pins between backups, with the code of G4. | Pins. A 2 GB database with 49 forks took 910 MB, where full copies would take 45 GB. |
| Answering before the copy | Make `backup_store` a region's bucket, and restore by a fork and a relocation. Give layers a second location in the manifest. Let a GET that misses a layer fall back to the backup. | The fallback. The first puts live manifests of several clusters into one bucket, and the second changes every reader. With the fallback, forks, exports, replicas and relocations of a restored database needed no change. |
| Resuming after a crash | A stored intent before each change, which is a PUT on the path of a flush. Garbage collection's visits, 3.5 hours apart with 400,000 databases. A listing of the manifests, compared with the ETags that the process has handled. | The listing: one LIST for each 1,000 names and pass, and no GET for an unchanged manifest. |

## Measurements

`bench/backup-recovery.js` on 4 cores: 2 for the node, 1 for its store, and the generator and the backup's store unpinned on all four. Single runs, with 50 databases, 300 commits/s and a backup 80 ms away.

| | `shop`, 200 MB | `shop`, 2 GB |
|---|---|---|
| Largest `wakedb_backup_lag_seconds` in 100 s | 2.0 s | 2.0 s; 2.1 and 2.0 in two earlier runs |
| Oldest write that a restore lacked after a kill, of 12 databases | 0.6 s | 0.5 s |
| From the restore request to the first answer: the busiest database; p50; largest | 2.6; 2.5; 2.9 s | 2.8; 2.6; 3.8 s |
| PUTs in 100 s: segments, layers, records | 99, 103, 151 | 99, 104, 153 |
| Commit p50 / p99 | 53 / 126 ms, and 55 / 132 without a backup | 70 / 144 ms |

The kill's position within the second decides the loss, so the metric is the better bound. Its largest values are those of the first commits, which wait for the log's entry in the record.
20 GB was not measured. A restore reads no layer but for the pages that the tail changes, so its time follows from about 15 serial requests, 100 segment headers and those pages.

## What went wrong

- `backup_erasure.pml` found a race in the first design, which read the manifest again only after it had started a backup. One node read `"backup": false`. Another then turned it on, found the record active and did nothing, and the first erased it.
  A node now reads the manifest again after every CAS.
- The copier of a restored database first registered each layer as an upload that a purge waits for. The uploads overlap, so a purge waited 14 s for all of a 2 GB copy. The purge's last pass already removes late layers, and it now takes 4 s.
- The first backup of a restored database asked its bucket for the layers' sizes, before they were there. Layers of epoch 0 have no history entry, so the manifest's sizes suffice.
- Fault tests on real processes found four more. A purge during an outage of `backup_store` left the backup restorable for its whole grace period. A reused name without a backup selected that of its deleted predecessor.
  A fork of a restored database did not show that it still read the backup. A backup that was erased while its database was unreachable never started again.

## Limits that remain

- A restored database has no backup of its own until all its layers are copied, and that copy reads them from `backup_store` a second time. Sharing them would keep the original's backup for ever.
- A restore reads the header of every retained segment in [its ranges](backup-log.md). Restores of one node's databases could share those reads.
- The scan lists the location hints of other regions' databases too: about 13 LISTs a second in each bucket with 400,000 names.
- All nodes use one `backup_store`, so a database whose `allowed_regions` exclude it has no backup.
