# Charging resources to databases

## Problem

Each limit of a node refused whoever came next. One client's open streams with 300 KB temporary tables took RSS to 97% of the limit, and the other tenants
got 130,000 refusals. Temporary files had only a limit per connection.

## Options

| Option | Assessment (only the last was built) |
|---|---|
| A fixed quota per database | A few databases together still exhaust the node, and a lone `VACUUM` cannot use an idle one. |
| At the limit, cancel the largest holder's requests | It needs a way to cancel for each resource, and the small request waits for that. |
| **A database gets more only while it holds at most a multiple of what is free** | The dynamic threshold of shared-buffer switches. It needs one comparison, refuses the largest holder first, and leaves space for a newcomer. |

With thousands of holders the free part becomes too small, so the last tenth is reserved for small holders. Memory that is already held also needs
eviction, because RSS can rise for other reasons: the cache shrinks first, then large holders lose idle connections and sessions, and only then do others sleep.

A connection is charged in whole MiB and a request's first MiB is exempt, so a warm read takes no lock of the ledger.

## Results

`noisy-neighbor` on 4 cores of an AMD EPYC VM, profile `s3`, `memory_limit` 2 GiB, one run each. Cells are the other tenants' p99 of reads, commits and
wakes relative to their p99 alone, and then their retries. [The scheduler's entry](scheduler.md) has the cold scans.

| `--noise` | 0.1.0 | Now | Peak RSS now, MiB |
|---|---|---|---|
| `function`, 10 databases | 8,900, 149, 99; 6,838 | 4.5, 1.0, 1.0; 0 | 1,370 |
| `skipped`, 10 databases | 12,600, 182, 115; 6,388 | 2.0, 1.1, 0.9; 0 | 1,460 |
| `cte`, 600 connections | 14.5, 2.4, 10.3; 23 | 2.2, 1.3, 1.1; 0 | 1,432 |
| `sessions` | 16,900, 337, 220; 131,883 | 1.4, 1.1, 1.0; 0 | 1,518 |
| `disk`, with a `data_dir` of 400 MiB | 0.6, 0.9, 1.1; 0 | 1.0, 1.0, 1.1; 0 | 1,379 |

The first two rows owe most to the sandbox's preemption. The `cte` case did not reproduce the 5 GiB once seen with 0.1.0, which peaked at 1,630 MiB here.
In the `disk` case the tenant stops at 288 MiB and is logged. With 0.1.0 it took all 400; the other tenants here use no disk.

Reservations first counted towards shrinking the cache, on top of the RSS that already included them. A flood of large requests then displaced every
database's pages. Only RSS shrinks the cache now, or the refusal of a request that is itself a quarter of all reservations.

## Connections, and the limits that stay outside

A client connection is charged to the first database for which it is authorized. Charging each request would take the ledger's lock twice per read behind a
balancer that shares connections. Refusals begin at 75% of `max_connections`, so a node with one database loses only a quarter of them.

The ledger refused even the first waiting query of a database once the node's limit was reached, which release 0.1.0 did not. That query is exempt again.

Awake databases moved to [the admission controller](wake-admission.md). Log bytes and transfers make their callers wait, which the ledger cannot, and peer calls are counted per worker before their
database is known. Moving them would add code, so the first two only report their refusals like the others.
