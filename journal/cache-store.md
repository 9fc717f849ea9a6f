# A low-latency bucket as the cache

**None of this has run on AWS.** The client follows Amazon's documentation of directory buckets, and one signature matches botocore's. The local store's emulation follows the same reading, so a misreading would be in both.

## Problem

Disks tie cached data to nodes, and need instances with NVMe. An S3 Express bucket answers in about 4 ms, and any node can read it. Which is better?

## Design

It is a `BlockSource` after [the peers](peer-cache.md), with the disk's rule for copies (`copy_policy.h`). It keeps no single blocks, since each would cost a PUT.

| Question | Choice | Rejected |
|---|---|---|
| Objects | Parts of 4 MiB under the database's id, so an upload needs little memory, a fork counts in full, and one listing erases a database. | Whole layers: 64 MiB for each upload. Keys by layer: forks would share them. |
| What is there? | A directory object, read when a wake has its manifest. Each update rebuilds it from a listing, so concurrent writers lose nothing for long. | A 404 for each missing layer: 4 ms more in every round of an uncached wake. |
| Bound | Expiry by the directory's age. 256 partitions are swept by the nodes that hashing selects. | A size limit: it needs the value of every database in one place. |
| Purges | Each node cancels its uploads and deletes the prefix. The sweep deletes whatever has a purge job, which covers late PUTs and forks' copies. With deletions disabled, 2 of 300 seeds of the simulation fail. | |
| Sessions | Renewed in the background after 3 of their 5 minutes, on the monotonic clock. | `Expiration`: S3 accepts a clock that is 15 minutes off. |
| Listings | The client reads the whole directory, and sorts. So a directory bucket is refused as the main store. | |

## Comparison

`bench/cache-tiers TIER --previous-periods 100 --rate 208 --count 3000`, `uuid` at 200 MB, 4 cores of an AMD EPYC, at 0569bafd for the bucket and d3b2a6c1 for the others. The store has the profile `s3`, and the bucket `s3-express`.
Every database starts in the tier, with a cached manifest, and the forks share one physical copy. These are single runs on a shared machine.

| Per wake | Disk | `cache_store` | No cache |
|---|---|---|---|
| p50 / p99 ms | **29 / 127** | 87 / 503 | 209 / 1,653, beside a test suite |
| Node CPU ms, with its sleep | **7.8** | 15.5 | 12.0 |
| Store GETs | 2.4 | 7.6 | 36 |
| Bucket GETs | | 21 | |
| Bytes from the store | 1 KB | 2.7 MB | 2.4 MB |
| Requests, with the sleep: dollars per million | 13.1 | 16.5 | 27.4 |
| Storage: dollars per GB-month | 0.155, compute included; twice that with a second copy | 0.11 | |
| A node is lost: GETs of layers ([method](peer-cache.md#misses-when-nodes-change)) | 0 with a second copy, otherwise 3.6 | 0 | 9.8 |

The prices are assumed: $0.03 per million GETs of the bucket, $0.11 per GB-month, and $0.40 and $5 per million GETs and PUTs of the store. The bucket's charges for each byte uploaded and read are left out.
On an earlier day, a prototype measured 70 / 235 on this schema, against 153 / 725 without a cache. So the bucket's p99 here may owe much to the machine. It is still above the disk's in both.
A second run at 793c1f1d, beside tests, had 238 / 3,699, and 79 / 238 in its last 2 s.

The bucket shortens a miss, but keeps everything that a miss costs: TLS, a runahead clone, and the store's wake packs, which are most of its median.

### Without wake packs

d3b2a6c1 skipped the packs of a database that was complete in the bucket. The store's bytes fell from 2.7 MB to 0.1, but a wake took 14 rounds instead of 3.8, and 47 requests of the bucket instead of 21. CPU per wake went from 11.7 to 11.3 ms.
Latency was 111 / 1,015 and 201 / 1,791 ms, both beside a test suite, and 78 / 302 in the best 5 s. At about 6 ms a round, 14 rounds take as long as the 85 ms that wakes waited with packs, so it was reverted.
Keeping the packs in the bucket should do better than either. They are overwritten by name, so they need their own invalidation and purge. That is not built.

## Recommendation

Use disks. They have a third of the median and half the CPU time, and with second copies they also survive the loss of a node. The bucket is cheaper only for storage, by 30% against one copy on disks, which twice the cores can outweigh.
Set `cache_store` where nodes have no local SSD, or are replaced more often than they could refill.
