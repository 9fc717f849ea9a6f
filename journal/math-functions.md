# Math functions on different nodes

## Problem

The guest calls the host's C library for 18 math functions. glibc selects their code by the CPU's features. With FMA disabled, lookups through an index on `cos()` missed 28 of
50,000 rows on a replica and after a failover, `verify` reported damage, and an import refused the export ([ops-49](bugs/ops-49-math-index-depends-on-host.md)).

## Options

| Option | Result |
|---|---|
| The guest's own C library | Built earlier, and undone. It differs from glibc in 3% to 14% of results, so every export with such an index failed a native `integrity_check` ([sql-100](bugs/sql-100-export-with-math-index-is-corrupt.md)). That made a rare fault a common one. |
| Correctly rounded functions | Not built. glibc's are not correctly rounded, so exports would have the same fault, less often. |
| glibc's FMA variants, linked statically | Not built. They do not run without FMA, and they would still change with the build machine. |
| Refuse a node whose results differ | Not built. A cluster could then never move to another C library or CPU type, even if no database has such an index. It would also need the next option as its way out. |
| Record the library in each database | Chosen. The rules for stale indexes already make every result independent of an index that another build has computed. |

## Design

The fingerprint hashes 4,096 results of each function, which takes 1.3 ms at the start of a process. Disabling FMA changes 35 of those 73,728 results.
Two versions could differ too rarely for any sample, so the version is hashed too. A needless change costs one comparison of each such index with its table, and one commit.

Bytes 97 to 99 of the header would have needed no format level, because every other build overwrites them. But they hold a Bloom filter after a failed rebuild.
So it is in the reserved bytes, which 0.3.0 preserves while it writes with its own library. It is therefore recorded only from level 4 on, and every earlier index is compared once.
That also repairs an index that a mixed cluster has already damaged.

A node writes without a rebuild if a database has no such index. Its commit then replaces another node's fingerprint by 1. Otherwise a statement that gives an index a math function
without creating a B-tree would leave entries that the other node trusts.

## What remains

A result that no index stores can differ in its last bit between such nodes, as between two machines with plain SQLite. So can `CHECK (b = cos(a))`, or a comparison with a `STORED` column.
A replica that differs from its primary forwards each query that needs such an index.
