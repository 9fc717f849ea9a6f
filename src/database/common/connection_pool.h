#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/prefetch.h"
#include "runtime/runtime.h"
#include "sql/connection.h"

namespace wakedb {

// The idle connections of one open database. Thread-safe; never suspends.
//
// A busy database first tries each read on a *warm* connection, which does not wait for the store.
// A lookup that misses waits without a connection and runs again, and another read moves to a
// *spare* one. One warm connection thus serves nearly all reads (journal/warm-connection.md).
//
// All workers share the connections of most databases, which saves memory. In a hot database each
// worker keeps a warm one to itself, so that it stays in that core's cache (journal/warm-path.md).
class SqlConnectionPool {
 public:
  SqlConnectionPool(uint32_t page_size, uint64_t max_size_bytes, const SqlOptions& options,
                    UsageObserver* observer)
      : page_size_(page_size),
        max_size_bytes_(max_size_bytes),
        options_(options),
        observer_(observer) {}

  // Read-only access has a pool of its own. A SQLite instance that it has corrupted could otherwise
  // answer, and write, for a request with full access.
  SqlConnectionPool& SelectPool(bool is_read_only);

  // Starts loading what the next warm read probably uses into the CPU's caches.
  void PrefetchWarmConnection() const {
    if (!uses_slots_) hot_ranges_.PrefetchRanges();
  }

  enum class ReadOutcome : uint8_t { kFinished, kMissed, kNotTried };
  // For a stateless read. Unless it has finished, the caller runs it on an acquired connection.
  Result<ReadOutcome> TryWarmRead(const Program& program, const ExecutionContext& context);

  // The connection that made the last commit is kept for the next writer: its caches are those of
  // the head, while readers use the older, confirmed state.
  Result<std::unique_ptr<Connection>> AcquireConnection(bool is_writer = false);
  // Never takes the connection that made the last commit.
  Result<std::unique_ptr<Connection>> AcquireSpareConnection();
  // `connection` must not be bound to a session.
  void ReleaseConnection(std::unique_ptr<Connection> connection, bool has_committed = false);

  // Closes the connections that were not needed since the previous call, or for several calls if
  // the database is busy. The next wakes reuse their memory, which costs less than page faults on
  // new memory (journal/sqlite-sandbox.md).
  void TrimConnections();
  // Closes the shared connections. Returns the size of their memory.
  size_t CloseConnections();

 private:
  using ConnectionList = absl::InlinedVector<std::unique_ptr<Connection>, 4>;

  // Returns the most used connection first. The others then serve only concurrent requests, so they
  // do not all load the working set.
  struct ConnectionQueue {
    struct Entry {
      std::unique_ptr<Connection> connection;
      uint64_t program_count;
    };

    // Returns null if it is empty.
    std::unique_ptr<Connection> PopConnection();
    // Leaves `connection` unchanged if it is full.
    void PushConnection(std::unique_ptr<Connection>& connection);
    // Moves those that were not popped since the previous call to `output`.
    void RemoveUnusedConnections(ConnectionList& output);

    // By ascending `program_count`.
    absl::InlinedVector<Entry, 2> connections;
    // The lowest size of `connections` since that call.
    size_t unused_count = 0;
  };

  struct alignas(64) WorkerSlot {
    std::mutex mutex;
    std::unique_ptr<Connection> connection;
    // Reads on this worker since the previous trim.
    size_t read_count = 0;
    bool is_hot = false;
  };

  // Returns nothing if the read should not be tried, and null if it needs a new connection.
  std::optional<std::unique_ptr<Connection>> TakeWarmConnection();
  void ReleaseWarmConnection(std::unique_ptr<Connection> connection);
  bool IsBusy() const;

  const uint32_t page_size_;
  const uint64_t max_size_bytes_;
  const SqlOptions& options_;
  UsageObserver* const observer_;
  std::vector<WorkerSlot> slots_{GetRuntime().GetWorkerCount()};
  // Lets the requests of most databases skip the slots. Written under `mutex_`.
  std::atomic<bool> uses_slots_ = false;
  // Created once, under `mutex_`, before the flag is set.
  std::unique_ptr<SqlConnectionPool> read_only_pool_;
  std::atomic<bool> has_read_only_pool_ = false;
  // Written under `mutex_`.
  PrefetchList hot_ranges_;

  alignas(64) std::mutex mutex_;
  // Only compared: the connection that `hot_ranges_` describes.
  const Connection* listed_connection_ = nullptr;
  // Stateless reads that took no connection from a slot, in this and the previous trim interval.
  uint32_t shared_read_count_ = 0;
  uint32_t previous_read_count_ = 0;
  uint32_t busy_trim_count_ = 0;
  ConnectionQueue warm_;
  ConnectionQueue spare_;
  std::unique_ptr<Connection> last_writer_;
  bool has_committed_since_trim_ = false;
};

}  // namespace wakedb
