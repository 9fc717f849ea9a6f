#include "database/common/statement_statistics.h"

#include <absl/base/thread_annotations.h>

#include <list>
#include <map>
#include <mutex>
#include <random>

#include "runtime/runtime.h"
#include "sql/redaction.h"

namespace wakedb {
namespace {

constexpr size_t kShardCount = 16;
constexpr size_t kMaxTextBytes = 1000;
// Bounds the time to redact a text with long literals or comments.
constexpr size_t kMaxScannedBytes = 16 * kKiB;
// A worker records one execution of any duration per interval, with bursts of this many.
constexpr Duration kExactRecordInterval = 5ms;
constexpr int kExactRecordBurst = 1000;
// Bounds the weight of a sample.
constexpr Duration kMinSampledDuration = 1us;

int64_t GetPeriodIndex(TimePoint time) {
  return time.time_since_epoch() / StatementStatistics::kPeriod;
}

// The statements of one database, evicted as in the Space-Saving algorithm: a statement with more
// than its share of the total duration stays, however many others follow it.
class StatementTable {
 public:
  explicit StatementTable(const DatabaseId& database_id) : database_id_(database_id) {}

  const DatabaseId& GetDatabaseId() const { return database_id_; }
  size_t GetSizeBytes() const {
    // The factor covers the nodes of the shard's list and map.
    return 2 * sizeof(*this) + entries_.capacity() * sizeof(Entry) + text_bytes_;
  }

  void AdvancePeriod(int64_t period_index) {
    if (period_index <= period_index_) return;
    const bool is_next = period_index == std::exchange(period_index_, period_index) + 1;
    std::erase_if(entries_, [&](const Entry& entry) { return !is_next || !entry.is_current; });
    text_bytes_ = 0;
    for (Entry& entry : entries_) {
      entry.previous = std::exchange(entry.current, {});
      entry.rank = entry.previous.duration_ms;
      entry.is_current = false;
      text_bytes_ += entry.sql.size();
    }
  }

  void AddSample(const std::string& sql, const StatementTotals& sample) {
    auto entry = std::ranges::find(entries_, sql, &Entry::sql);
    if (entry == entries_.end()) {
      entry = entries_.size() < StatementStatistics::kMaxStatementsPerDatabase
                  ? entries_.emplace(entries_.end())
                  : std::ranges::min_element(entries_, {}, &Entry::rank);
      text_bytes_ += sql.size() - entry->sql.size();
      // An assignment could keep the capacity of a longer text.
      std::string(sql).swap(entry->sql);
      entry->current = entry->previous = {};
    }
    entry->current += sample;
    entry->rank += sample.duration_ms;
    entry->is_current = true;
  }

  StatementList ListStatements() const {
    StatementList statements;
    for (const Entry& entry : entries_)
      statements.emplace_back(entry.sql, entry.previous).second += entry.current;
    return statements;
  }

 private:
  struct Entry {
    std::string sql;
    // Its duration, plus that of the statements that it has replaced.
    double rank = 0;
    // Whether it has a sample in the current period.
    bool is_current = false;
    StatementTotals current;
    StatementTotals previous;
  };

  const DatabaseId database_id_;
  int64_t period_index_ = INT64_MIN;
  size_t text_bytes_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace

// Selects an execution with a probability in proportion to its duration. The weight is the inverse
// of that probability, so every sum is unbiased.
class alignas(64) StatementStatistics::Sampler {
 public:
  // Returns 0 if the execution is not recorded.
  double SelectWeight(const StatementProgress& progress) {
    if (progress.total_duration >= kExactDuration) return 1;
    if (progress.report_time >= next_exact_time_) {
      next_exact_time_ = kExactRecordInterval +
                         std::max(next_exact_time_,
                                  progress.report_time - kExactRecordBurst * kExactRecordInterval);
      return 1;
    }
    const Duration duration = std::max(progress.total_duration, kMinSampledDuration);
    if (Duration((generator_() >> 32) % kExactDuration.count()) >= duration) return 0;
    return ToSeconds(kExactDuration) / ToSeconds(duration);
  }

 private:
  TimePoint next_exact_time_ = TimePoint::min();
  // Knuth's MMIX generator. Unlike GenerateRandom(), it takes no values from a simulation's seed.
  // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp)
  std::linear_congruential_engine<uint64_t, 6364136223846793005, 1442695040888963407, 0> generator_;
};

class StatementStatistics::Shard {
 public:
  void AddSample(const DatabaseId& database_id, const std::string& sql, TimePoint time,
                 const StatementTotals& sample) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = tables_by_id_.try_emplace(database_id);
    if (is_new) {
      entry->second = tables_.emplace(tables_.begin(), database_id);
    } else {
      tables_.splice(tables_.begin(), tables_, entry->second);
      size_bytes_ -= entry->second->GetSizeBytes();
    }
    StatementTable& table = *entry->second;
    table.AdvancePeriod(GetPeriodIndex(time));
    table.AddSample(sql, sample);
    size_bytes_ += table.GetSizeBytes();
    while (size_bytes_ > kMaxBytes / kShardCount) {
      size_bytes_ -= tables_.back().GetSizeBytes();
      tables_by_id_.erase(tables_.back().GetDatabaseId());
      tables_.pop_back();
    }
  }

  StatementList ListStatements(const DatabaseId& database_id) {
    const std::lock_guard lock(mutex_);
    const auto entry = tables_by_id_.find(database_id);
    if (entry == tables_by_id_.end()) return {};
    StatementTable& table = *entry->second;
    size_bytes_ -= table.GetSizeBytes();
    table.AdvancePeriod(GetPeriodIndex(GetTime()));
    size_bytes_ += table.GetSizeBytes();
    return table.ListStatements();
  }

 private:
  std::mutex mutex_;
  // Most recently active first.
  std::list<StatementTable> tables_ ABSL_GUARDED_BY(mutex_);
  std::map<DatabaseId, std::list<StatementTable>::iterator> tables_by_id_ ABSL_GUARDED_BY(mutex_);
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

StatementStatistics::StatementStatistics()
    : samplers_by_worker_(GetRuntime().GetWorkerCount()), shards_(kShardCount) {}

StatementStatistics::~StatementStatistics() = default;

void StatementStatistics::RecordStatement(const DatabaseId& database_id, std::string_view sql,
                                          const StatementProgress& progress) {
  const double weight = samplers_by_worker_[GetRuntime().GetWorkerIndex()].SelectWeight(progress);
  if (weight == 0) return;
  GetShard(database_id)
      .AddSample(database_id, RedactSql(sql.substr(0, kMaxScannedBytes), kMaxTextBytes),
                 progress.report_time,
                 {.execution_count = progress.is_completed ? weight : 0,
                  .duration_ms = weight * ToMilliseconds(progress.added_duration),
                  .rows_read = weight * static_cast<double>(progress.rows_read),
                  .rows_written = weight * static_cast<double>(progress.rows_written),
                  .max_duration = progress.total_duration,
                  .is_estimate = weight > 1});
}

StatementList StatementStatistics::ListStatements(const DatabaseId& database_id) {
  return GetShard(database_id).ListStatements(database_id);
}

StatementStatistics::Shard& StatementStatistics::GetShard(const DatabaseId& database_id) {
  return shards_[database_id.low % kShardCount];
}

}  // namespace wakedb
