# Disk cache

A block that leaves the memory cache costs another GET. The disk cache keeps encoded blocks in a ring buffer in one temporary file. Blocks already carry a checksum
bound to their layer and position, so damage or an overwrite turns into a GET. Writes run in the background and are dropped when 64 are pending. A miss reads only an index in memory.

| Wake storm as in [wake-pack.md](wake-pack.md) | Mean rounds | Store GETs per wake | MB per wake |
|---|---|---|---|
| Off | 3.67 | 32.4 | 3.5 |
| 1 GiB | 3.63 | 32.5 | 3.6 |

As expected, a cold wake neither gains nor loses a round. In `disk_cache_test.cc`, a read after the loss of the
memory cache takes no GET instead of one.

## Gain and cost

One run each, with the file on ext4. It fitted in the kernel's page cache, so a real disk read is not in these figures.

| Disk cache | Reads: p50 / p99 ms | Mean wait for pages | GETs/s | Node cores | Wake storm at 130/s: CPU per wake | W1 p50 / p99 |
|---|---|---|---|---|---|---|
| Off | 15.4 / 82 | 17.7 ms | 4,556 | 1.33 | 8.6 ms | 68 / 121 |
| On | 0.4 / 46 | 5.4 ms | 2,827 | 1.14 | 10.1 ms | 67 / 112 |

The reads are `reads --databases 50 --keys 1000 --key-skew 0.5 --rate 5000` on 50 MB databases, with a memory cache of 32 MiB and a disk cache of 2 GiB.
Why so many GETs remain was not investigated; the disk cache does not hold wake packs. CPU per wake varies by about as much between other runs, so the cost is approximate.

It stays off by default: the peak's working sets fit in memory, and the default `data_dir` may be a memory file system, where it would exceed the memory limit.

## A full disk

Reads were correct on a full disk, but the cache kept its space, and large transactions spill to the same disk. A failed write now deletes the file and sets the
capacity to half of the offset that failed, until the node restarts. This is tested in the simulation. A read from a stalled disk has no timeout.

## The design of its replacement

**Not built or measured yet.** The ring forgets everything at a restart, has one index entry per block, and cannot erase one database. A returning database should answer from terabytes of NVMe.
`returning-fleet` is the benchmark for that. These choices come from reading the read path.

| Question | Choice | Rejected |
|---|---|---|
| Layout | One sparse file per database. Each layer has a range in it, and a header lists the ranges with a bitmap of their 4 KiB sectors. A wake opens one file, and a purge unlinks one. | A file per layer: a wake would open 10 to 20, and 12,000 awake databases would need a cache of descriptors. One large file: it needs an allocator, and a purge must overwrite. |
| Alignment | A GET is widened to whole sectors, since blocks are aligned only to 256 bytes. | Read-modify-write of shared sectors. |
| Index in memory | One entry per database. A file's header is loaded while the manifest is in flight, and a start scans the directory in the background. | An entry per layer: about 1.4 million on 10 TB. |
| A hit | Read in the query's fiber, also by a probe with an expired deadline, so that it never counts as a serial miss. After some tens of hits in one statement, a runahead pass requests the rest through the fetch queue. No read-ahead for blocks on disk. | Passes that start after `kStartDelay`: a read of 100 µs ends first, the miss score grows, and read-ahead fetches whole trees. |
| A slow disk | A read has about the time of one GET. While one is overdue, all go to the store. | Waiting, as today's 1 s does. |
| Copying a layer | Once its misses have cost as many GETs as the copy would, and it outranks what it would evict. Misses are counted in a sketch in memory, from a database's second visit on, so a deploy starts no copy. | Ghost entries on disk: they rank lowest, so a full cache evicts them before they can qualify. |
| Eviction | Whole databases, by decayed hits per byte. Fetched blocks have no value until they are hit. | By layer: it needs every header in memory. |
| Wake packs | A database that is wholly on disk fetches and rewrites none. Others keep a copy, which is dropped when the manifest lists an unknown layer. | |
| Forks | Each fills its own file and counts in full. Only with `cache_policy = always` does one read the layers in its source's file, which lets a benchmark start with 25,000 databases on disk. | A cache keyed by layer: forks of one file would make it look perfect. |
| Purges | `kPurgeCache` waits for the unlink. A node that starts or rejoins [looks for a job](purge-jobs.md#for-persistent-caches-and-backups) of each database on its disk. | |

One risk is known: on ext4, submitting a direct read can block on the file's extent tree, and so stall a worker on a stalled disk. Opening the file on a pool thread should load that tree first.
