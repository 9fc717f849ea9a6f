#include "database/connection_pool.h"

#include <algorithm>

namespace wakedb {

Result<std::unique_ptr<Connection>> ConnectionPool::AcquireConnection(bool is_writer) {
  if (const std::lock_guard lock(mutex_); last_writer_ && (is_writer || connections_.empty())) {
    return std::move(last_writer_);
  } else if (!connections_.empty()) {
    std::unique_ptr<Connection> connection = std::move(connections_.back());
    connections_.pop_back();
    unused_count_ = std::min(unused_count_, connections_.size());
    return connection;
  }
  return OpenConnection(page_size_, max_size_bytes_, options_);
}

void ConnectionPool::ReleaseConnection(std::unique_ptr<Connection> connection, bool has_committed) {
  constexpr size_t kMaxIdleCount = 256;
  const std::lock_guard lock(mutex_);
  is_trimmed_ = false;
  if (has_committed) {
    has_committed_since_trim_ = true;
    connection.swap(last_writer_);
  }
  if (connection && connections_.size() < kMaxIdleCount)
    connections_.push_back(std::move(connection));
}

void ConnectionPool::TrimConnections() {
  std::vector<std::unique_ptr<Connection>> unused;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_committed_since_trim_, false) && last_writer_) {
    connections_.insert(connections_.begin() + unused_count_++, std::move(last_writer_));
  }
  if (is_trimmed_ || connections_.empty()) return;
  if (unused_count_ == connections_.size()) {
    --unused_count_;
    connections_.back()->ReleaseMemory();
    is_trimmed_ = true;
  }
  const auto unused_end = connections_.begin() + unused_count_;
  std::move(connections_.begin(), unused_end, std::back_inserter(unused));
  connections_.erase(connections_.begin(), unused_end);
  unused_count_ = connections_.size();
}

}  // namespace wakedb
