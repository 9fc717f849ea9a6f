// The one table of `wakedb serve` settings. docs/configuration.md describes those for operators.
// After a change to the others, run `wakedb serve --help-tuning > docs/tuning.md`.

#include "cli/serve_config.h"

namespace wakedb {

std::vector<Setting> BindServeSettings(ServeConfig& config) {
  NodeOptions& node = config.node;
  HranaOptions& hrana = node.hrana;
  DatabaseOptions& database = node.database;
  StreamOptions& stream = database.stream;
  StorageOptions& storage = database.storage;
  SqlOptions& sql = database.sql;
  StoreSchedulerOptions& scheduler = config.scheduler;
  constexpr ZeroPolicy kAllowZero = ZeroPolicy::kAllow;
  std::vector<Setting> settings;
  const auto add_settings = [&](std::string_view tuning_section, std::vector<Setting> members) {
    for (Setting& member : members)
      settings.emplace_back(std::move(member)).tuning_section = tuning_section;
  };
  // One line per setting.
  // clang-format off
  add_settings(/*tuning_section=*/"", {
    BindSetting("node_id", node.node_id, "Unique name of this node. Empty selects HOSTNAME-PORT."),
    BindSetting("region", node.region, "Region of this node."),
    BindSetting("listen", node.http.address, "HOST:PORT for clients."),
    BindSetting("peer_listen", node.peers.listen_address, "HOST:PORT for other nodes. Port 0 selects a free port."),
    BindSetting("public_url", hrana.public_url, "URL under which clients reach this region. Required without TLS, except in development mode."),
    BindSetting("cors_allowed_origins", node.http.cors_allowed_origins, "Origins of the web pages that may use the HTTP API, such as https://app.example.com, or * for all."),
    BindSetting("advertise_url", node.advertised_url, "Base URL that the node list shows. Empty derives it from listen."),
    BindSetting("advertise_peer_address", node.advertised_peer_address, "HOST:PORT that other nodes connect to. Empty selects peer_listen."),
    BindSetting("data_dir", config.data_directory, "Directory for temporary files. Empty selects the system's."),
    BindSetting("cache_dir", config.cache_directory, "Directory of the persistent disk cache, best on a local SSD. Empty disables the cache."),
    BindSetting("cache_bytes", storage.cache_bytes, "Size of the disk cache, which also leaves a part of its disk free. 0 disables the cache.", kAllowZero),
    BindSetting("cache_store", config.cache_store_url, "s3://BUCKET/PREFIX of a low-latency bucket for disposable copies of layers, such as an S3 Express directory bucket. Empty disables it."),
    BindSetting("cache_store_expiry", storage.cache_store_expiry, "A database that is unused for this long is removed from cache_store."),
    BindSetting("backup_store", config.backup_store_url, "s3://BUCKET/PREFIX for continuous backups, the same on every node. Empty disables them."),
    BindSetting("backup_region", database.backup.region, "The region in which backup_store lies. A database with allowed_regions is backed up only if they include it."),
    BindSetting("backup_interval", database.backup.interval, "How often a node copies its new commits to backup_store, with two PUTs."),
    BindSetting("backup_scan_interval", database.backup.scan_interval, "Pause between two searches of a bucket for databases whose backup is behind."),
    BindSetting("threads", config.thread_count, "Worker threads. 0 selects one per available core.", kAllowZero),
    BindSetting("memory_limit", database.memory_limit_bytes, "Resident memory of the process. 0 selects 80% of the machine's or cgroup's memory.", kAllowZero),
    BindSetting("log_format", config.logging.format, "text or json."),
    BindSetting("log_level", config.logging.level, "debug, info, warning, error or off."),
    BindSetting("slow_query_threshold", database.slow_query_threshold, "A SQL request that takes this long is logged. 0 logs none.", kAllowZero),
    BindSetting("drain_delay", node.drain_delay, "Least time between failing /readyz and closing the listener.", kAllowZero),
    BindSetting("drain_timeout", node.drain_timeout, "Limit on the rest of a graceful shutdown."),
    BindSetting("max_format_level", node.max_format_level, "Highest format level that the cluster may use. 4 keeps a rollback to 0.4.0 possible."),
    BindSetting("jwt_public_key_file", config.public_key_files, "Files of Ed25519 public keys that verify tokens."),
    BindSetting("cluster_secret_file", config.cluster_secret_file, "File of the secret that all nodes share."),
    BindSecretSetting("cluster_secret", node.peers.cluster_secret, "The secret itself, for use as an environment variable."),
    BindSetting("tls_certificate_file", config.client_tls.certificate_file, "PEM certificate chain. Turns on HTTPS."),
    BindSetting("tls_private_key_file", config.client_tls.private_key_file, "PEM key of tls_certificate_file."),
    BindSetting("peer_tls_certificate_file", config.peer_tls.certificate_file, "PEM certificate chain. Turns on TLS between nodes."),
    BindSetting("peer_tls_private_key_file", config.peer_tls.private_key_file, "PEM key of peer_tls_certificate_file."),
    BindSetting("peer_tls_ca_file", config.peer_tls.ca_file, "Authorities of the peer certificates. Empty selects the system's."),
    BindSetting("insecure_dev", node.authentication.is_insecure_dev, "Require no token, secret or AWS credentials. Loopback only."),
    BindSetting("store", config.store_url, "s3://BUCKET/PREFIX of the catalog and of regions without their own bucket."),
    BindSetting("store_endpoint", config.store_endpoint, "URL of an S3-compatible server. Empty selects AWS_ENDPOINT_URL or Amazon S3."),
    BindSetting("use_instance_role", config.uses_instance_role, "Whether to get AWS credentials from the EC2 instance's role, if no variable names any."),
    BindSetting("region_store", config.region_store_urls, "REGION=s3://BUCKET/PREFIX entries."),
    BindSetting("idle_timeout", database.idle_timeout, "A primary or replica without requests for this long sleeps."),
    BindSetting("idle_transaction_timeout", database.idle_transaction_timeout, "A transaction without requests for this long is rolled back."),
    BindSetting("retention_period", database.collection.retention_period, "How far back a fork or restore can reach, and how long a deleted database stays restorable.", kAllowZero),
    BindSetting("read_statement_timeout", sql.read_statement_timeout, "Run time of a statement that only reads."),
    BindSetting("write_statement_timeout", sql.write_statement_timeout, "Run time of a statement that writes."),
  });

  add_settings("Process", {
    BindSetting("huge_pages", config.huge_pages, "Use transparent huge pages while memory use is far below memory_limit. Slows wakes on a VM whose memory is backed on demand."),
    BindSetting("preallocate_memory", config.preallocation_mode, "auto, on or off. In the background, makes a quarter of memory_limit resident as heap, at most 2 GiB per thread, and an eighth for SQLite connections, at most 512 MiB per thread. That saves page faults and TLB misses. It needs a memory_limit of 8 GiB or more. auto is on unless listen is a loopback address."),
    BindSetting("start_timeout", node.start_timeout, "Limit on checking the store, and on joining the cluster."),
  });

  add_settings("Object store", {
    BindSetting("store_max_concurrency", scheduler.max_concurrency, "Requests in flight per bucket, for reads and for writes."),
    BindSetting("store_check_interval", config.store_check_interval, "How often a node repeats the check of its bucket's conditional writes and reads. It drains and exits after a defect."),
    BindSetting("store_max_connections", config.store_max_connections, "Open connections to all buckets, except those of commits and heartbeats."),
    BindSetting("store_max_queue_length", scheduler.max_queue_length, "Queued requests per bucket and priority. At least 2048."),
    BindSetting("hedge_requests", scheduler.hedge_requests, "Send a slow store request again."),
    BindSetting("get_hedge_quantiles", scheduler.get_hedge_quantiles, "Latency quantiles at which a GET is sent again. A 0 is repeated for small GETs, up to 8 in all: more often the fewer a query waits for, and the more rounds the wake has taken. That stops while it gains under 8% of the latency. On a worker that is over 65% busy, or a congested link, fewer are sent: in the end only one for the slowest tenth, or for stalls while wakes wait for admission. Narrow, late rounds keep theirs longest."),
    BindSetting("steady_get_hedge_quantiles", scheduler.steady_get_hedge_quantiles, "The same for a database that has been awake for 2 s, and for scans of log streams."),
    BindSetting("hedge_large_gets_early", scheduler.hedge_large_gets_early, "Hedge GETs of 256 KiB or more as early as small ones, while they stay below 100 MiB/s per worker: faster wakes for more bytes."),
    BindSetting("min_cancelled_get_bytes", scheduler.min_cancelled_get_bytes, "A GET that returns this much cancels its other attempts. Each then costs a new connection in place of its body. 0 selects 4 MiB if the region's bucket uses TLS, otherwise 128 KiB.", kAllowZero),
    BindSetting("put_hedge_quantiles", scheduler.put_hedge_quantiles, "Latency quantiles at which a PUT is sent again."),
  });

  add_settings("Cluster", {
    BindSetting("heartbeat_interval", node.membership.heartbeat_interval, "Time between heartbeats in the store."),
    BindSetting("failure_timeout", node.membership.failure_timeout, "A node whose heartbeat is unchanged for this long is down."),
    BindSetting("region_failover_timeout", node.database.region_failover_timeout, "Once all nodes of another region have been down for this long, this node offers to own its databases. 0 turns that off.", kAllowZero),
    BindSetting("peer_liveness_timeout", node.peers.liveness_timeout, "A peer connection that answers no ping for this long fails."),
    BindSetting("peer_max_calls_per_worker", node.peers.max_calls_per_worker, "Concurrent calls from other nodes, per thread."),
    BindSetting("simulated_rtt_ms", config.simulated_round_trips_ms, "REGION=MS entries: delay to that region's nodes and bucket, for tests."),
  });

  add_settings("Client protocols", {
    BindSetting("max_connections", node.http.max_connection_count, "Open client connections. The open file limit and memory_limit can lower it."),
    BindSetting("max_header_bytes", node.http.max_head_bytes, "Size of a request line and its headers."),
    BindSetting("http_idle_timeout", node.http.idle_timeout, "An HTTP connection without requests for this long is closed."),
    BindSetting("http_progress_interval", node.http.progress_interval, "A running request of fetch() gets 102 Processing at this interval. 0 sends none.", kAllowZero),
    BindSetting("http_io_timeout", node.http.io_timeout, "Limit on each read or write inside a request."),
    BindSetting("max_request_bytes", hrana.max_request_bytes, "Size of a SQL request body or WebSocket message. At most 63MiB."),
    BindSetting("stream_idle_timeout", hrana.stream_idle_timeout, "An HTTP stream or WebSocket cursor unused for this long is closed."),
    BindSetting("max_libsql_pause_time", hrana.max_libsql_pause_time, "Sum of the pauses between the requests of a transaction of the libsql driver. It bounds the lost writes and stale reads after a ROLLBACK has reached no node."),
    BindSetting("max_libsql_wait_time", hrana.max_libsql_wait_time, "The same for all the time between its requests."),
    BindSetting("max_streams", hrana.max_streams, "Open HTTP and WebSocket streams."),
    BindSetting("max_stored_sql_bytes", hrana.max_stored_sql_bytes, "Stored SQL of all streams and connections."),
    BindSetting("max_websocket_streams", hrana.max_websocket_streams, "Open streams of one WebSocket connection."),
    BindSetting("max_websocket_requests", hrana.max_websocket_requests, "Unanswered requests at which a WebSocket is no longer read."),
  });

  add_settings("Databases", {
    BindSetting("default_page_size", database.default_page_size, "Page size of a database that is created empty."),
    BindSetting("ownership_timeout", database.ownership_timeout, "If longer than idle_timeout, a node stays the owner of a sleeping database until this long after its last request. The next wake then reads and writes no manifest, but needs a takeover if the node has failed.", kAllowZero),
    BindSetting("max_retained_claims", database.max_retained_claims, "Sleeping databases that the node still owns. The oldest claims are released first.", kAllowZero),
    BindSetting("wake_from_cached_manifest", database.wake_from_cached_manifest, "Start a wake's query and claim on the manifest that this node stored last, while the current one is read."),
    BindSetting("max_inline_tail_bytes", database.max_inline_tail_bytes, "Size of the first commits that a wake stores with its claim, which saves them one PUT.", kAllowZero),
    BindSetting("flush_tail_bytes", database.flush_tail_bytes, "Size at which a log tail is flushed."),
    BindSetting("flush_interval", database.flush_interval, "A log tail is flushed at a random 75% to 100% of this age."),
    BindSetting("max_tail_bytes", database.max_tail_bytes, "Size of a log tail at which writers wait for a flush."),
    BindSetting("max_tail_image_bytes", database.max_tail_image_bytes, "Size of the whole pages of large commits that a log tail may hold beyond max_tail_bytes."),
    BindSetting("request_timeout", database.request_timeout, "Limit on routing, waking, proving freshness and waiting for the write lock."),
    BindSetting("commit_timeout", database.commit_timeout, "A commit not confirmed within this time has an unknown outcome."),
    BindSetting("trust_leases", database.trust_leases, "If false, each read with a freshness requirement waits for a store request, so that no pause of the machine can make it stale."),
    BindSetting("max_clock_lead", database.max_clock_lead, "A node whose clock is further ahead of the store's and of its peers' median owns no database."),
    BindSetting("idle_session_timeout", database.idle_session_timeout, "A session without requests for this long loses its temporary objects."),
    BindSetting("max_open_databases", database.max_open_databases, "Awake databases."),
    BindSetting("max_replicas", database.max_replicas, "Replicas. Further reads are forwarded."),
    BindSetting("max_waiting_queries", database.max_waiting_queries, "Queries per node that wait for a wake, a hand-off, a takeover, a write lock or a low-priority thread."),
    BindSetting("admission_timeout", database.admission_timeout, "How long a query waits for a saturated thread. 0 starts every query at once.", kAllowZero),
    BindSetting("isolate_tenants", database.isolate_tenants, "Run a database that is over its CPU share on separate, low-priority threads."),
    BindSetting("isolated_niceness", config.isolated_niceness, "Added to the nice value of those threads. 20 selects SCHED_IDLE.", kAllowZero),
    BindSetting("isolated_cpu_percent", config.isolated_cpu_percent, "The share of the CPUs that those threads use while other databases have steady reads."),
    BindSetting("max_isolated_reads", database.max_isolated_reads, "Concurrent reads of one database that is over its CPU share."),
    BindSetting("max_bound_sessions", database.max_bound_sessions, "Sessions with a transaction or temporary objects."),
    BindSetting("prefetch_queued_writes", database.prefetch_queued_writes, "Release the write lock while a transaction waits for pages, so that concurrent writers fetch theirs in parallel."),
    BindSetting("replica_probe_interval", database.replica_probe_interval, "Time between freshness probes to each owner node."),
    BindSetting("replicate_through_store", database.replicate_through_store, "Make replicas follow the log in the store, which raises their lag."),
    BindSetting("spread_hot_reads", database.balancing.spread_hot_reads, "Serve the reads of a database that overloads its node from replicas on other nodes."),
    BindSetting("balance_placement", database.balancing.balance_placement, "Hand databases and wakes from an overloaded node to less loaded nodes of its region."),
  });

  add_settings("Retention", {
    BindSetting("collection_grace_period", database.collection.grace_period, "How long readers and exports can use a dropped layer, and a purge waits for late PUTs."),
    BindSetting("creation_timeout", database.collection.creation_timeout, "A fork or import that takes longer is cancelled."),
    BindSetting("collection_step_interval", database.collection.step_interval, "Pause of garbage collection after each listing and each database."),
    BindSetting("collection_pass_interval", database.collection.pass_interval, "Pause between two passes over the databases."),
    BindSetting("collection_stream_pass_interval", database.collection.stream_pass_interval, "Pause between two passes over the log streams, and over the jobs."),
  });

  add_settings("SQL", {
    BindSetting("max_result_bytes", sql.max_result_bytes, "Size of the results of a request, except a cursor's. At most 63MiB."),
    BindSetting("max_sql_bytes", sql.max_sql_bytes, "Size of the text of one statement."),
    BindSetting("max_value_bytes", sql.max_value_bytes, "Size of one value or stored row."),
    BindSetting("max_connection_memory_bytes", sql.max_connection_memory_bytes, "Heap memory of one SQLite connection."),
    BindSetting("max_temporary_bytes", sql.max_temporary_bytes, "Temporary files of one SQLite connection, beyond three times the database size."),
    BindSetting("runahead", sql.runahead, "On a page miss, find the request's other missing pages and fetch them in parallel."),
    BindSetting("fault_functions", sql.fault_functions, "Only for tests of the sandbox: define SQL functions that corrupt or hang SQLite."),
  });

  add_settings("Log", {
    BindSetting("stream_per_database", database.stream_per_database, "Give each awake database its own log stream, for comparison. It multiplies store requests, and slows wakes and takeovers."),
    BindEnumSetting("page_encoding", storage.page_encoding, {"xor", "image", "dictionary"}, "How a log record stores a changed page: xor, image (more bytes) or dictionary (more CPU)."),
    BindSetting("log_window", stream.window, "Log slots in flight (W), of which one is kept for lease probes."),
    BindSetting("lease_duration", stream.lease_duration, "How long one store request lets an owner serve reads (L)."),
    BindSetting("batch_interval", stream.batch_interval, "Least time between two log segments that are not full.", kAllowZero),
    BindSetting("min_batch_interval", stream.min_batch_interval, "On a faster store, batch_interval falls to half the PUT latency, down to this.", kAllowZero),
    BindSetting("target_segment_bytes", stream.target_segment_bytes, "Size at which a log segment is full."),
    BindSetting("max_repeated_bytes", stream.max_repeated_bytes, "Records of unconfirmed log segments that the next segment repeats. 0 stores each record once, which raises commit latency.", kAllowZero),
    BindSetting("max_unconfirmed_bytes", stream.max_unconfirmed_bytes, "Log bytes that the store has not confirmed."),
    BindSetting("max_retained_slots", stream.max_retained_slots, "Untrimmed log slots, which a takeover must read."),
    BindSetting("trim_interval", stream.trim_interval, "Time between updates of the trim mark."),
    BindSetting("segment_delete_delay", stream.delete_delay, "Time between trimming a log segment and deleting it.", kAllowZero),
    BindSetting("acknowledge_in_stream_order", stream.acknowledge_in_stream_order, "Make a commit wait for other databases' earlier slots, for comparison."),
  });

  add_settings("Storage", {
    BindSetting("memory_cache_bytes", storage.memory_cache_bytes, "Cached pages, blocks and indexes of all databases. 0 selects half of memory_limit. Sleeping databases keep about 1 GiB of it at most.", kAllowZero),
    BindSetting("max_write_set_memory_bytes", storage.max_write_set_memory_bytes, "Size at which a transaction is uploaded as layers, and spills to disk if memory is short."),
    BindSetting("max_resident_write_set_bytes", storage.max_resident_write_set_bytes, "Size at which such a transaction always spills to disk."),
    BindSetting("block_bytes", storage.block_bytes, "Uncompressed size of the smallest unit that a ranged GET reads. A large database uses up to 4 times as much."),
    BindEnumSetting("layer_order", storage.layer_order, {"page", "tree", "key"}, "Order of the pages in new layers: page (smallest indexes), tree (scans fetch only their B-tree) or key (ranges and overflow chains are contiguous too)."),
    BindSetting("layer_index_bytes", storage.layer_index_bytes, "Target for the layer indexes of one database, which every wake transfers. It limits layer_order in a large database."),
    BindSetting("base_layer_bytes", storage.base_layer_bytes, "Uncompressed size of one base layer. A node lowers it to at most 1/64 of its memory limit."),
    BindSetting("working_set_pack_bytes", storage.working_set_pack_bytes, "Size of the wake pack of recently used pages. 0 disables it.", kAllowZero),
    BindSetting("wake_pack_growth_bytes", storage.wake_pack_growth_bytes, "Bytes per second by which wake packs may grow the heap. Beyond that, new packs evict unused ones, which are fetched again on demand."),
    BindSetting("tree_pack_bytes", storage.tree_pack_bytes, "Size of the wake pack of interior B-tree pages, without layer indexes. Its last third is only for outlines. 0 disables it.", kAllowZero),
    BindSetting("page_outlines", storage.page_outlines, "Keep lossy copies of interior pages in the tree pack, so that runahead fetches a page and its child together."),
    BindSetting("cache_write_bytes_per_second", storage.cache_write_bytes_per_second, "Limit on the writes to cache_dir."),
    BindSetting("read_peer_disks", storage.read_peer_disks, "Read what cache_dir lacks from the disks of the region's other nodes."),
    BindSetting("replicate_disk_cache", storage.replicate_disk_cache, "Offer the databases in cache_dir to their first two nodes."),
    BindSetting("read_ahead", storage.read_ahead, "Prefetch more of a B-tree after serial misses, all of it after many scattered ones, and a table's rows with the leaf of an index in insertion order."),
    BindSetting("merge_adjacent_blocks", storage.merge_adjacent_blocks, "Read nearby blocks of a layer, and the rest of an overflow chain, with one GET."),
  });
  // clang-format on
  return settings;
}

}  // namespace wakedb
