#pragma once

#include "log/stream_writer.h"
#include "sql/connection.h"
#include "storage/storage_engine.h"

namespace wakedb {

struct DatabaseOptions {
  StreamOptions stream;
  StorageOptions storage;
  SqlOptions sql;

  // Page size of a database that is created empty.
  uint32_t default_page_size = 4096;

  // A primary or replica without requests for this long sleeps.
  Duration idle_timeout = 30s;
  // The log tail is flushed when it reaches this size or age.
  size_t flush_tail_bytes = 4 * kMiB;
  Duration flush_interval = 60s;
  // Writers wait for a flush while the log tail is this large.
  size_t max_tail_bytes = 16 * kMiB;

  // Limit on routing, waking, proving freshness and waiting for the write lock.
  Duration request_timeout = 10s;
  // A commit that is not confirmed within this time has an unknown outcome.
  Duration commit_timeout = 20s;
  // An open transaction without requests for this long is rolled back.
  Duration idle_transaction_timeout = 5s;
  // The same for a session that holds only temporary objects.
  Duration idle_session_timeout = 5min;

  // Limits per node. Excess requests get kOverloaded.
  size_t max_open_databases = 20000;
  size_t max_concurrent_wakes = 2048;
  size_t max_bound_sessions = 10000;
  // Limit per database.
  size_t max_waiting_writers = 4096;
};

}  // namespace wakedb
