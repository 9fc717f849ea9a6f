# Journal

Each entry records one design decision: the problem, the options that were tried, their numbers, and what failed. Its figures are those of its time;
[the performance page](../docs/performance.md) has the current ones. [bugs/](bugs/) has one file for each bug, named by its id.

## Commits, ownership and failure

- [The commit path](commit-path.md)
- [Group commit: batch interval, window and acknowledgement order](group-commit.md)
- [The log on a congested uplink](log-congestion.md)
- [What the first fixes of 0.5.0 cost the main paths](cost-of-0.5.0-fixes.md)
- [The CPU time of a commit](commit-cost.md)
- [Page deltas in log records](page-deltas.md)
- [Page misses without the write lock](optimistic-writes.md)
- [Interactive transactions](interactive-transactions.md)
- [Matching the inputs of a repeated transaction](recorded-inputs.md)
- [Ownership: execute first, prove afterwards](ownership.md)
- [When a database sleeps](sleep-policy.md)
- [The cost of a sleep](sleep-cost.md)
- [A wake in one round trip](one-round-wake.md)
- [An interactive transaction that wakes its database](first-transaction.md)
- [Membership and failure detection](membership.md)
- [Deposing only nodes that have failed](false-takeovers.md)
- [Reads on a store that is slower than the lease](slow-store.md)
- [A node that writes heartbeats but cannot serve](resignation.md)
- [Requests during the outage of one bucket](unreachable-bucket.md)
- [Failover of a region whose bucket lives](region-failover.md)
- [Continuous backups](backup.md)
- [Locating commits in the backup log, and detecting their loss](backup-log.md)
- [Which backup may be erased, and whose it is](backup-safety.md)
- [Takeover: scanning, sealing and detecting lost segments](takeover.md)
- [A takeover at the cost of a wake](takeover-cost.md)
- [Rolling restart under load](rolling-restart.md)
- [Which wall clock a node may believe](clocks.md)
- [Changing formats during a rolling upgrade](format-levels.md)
- [Dropping the releases before 0.3.0](old-releases.md)

## Wakes and page misses

- [Wake storm baseline](baseline.md)
- [Wake storm](wake-storm.md)
- [The cost of a wake on seven schemas](wake-cost.md)
- [Wake packs](wake-pack.md)
- [The order and deadline of wakes](wake-admission.md)
- [Scheduling a wake storm, and hedging by CPU headroom](wake-scheduling.md)
- [Wakes on busy cores: the backlog, spread fetches, and what remains](wake-limits.md)
- [The applications' storm of 60 s: what yields, and what cannot](wake-overload.md)
- [Page outlines](page-outlines.md)
- [Predicting rows from an index's dividers, and counting rounds](row-prediction.md)
- [Runahead](runahead.md)
- [Runahead from a checkpoint](checkpoint-runahead.md)
- [Speculating on a clone](speculation-clone.md)
- [When a pass follows an arrival](pass-pacing.md)
- [The fetch queue, and the cost of a miss](fetch-queue.md)
- [Large statements on a cold database](large-cold-statements.md)
- [Statements that visit a whole database](whole-database-statements.md)
- [Disk cache](disk-cache.md)
- [Reading the disk cache in batches](disk-passes.md)
- [Peers' disks and second copies](peer-cache.md)
- [Why a replaced disk read so little from its peers](replaced-disk.md)
- [A low-latency bucket as the cache](cache-store.md)

## Storage

- [The layout of a layer](layer-layout.md)
- [Page and block size](page-and-block-size.md)
- [Page cache and read path](page-cache.md)
- [Compaction](compaction.md)
- [Large values and bulk commits](large-values.md)
- [Operations larger than memory](large-operations.md)

## The object store

- [Hedging store requests](hedging.md)
- [Hedges by the width and depth of a round](hedges-by-round.md)
- [The CPU time of a GET, and preallocated memory](get-path.md)
- [Store connections and the cost of a GET](store-connections.md)
- [Congestion control on the link to the store](store-congestion.md)
- [Store connections in a fleet, and overload of one bucket](store-overload.md)
- [Recovery of a paused or saturated store](store-recovery.md)
- [The store scheduler under overload](store-scheduler.md)
- [A store profile that behaves like S3](s3-profile.md)
- [The S3 client against Amazon's documentation](s3-review.md)
- [The local store's disk layout](local-store.md)

## Replicas, routing and regions

- [Replication: push, flow control and warm replicas](replication.md)
- [Routing: programs and redirects](routing.md)
- [Which reads are retried after a node fails](read-retries.md)
- [First queries from other regions, and relocation](regions.md)
- [Skew: read spreading and load-aware placement](skew.md)
- [Wakes on the second copy's node](wakes-on-second-node.md)

## Deletion and restore

- [Garbage collection](garbage-collection.md)
- [Point-in-time restore](point-in-time-restore.md)
- [Restore in place](restore-in-place.md)
- [Restorable deletion](restorable-deletion.md)
- [Erasing an export's free space](export-free-space.md)
- [The purge as a stored job](purge-jobs.md)
- [Jobs on many databases](fleet-jobs.md)
- [Conditions of destructive actions](action-conditions.md)
- [Settings of a database](database-settings.md)
- [The index for listings](listing-index.md)
- [Credentials that expire](aws-credentials.md)
- [Ending a database's tokens](token-revocation.md)

## SQLite

- [The VFS and the limits around SQLite](vfs.md)
- [SQLite in a sandbox](sqlite-sandbox.md)
- [Patching SQLite](sqlite-patches.md)
- [Math functions on different nodes](math-functions.md)
- [Correcting an added function without invalidating its indexes](extension-revision.md)
- [Behaviours of SQLite that remain](remaining-sqlite-behaviours.md)
- [Exact vector search, and libSQL's other functions](vector-search.md)
- [Which instances of SQLite are reused](instance-reuse.md)
- [Review of the sandbox boundary](sandbox-review.md)
- [Correcting SQLite's writes without causing the next bug](sql-corrections.md)
- [SQLite's page cache](sqlite-page-cache.md)
- [The cost of a sandbox instance in warm and mixed reads](instance-size.md)
- [What a read costs at the peak, and the warm connection](warm-connection.md)
- [Warm SQL beside local SQLite](warm-sql.md)
- [Transactions that SQLite rolls back by itself](aborted-transactions.md)
- [Migrations that deleted child rows](schema-migrations.md)
- [One implementation of a migration](one-migration-implementation.md)
- [Dumps whose rowids matter](dump-rowids.md)
- [Checking an imported schema](import-schema-check.md)

## Clients and streams

- [Client compatibility](client-compatibility.md)
- [The Hrana pipeline path](hrana-pipeline.md)
- [HTTP parsing](http-parser.md)
- [Resuming HTTP streams](stream-resumption.md)
- [One state machine for a stream](stream-state.md)
- [A stream's state in its URL](stream-urls.md)
- [Running a repeated request once](repeated-requests.md)
- [Faults of drivers: what a node corrects, and what needs a wrapper](driver-wrappers.md)
- [Options in the base URL](base-url-options.md)
- [Requests of over 300 s](long-requests.md)
- [Cancelling requests](cancellation.md)
- [Importing users' files](command-line-import.md)
- [Scripts and migrations in the shell](shell-batches.md)
- [Usage accounting and request logs](usage-accounting.md)
- [Top statements, and the usage of running work](top-statements.md)

## Scheduling, memory and overload

- [Fiber runtime and peer calls](fiber-runtime.md)
- [One scheduler](scheduler.md)
- [Page loads on a saturated node: sparse tenants](sparse-tenants.md)
- [Goodput above capacity, and recovery from a burst](overload-goodput.md)
- [Balancing connections over a node's threads](worker-balance.md)
- [Batched system calls, and one owning core per database](batched-io.md)
- [The warm read path](warm-path.md)
- [The CPU time of a read at the peak](peak-reads.md)
- [What each kind of read costs, code layout and huge pages](read-accounting.md)
- [One region on 16 cores: what its disk reads are, and interior pages](region-capacity.md)
- [The stall of warm reads on one thread](read-stall.md)
- [Page faults and the allocator](allocator.md)
- [Admission control](admission-control.md)
- [Charging resources to databases](resource-ledger.md)
- [Large peer messages](large-peer-messages.md)
- [One memory budget for requests, log tails and transfers](memory-budget.md)
- [Isolating a tenant that uses much CPU](tenant-isolation.md)
- [Cold scans of many databases stopped the admission of reads](cold-scan-isolation.md)

## Benchmarks and measurements

- [A benchmark of applications' SQL on cold databases](cold-sql-benchmark.md)
- [The peak with cache misses](peak-workload.md)
- [Measurements of the targets](target-measurements.md)
- [Wake storms on the held-out schemas](held-out-measurements.md)
- [Measurements on an idle machine](idle-machine-measurements.md)
- [The targets on the `s3` profile](s3-measurements.md)
- [The targets in sustained storms](sustained-measurements.md)
- [The wake storm on one node of 8 cores](headline.md)
- [The full morning peak](full-peak.md)
- [One region's peak with a kill and a pause](peak-failures.md)
- [The whole peak from disks: where the time goes](whole-peak-on-disks.md)
- [When a replica fetches the pages of a read that it has forwarded](replica-warming.md)
- [Replicas and copies on a bucket in trouble](replica-feedback.md)
- [What the fixes of 0.3.0 cost together](cost-of-fixes.md)
- [Releases 0.1.0, 0.2.0 and 0.3.0 compared](release-comparison.md)
- [The figures before the final runs of 0.4.0](earlier-figures.md)
- [The final runs of 0.4.0](final-runs-0.4.0.md)

## Testing and reviews

- [The cluster simulation](simulation.md)
- [Overload in the simulation](overload-simulation.md)
- [Drivers in the simulation](driver-simulation.md)
- [Model checking the protocol as built](model-checking.md)
- [History checker](history-checker.md)
- [Which takeovers the history test requires](required-takeovers.md)
- [Fuzzing behind checksums, and the sanitizers](fuzzing.md)
- [Distinct types for positions and ids](distinct-types.md)
- [Design review](design-review.md)
- [Second design review: features in combination](design-review-2.md)
- [Review against the specifications](specification-review.md)
- [Review of the performance changes after 0.1.0](code-review.md)
- [Independent check of the final code](final-check.md)
- [Independent check of the fixes of the known issues after 0.3.0](check-of-known-fixes.md)
- [Independent check of the disk cache and the new wake](check-of-disk-cache-and-wake.md)
- [Independent attempt to break isolation](check-of-isolation.md)
- [Second independent check of 0.4.0](second-check-of-0.4.0.md)
- [Independent check of the final code of 0.4.0](final-check-of-0.4.0.md)
- [Comparison of the tests and the manual with 0.3.0](comparison-with-0.3.0.md)
- [Review of the tests that changed after 0.2.0](changed-tests.md)
- [Shorter and stricter CI](ci-duration.md)
- [Leads in membership, takeover and the store](leads-cluster.md)
- [Leads on deletion, restore and relocation](leads-lifecycle.md)
- [Leads on memory and overload](leads-memory.md)
- [Leads about migrations, imports and the client library](leads-migrations.md)
- [Leads about smaller protocol deviations (K40) and repeated crashes (K29)](leads-protocol-deviations.md)
- [Leads in SQL execution](leads-sql.md)
- [Leads about streams](leads-streams.md)
