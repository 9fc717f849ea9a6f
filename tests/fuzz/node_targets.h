#pragma once

// Fuzz targets that drive simulated nodes through their HTTP API.

namespace wakedb {

// Pipelines, batons, cursors, WebSocket messages and administration requests.
void RunClientTarget();

// Import, commits, bulk commits, sleep, cold reads, restore, compaction, export and collection.
void RunStorageTarget();

// Reads from a peer's disk, offers of second copies, and the directories in `cache_store`.
void RunTiersTarget();

// Updates, restores, collection and purges of backups.
void RunBackupTarget();

// Forwarding, replication by push and through the store, and takeover.
void RunClusterTarget();

}  // namespace wakedb
