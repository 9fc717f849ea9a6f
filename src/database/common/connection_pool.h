#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/runtime.h"
#include "sql/connection.h"

namespace wakedb {

// The idle connections of one open database. Thread-safe; never suspends.
//
// All workers share the connections of most databases, which saves memory. In a hot database each
// worker keeps one to itself, so that it stays in that core's cache (journal/warm-path.md).
class ConnectionPool {
 public:
  ConnectionPool(uint32_t page_size, uint64_t max_size_bytes, const SqlOptions& options)
      : page_size_(page_size), max_size_bytes_(max_size_bytes), options_(options) {}

  // Read-only access has a pool of its own. A SQLite instance that it has corrupted could otherwise
  // answer, and write, for a request with full access.
  ConnectionPool& SelectPool(bool is_read_only);

  // The connection that made the last commit is kept for the next writer: its caches are those of
  // the head, while readers use the older, confirmed state.
  Result<std::unique_ptr<Connection>> AcquireConnection(bool is_writer = false);
  // Never takes the connection that made the last commit.
  Result<std::unique_ptr<Connection>> AcquireSpareConnection();
  // `connection` must not be bound to a session.
  void ReleaseConnection(std::unique_ptr<Connection> connection, bool has_committed = false);

  // Closes the connections that were not needed since the previous call. The next wakes reuse their
  // memory, which costs less than page faults on new memory (journal/sqlite-sandbox.md).
  void TrimConnections();
  // Closes the shared connections. Returns the size of their memory.
  size_t CloseConnections();

 private:
  using ConnectionList = absl::InlinedVector<std::unique_ptr<Connection>, 4>;

  struct alignas(64) WorkerSlot {
    std::mutex mutex;
    std::unique_ptr<Connection> connection;
    // Reads on this worker since the previous trim.
    size_t read_count = 0;
    bool is_hot = false;
  };

  std::unique_ptr<Connection> TakeSharedConnection(bool is_writer);
  std::unique_ptr<Connection> PopConnectionLocked();

  const uint32_t page_size_;
  const uint64_t max_size_bytes_;
  const SqlOptions& options_;
  std::vector<WorkerSlot> slots_{GetRuntime().GetWorkerCount()};
  // Lets the requests of most databases skip the slots. Written under `mutex_`.
  std::atomic<bool> uses_slots_ = false;
  // Created once, under `mutex_`, before the flag is set.
  std::unique_ptr<ConnectionPool> read_only_pool_;
  std::atomic<bool> has_read_only_pool_ = false;

  alignas(64) std::mutex mutex_;
  // Most recently used last.
  ConnectionList connections_;
  // Reads that took no connection from a slot since the previous trim.
  size_t shared_read_count_ = 0;
  std::unique_ptr<Connection> last_writer_;
  bool has_committed_since_trim_ = false;
  // The lowest size of `connections_` since the previous trim.
  size_t unused_count_ = 0;
};

}  // namespace wakedb
