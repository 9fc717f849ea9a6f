# Disk cache

A block that leaves the memory cache costs another GET. The disk cache keeps encoded blocks in a ring buffer in one temporary file. Blocks already carry a checksum
bound to their layer and position, so damage or an overwrite turns into a GET. Writes run in the background and are dropped when 64 are pending. A miss reads only an index in memory.

| Wake storm as in [wake-pack.md](wake-pack.md) | Mean rounds | Store GETs per wake | MB per wake |
|---|---|---|---|
| Off | 3.67 | 32.4 | 3.5 |
| 1 GiB | 3.63 | 32.5 | 3.6 |

As expected, a cold wake neither gains nor loses a round. The machine was too loaded to measure the CPU cost. In `disk_cache_test.cc`, a read after the loss of the
memory cache takes no GET instead of one.

It is off by default: the main workload gains nothing, and the default `data_dir` may be a memory file system, where it would exceed the memory limit.
Not measured: a warm workload larger than the memory cache, which is where it should pay.
