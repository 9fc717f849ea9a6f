#include "database/common/connection_pool.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kMaxIdleCount = 256;
// Reads on one worker between two trims.
constexpr size_t kHotReadCount = 2048;

}  // namespace

ConnectionPool& ConnectionPool::SelectPool(bool is_read_only) {
  if (!is_read_only) return *this;
  if (!has_read_only_pool_) {
    const std::lock_guard lock(mutex_);
    if (!read_only_pool_)
      read_only_pool_ = std::make_unique<ConnectionPool>(page_size_, max_size_bytes_, options_);
    has_read_only_pool_ = true;
  }
  return *read_only_pool_;
}

Result<std::unique_ptr<Connection>> ConnectionPool::AcquireConnection(bool is_writer) {
  if (!is_writer && uses_slots_) {
    WorkerSlot& slot = slots_[GetRuntime().GetWorkerIndex()];
    const std::lock_guard lock(slot.mutex);
    if (++slot.read_count == kHotReadCount) slot.is_hot = true;
    if (slot.connection) return std::move(slot.connection);
  }
  if (auto connection = TakeSharedConnection(is_writer)) return connection;
  return OpenConnection(page_size_, max_size_bytes_, options_);
}

Result<std::unique_ptr<Connection>> ConnectionPool::AcquireSpareConnection() {
  if (const std::lock_guard lock(mutex_); !connections_.empty()) return PopConnectionLocked();
  return OpenConnection(page_size_, max_size_bytes_, options_);
}

std::unique_ptr<Connection> ConnectionPool::TakeSharedConnection(bool is_writer) {
  const std::lock_guard lock(mutex_);
  if (!is_writer && ++shared_read_count_ == kHotReadCount) uses_slots_ = true;
  if (connections_.empty() || (is_writer && last_writer_)) return std::move(last_writer_);
  return PopConnectionLocked();
}

std::unique_ptr<Connection> ConnectionPool::PopConnectionLocked() {
  std::unique_ptr<Connection> connection = std::move(connections_.back());
  connections_.pop_back();
  unused_count_ = std::min(unused_count_, connections_.size());
  return connection;
}

void ConnectionPool::ReleaseConnection(std::unique_ptr<Connection> connection, bool has_committed) {
  if (!connection->IsReusable()) return;
  if (!has_committed && uses_slots_) {
    WorkerSlot& slot = slots_[GetRuntime().GetWorkerIndex()];
    const std::lock_guard lock(slot.mutex);
    if (slot.is_hot) connection.swap(slot.connection);
    if (!connection) return;
  }
  const std::lock_guard lock(mutex_);
  if (has_committed) {
    has_committed_since_trim_ = true;
    connection.swap(last_writer_);
  }
  if (connection && connections_.size() < kMaxIdleCount)
    connections_.push_back(std::move(connection));
}

void ConnectionPool::TrimConnections() {
  if (has_read_only_pool_) read_only_pool_->TrimConnections();
  std::vector<std::unique_ptr<Connection>> unused;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_committed_since_trim_, false) && last_writer_) {
    connections_.insert(connections_.begin() + unused_count_++, std::move(last_writer_));
  }
  size_t read_count = std::exchange(shared_read_count_, 0);
  for (WorkerSlot& slot : slots_) {
    const std::lock_guard slot_lock(slot.mutex);
    read_count = std::max(read_count, slot.read_count);
    slot.is_hot = std::exchange(slot.read_count, 0) >= kHotReadCount;
    if (slot.is_hot || !slot.connection) continue;
    connections_.insert(connections_.begin() + unused_count_++, std::move(slot.connection));
  }
  uses_slots_ = read_count >= kHotReadCount;
  const auto unused_end = connections_.begin() + unused_count_;
  std::move(connections_.begin(), unused_end, std::back_inserter(unused));
  connections_.erase(connections_.begin(), unused_end);
  unused_count_ = connections_.size();
}

size_t ConnectionPool::CloseConnections() {
  size_t size_bytes = has_read_only_pool_ ? read_only_pool_->CloseConnections() : 0;
  ConnectionList closed;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  closed.swap(connections_);
  if (last_writer_) closed.push_back(std::move(last_writer_));
  unused_count_ = 0;
  for (const auto& connection : closed) size_bytes += connection->GetMemoryBytes();
  return size_bytes;
}

}  // namespace wakedb
