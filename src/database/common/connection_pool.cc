#include "database/common/connection_pool.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kMaxIdleCount = 256;
// Reads on one worker between two trims.
constexpr size_t kHotReadCount = 2048;
// Reads between two trims. With fewer, a read rarely arrives while another waits for the store.
constexpr size_t kBusyReadCount = 8;
// A busy database would soon open its unused connections again.
constexpr size_t kTrimsPerBusyRemoval = 4;
constexpr size_t kReadsPerRangeUpdate = 16;
// The lowest three levels of an index and of its table.
constexpr size_t kMaxLookupMissCount = 6;

// See journal/instance-reuse.md.
bool MayEnterPool(const Connection& connection) {
  return connection.IsReusable() && !connection.HasUsedIndexExtension();
}

}  // namespace

SqlConnectionPool& SqlConnectionPool::SelectPool(bool is_read_only) {
  if (!is_read_only) return *this;
  if (!has_read_only_pool_) {
    const std::lock_guard lock(mutex_);
    if (!read_only_pool_)
      read_only_pool_ =
          std::make_unique<SqlConnectionPool>(page_size_, max_size_bytes_, options_, observer_);
    has_read_only_pool_ = true;
  }
  return *read_only_pool_;
}

std::unique_ptr<Connection> SqlConnectionPool::ConnectionQueue::PopConnection() {
  if (connections.empty()) return nullptr;
  std::unique_ptr<Connection> connection = std::move(connections.back().connection);
  connections.pop_back();
  unused_count = std::min(unused_count, connections.size());
  return connection;
}

void SqlConnectionPool::ConnectionQueue::PushConnection(std::unique_ptr<Connection>& connection) {
  if (!connection || connections.size() >= kMaxIdleCount) return;
  const uint64_t program_count = connection->GetProgramCount();
  connections.insert(
      std::ranges::upper_bound(connections, program_count, {}, &Entry::program_count),
      {std::move(connection), program_count});
}

void SqlConnectionPool::ConnectionQueue::RemoveUnusedConnections(ConnectionList& output) {
  const auto unused_end = connections.begin() + unused_count;
  for (Entry& entry : std::span(connections.begin(), unused_end))
    output.push_back(std::move(entry.connection));
  connections.erase(connections.begin(), unused_end);
  unused_count = connections.size();
}

// Needs `mutex_`.
bool SqlConnectionPool::IsBusy() const {
  return std::max(shared_read_count_, previous_read_count_) >= kBusyReadCount;
}

Result<SqlConnectionPool::ReadOutcome> SqlConnectionPool::TryWarmRead(
    const Program& program, const ExecutionContext& context) {
  if (context.result_sink != nullptr) return ReadOutcome::kNotTried;
  // Bounds the waiting reads like the connections that they would otherwise hold.
  ResourceCharge charge(Resource::kSqlConnections);
  for (size_t miss_count = 0;; ++miss_count) {
    std::optional<std::unique_ptr<Connection>> connection = TakeWarmConnection();
    if (!connection) return ReadOutcome::kNotTried;
    if (!*connection) {
      ASSIGN_OR_RETURN(*connection,
                       OpenConnection(page_size_, max_size_bytes_, options_, observer_));
    }
    ExecutionContext attempt = context;
    attempt.may_stop_at_miss = true;
    RETURN_IF_ERROR((*connection)->ExecuteProgram(program, attempt));
    const std::optional<PageMiss>& miss = attempt.miss;
    // The caller must see that the transaction is open, so it repeats the program.
    if (!miss && (*connection)->IsInTransaction()) {
      context.results.clear();
      return ReadOutcome::kNotTried;
    }
    ReleaseWarmConnection(*std::move(connection));
    if (!miss) return ReadOutcome::kFinished;
    if (!miss->is_lookup || miss_count == kMaxLookupMissCount) return ReadOutcome::kMissed;
    RETURN_IF_ERROR(charge.GrowTo(1));
    context.read_context.will_read_again = true;
    const Result<PageRef> page = miss->snapshot->ReadPage(miss->page_number, context.read_context);
    context.read_context.will_read_again = false;
    RETURN_IF_ERROR(page);
  }
}

std::optional<std::unique_ptr<Connection>> SqlConnectionPool::TakeWarmConnection() {
  if (uses_slots_) {
    WorkerSlot& slot = slots_[GetRuntime().GetWorkerIndex()];
    const std::lock_guard lock(slot.mutex);
    if (++slot.read_count == kHotReadCount) slot.is_hot = true;
    if (slot.connection) return std::move(slot.connection);
  }
  const std::lock_guard lock(mutex_);
  if (++shared_read_count_ == kHotReadCount) uses_slots_ = true;
  if (!IsBusy()) return std::nullopt;
  if (auto connection = warm_.PopConnection()) return connection;
  return spare_.PopConnection();
}

void SqlConnectionPool::ReleaseWarmConnection(std::unique_ptr<Connection> connection) {
  if (connection->IsBoundToSession() || !MayEnterPool(*connection)) return;
  if (uses_slots_) {
    WorkerSlot& slot = slots_[GetRuntime().GetWorkerIndex()];
    const std::lock_guard lock(slot.mutex);
    if (slot.is_hot) connection.swap(slot.connection);
    if (!connection) return;
  }
  const std::lock_guard lock(mutex_);
  const Connection* const released = connection.get();
  warm_.PushConnection(connection);
  if (uses_slots_ || released != warm_.connections.back().connection.get()) return;
  if (std::exchange(listed_connection_, released) != released ||
      shared_read_count_ % kReadsPerRangeUpdate == 0) {
    hot_ranges_.ClearRanges();
    released->ListHotRanges(hot_ranges_);
  }
}

Result<std::unique_ptr<Connection>> SqlConnectionPool::AcquireConnection(bool is_writer) {
  if (const std::lock_guard lock(mutex_);
      last_writer_ && (is_writer || (spare_.connections.empty() && !IsBusy()))) {
    return std::move(last_writer_);
  }
  return AcquireSpareConnection();
}

Result<std::unique_ptr<Connection>> SqlConnectionPool::AcquireSpareConnection() {
  if (const std::lock_guard lock(mutex_); !spare_.connections.empty())
    return spare_.PopConnection();
  return OpenConnection(page_size_, max_size_bytes_, options_, observer_);
}

void SqlConnectionPool::ReleaseConnection(std::unique_ptr<Connection> connection,
                                          bool has_committed) {
  if (!MayEnterPool(*connection)) return;
  const std::lock_guard lock(mutex_);
  if (has_committed) {
    has_committed_since_trim_ = true;
    connection.swap(last_writer_);
  }
  spare_.PushConnection(connection);
}

void SqlConnectionPool::TrimConnections() {
  if (has_read_only_pool_) read_only_pool_->TrimConnections();
  ConnectionList unused;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_committed_since_trim_, false)) unused.push_back(std::move(last_writer_));
  size_t read_count = std::exchange(shared_read_count_, 0);
  for (WorkerSlot& slot : slots_) {
    const std::lock_guard slot_lock(slot.mutex);
    read_count = std::max(read_count, slot.read_count);
    slot.is_hot = std::exchange(slot.read_count, 0) >= kHotReadCount;
    if (!slot.is_hot && slot.connection) unused.push_back(std::move(slot.connection));
  }
  previous_read_count_ = read_count;
  uses_slots_ = read_count >= kHotReadCount;
  if (IsBusy() && ++busy_trim_count_ % kTrimsPerBusyRemoval != 0) return;
  warm_.RemoveUnusedConnections(unused);
  if (!IsBusy()) hot_ranges_.ClearRanges();
  while (!IsBusy() && !warm_.connections.empty())
    spare_.PushConnection(unused.emplace_back(warm_.PopConnection()));
  spare_.RemoveUnusedConnections(unused);
}

size_t SqlConnectionPool::CloseConnections() {
  size_t size_bytes = has_read_only_pool_ ? read_only_pool_->CloseConnections() : 0;
  ConnectionList closed;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  for (ConnectionQueue* stack : {&warm_, &spare_}) {
    while (auto connection = stack->PopConnection()) closed.push_back(std::move(connection));
  }
  if (last_writer_) closed.push_back(std::move(last_writer_));
  for (const auto& connection : closed) size_bytes += connection->GetMemoryBytes();
  return size_bytes;
}

}  // namespace wakedb
