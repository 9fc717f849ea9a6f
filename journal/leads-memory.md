# Leads on memory and overload

All runs had one node of 2 threads with a `memory_limit` of 256 MiB and the `s3` profile, unless stated, on a machine with a load of 2 to 3 per core.

## K4: resident memory above the limit

Reproduced with 200 to 900 clients on 200 to 2,000 cold databases, for 10 to 15 s. Each figure is one run.

| Load | Peak MiB before | After |
|---|---|---|
| Exports of 3 MB | 1,223 | 172 |
| Scans of 30 MB | 314, 341 | 242, 275 |
| Those beside lookups, results of 900 KB and writes | 354 | 287 |
| Lookups in 2,000 databases | 268 | 255 |

Fixed: small exports and verifications reserve five times their size (`known-05-small-exports`), and the reads in flight to a bucket are at most 1/16 of the limit.
Neither skipping the decoding ahead of the reader (339) nor pausing queued prefetches (499) helped.

The remainder is in [known-04](bugs/known-04-cold-scans-exceed-memory-limit.md).

## K12: memory of a defective guest

See [leads-sql.md](leads-sql.md). Its open points remain, and none has a script, because they need a defective guest.

## K13, K16 and K18: lasting overload

In those runs the working set was up to 50 times the cache, and 60 to 99% of the requests failed, all with 429 or 503. After the last admitted request had ended, 20 serial lookups on random databases took 1 to 5 s.
Admitted scans ended up to 92 s after the load. So the node refuses and recovers, but serves little meanwhile: in one run 7 of 3,298 sorts succeeded.
The full-peak runs and the unexplained fencing of K18 were not repeated, and takeovers of small tails still have no limit.

## K15: a slow start beside a saturated store

Not reproduced. With three nodes, 100 clients that wrote and woke databases, and a store that ran for 10 ms of every 200, a killed node was ready after 7 and 13 s, while the load continued. TLS to the store was not tried.
