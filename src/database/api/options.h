#pragma once

#include "database/api/backup.h"
#include "log/stream_writer.h"
#include "sql/connection.h"
#include "storage/storage_engine.h"

namespace wakedb {

// These periods are policy: no live database or fork depends on them or on any clock.
struct CollectionOptions {
  // How far back a fork at a token or timestamp can reach.
  Duration retention_period = 24h;
  // How long readers, replicas and exports can use a layer after it was dropped.
  Duration grace_period = 1h;
  // A creation, fork or import that takes longer is cancelled.
  Duration creation_timeout = 24h;
  // Pause of a scan after each listing and each database. It fixes the request rate.
  Duration step_interval = 500ms;
  // Pause between two passes of a scan over the databases, and over the log streams.
  Duration pass_interval = 10min;
  Duration stream_pass_interval = 1min;
};

// journal/skew.md has the measurements of both switches.
struct BalancingOptions {
  // Other nodes serve the reads of a database that overloads its node from their own replicas.
  bool spread_hot_reads = true;
  // An overloaded node hands databases and wakes to less loaded nodes of its region.
  bool balance_placement = true;
  // How often a node measures its load. The policies count their delays in these intervals.
  Duration interval = 1s;
  // The part of a node's time that executing a database's forwarded reads must take before they are
  // spread. Below it, a replica saves less than it costs.
  int min_forwarded_percent = 35;
};

// All nodes of a cluster need the same `store` and `region` (docs/backup.md).
struct BackupOptions {
  // Null disables backups and restores.
  std::shared_ptr<ObjectStore> store;
  // Where that bucket is. A database with `allowed_regions` is backed up only if they include it.
  std::string region;
  // Time between two segments of a node's backup log, unless one is full.
  Duration interval = 1s;
  // Pause between two listings of a bucket's manifests.
  Duration scan_interval = 30s;
  // This node's.
  BackupCluster cluster;
};

struct DatabaseOptions {
  BackupOptions backup;
  BalancingOptions balancing;
  CollectionOptions collection;
  StreamOptions stream;
  StorageOptions storage;
  SqlOptions sql;

  // Page size of a database that is created empty.
  uint32_t default_page_size = 4096;

  // A primary or replica without requests for this long sleeps.
  Duration idle_timeout = 30s;
  // If longer, a primary that sleeps keeps its claim until this long after its last request (C9),
  // so its next wake needs no request for the manifest (journal/one-round-wake.md).
  Duration ownership_timeout = 10min;
  size_t max_retained_claims = 20000;
  // A wake starts its query and its claim on the manifest that this node stored last (C7).
  bool wake_from_cached_manifest = true;
  // A claim stores up to this much of its epoch's first commits (C8). 0 sends them all to the log.
  size_t max_inline_tail_bytes = 64 * kKiB;
  // The log tail is flushed when it reaches this size or age.
  size_t flush_tail_bytes = 4 * kMiB;
  Duration flush_interval = 60s;
  // Writers wait for a flush while the log tail is this large.
  size_t max_tail_bytes = 16 * kMiB;
  // Up to this much of TailSize::image_bytes does not count toward that limit. A byte stays in the
  // tail for most of a second, so this bounds the rate of large values (journal/large-values.md).
  size_t max_tail_image_bytes = 112 * kMiB;

  // A transaction releases the write lock while it waits for pages, so that the pages of concurrent
  // writers arrive in parallel.
  bool prefetch_queued_writes = true;
  // Gives each primary its own log stream, so that a takeover or damaged slot affects one database.
  // Off because it multiplies PUTs and lease probes, adds a PUT to each wake and leaves a trim mark
  // behind it. Turn it on only for a few databases that rarely sleep (journal/commit-path.md).
  bool stream_per_database = false;

  // Limit on routing, waking, proving freshness and waiting for the write lock.
  Duration request_timeout = 10s;
  // A commit that is not confirmed within this time has an unknown outcome.
  Duration commit_timeout = 20s;
  // A node whose clock is further ahead of the store's and of its peers' median owns no database.
  Duration max_clock_lead = 2s;
  // If false, only a store request that follows a read's arrival proves its freshness (F7), so no
  // pause can make it stale. On by default because a warm read otherwise waits for a GET. Turn it
  // off on machines that can resume with both clocks unchanged (journal/clocks.md).
  bool trust_leases = true;
  // Another region takes over the databases of one whose nodes are all down, once their heartbeats
  // have stood still for this long in a bucket that accepts writes. Zero turns that off.
  Duration region_failover_timeout = 8s;
  // Zero turns the slow-query log off.
  Duration slow_query_threshold = 1s;
  // An open transaction without requests for this long is rolled back.
  Duration idle_transaction_timeout = 5s;
  // The same for a session that holds only temporary objects.
  Duration idle_session_timeout = 5min;

  // How often a node probes each node whose databases it replicates (F3). A replica can serve
  // staleness bounds from one round trip plus this interval.
  Duration replica_probe_interval = 25ms;
  // Makes replicas follow the log in the store (F4) even when they can reach the owner. That spares
  // the owner all replication work. Off because it multiplies the lag and the store requests. Turn
  // it on only where regions share buckets but have no fast peer link (journal/replication.md).
  bool replicate_through_store = false;

  // Limit on the resident set size of the process. 0 means none.
  size_t memory_limit_bytes = 0;
  // Queries are refused while less of `memory_limit_bytes` is free.
  size_t min_memory_headroom_bytes = 0;
  // A query that a saturated worker cannot start within this time gets kOverloaded. 0 starts every
  // query at once, so that overload delays all of them.
  Duration admission_timeout = 1s;
  // Runs the requests of a database that is over its CPU share on the low-priority workers.
  bool isolate_tenants = true;
  // Concurrent reads of one such database.
  size_t max_isolated_reads = 32;

  // Limits per node. Excess requests get kOverloaded, or are forwarded instead of replicated.
  size_t max_open_databases = 20000;
  size_t max_replicas = 5000;
  size_t max_waiting_queries = 8000;
  size_t max_bound_sessions = 10000;
};

}  // namespace wakedb
