#include "database/balancing/read_spreader.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace wakedb {
namespace {

// A database is cold when its read rate stays below this fraction of its peak for this many
// intervals. The load of the other node is no criterion, because spreading is what lowers it.
constexpr double kColdFraction = 0.25;
constexpr int kColdIntervalCount = 10;

}  // namespace

void ReadSpreader::SetCandidates(const std::vector<std::string>& names,
                                 Duration min_execution_time) {
  const std::lock_guard lock(candidates_mutex_);
  auto previous = std::exchange(candidates_, {});
  for (const std::string& name : names)
    candidates_[name].is_hot = previous[name].execution_ticks >= min_execution_time.count();
}

bool ReadSpreader::RecordForwardedRead(const std::string& name, Duration execution_time) {
  const std::shared_lock lock(candidates_mutex_);
  const auto entry = candidates_.find(name);
  if (entry == candidates_.end()) return false;
  entry->second.execution_ticks += execution_time.count();
  return entry->second.is_hot;
}

void ReadSpreader::StartServing(const std::string& name) {
  if (!node_.options.balancing.spread_hot_reads) return;
  if (!served_.FindEntry(name)) {
    const auto database = std::make_shared<ServedDatabase>();
    database->name = name;
    database->keeps_replica = replicas_.FindReplica(name) != nullptr;
    if (served_.InsertEntry(name, database) == database)
      spdlog::info("read_spreading_started database={}", name);
  }
  replicas_.StartReplica(name, /*is_hot=*/true);
}

bool ReadSpreader::AdmitRead(const std::string& name, TimePoint arrival_time) {
  const auto database = served_.GetSize() > 0 ? served_.FindEntry(name) : nullptr;
  if (database) database->requests.RecordRequest(arrival_time, /*is_read=*/true);
  return database != nullptr;
}

void ReadSpreader::StopServingColdDatabases() {
  static auto& served_count = RegisterGauge(
      "wakedb_spread_databases", "Hot databases whose reads this node serves for another node.");
  for (const std::shared_ptr<ServedDatabase>& database : served_.ListEntries()) {
    const uint32_t read_count = database->requests.TakeCounts().read_count;
    database->peak_read_count = std::max(database->peak_read_count, read_count);
    if (read_count > kColdFraction * database->peak_read_count) {
      database->cold_interval_count = 0;
    } else if (++database->cold_interval_count == kColdIntervalCount) {
      spdlog::info("read_spreading_stopped database={}", database->name);
      served_.EraseEntry(database->name, database);
      const std::shared_ptr<Replica> replica = replicas_.FindReplica(database->name);
      if (replica && !database->keeps_replica) replica->Close();
    }
  }
  served_count.Set(served_.GetSize());
}

}  // namespace wakedb
