#pragma once

// What each awake period of the morning peak does, as a pure function of the options and a seed.

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/core/distribution.h"
#include "bench/core/measurements.h"
#include "bench/dataset/dataset.h"
#include "bench/dataset/random.h"
#include "store/profile.h"

namespace wakedb::bench {

// Rates and counts are those of the whole fleet. Each generator process takes an equal share.
struct PeakOptions {
  size_t database_count = 400000;
  double wakes_per_minute = 25000;
  double read_rate = 1500000;
  double write_rate = 40000;
  double seconds = 600;
  double ramp_seconds = 30;
  double window_seconds = 10;
  double burst_seconds = 18;
  double database_skew = 0.5;
  size_t key_count = 64;
  // The share of read requests whose keys are outside the working set.
  double miss_share = 0.1;
  // Lookups, lists and joins, inside and outside the working set alike.
  std::vector<double> read_weights = {95, 4, 1};
  size_t reads_per_request = 1;
  double remote_read_share = 0.1;
  // Indexed by FreshnessLevel.
  std::vector<double> freshness_weights = {40, 40, 20};
  size_t max_staleness_ms = 1000;
  size_t generator_index = 0;
  size_t generator_count = 1;
  std::string database_prefix = "peak";
  // Requests any freshness but checks the planned one, to show that the check can fail.
  bool weakens_reads = false;
};

enum class FreshnessLevel : uint8_t { kLinearizable, kBounded, kToken };

struct PeriodPlan {
  uint64_t seed = 0;
  std::string database;
  size_t dataset_index = 0;
  const Dataset* dataset = nullptr;
  size_t home_region = 0;
  // Sends `remote_read_rate`.
  size_t remote_region = 0;
  size_t wake_variant_index = 0;
  // Requests per second during the burst.
  double local_read_rate = 0;
  double remote_read_rate = 0;
  double write_rate = 0;
};

// Thread-safe.
class PeakPlan {
 public:
  PeakPlan(PeakOptions options, std::vector<std::shared_ptr<const Dataset>> datasets,
           size_t region_count, uint64_t seed);

  const PeakOptions& GetOptions() const { return options_; }
  // The databases that this generator alone uses, so that it knows all their acknowledged writes.
  size_t GetOwnDatabaseCount() const;
  size_t GetDatabaseIndex(size_t own_index) const;
  std::string GetDatabaseName(size_t database_index) const;
  size_t GetHomeRegion(size_t database_index) const { return database_index % region_count_; }
  size_t GetDatasetIndex(size_t database_index) const {
    return HashNumber(0, database_index) % datasets_.size();
  }

  // Each `period_index` below GetOwnDatabaseCount() selects another database.
  PeriodPlan PlanPeriod(size_t period_index) const;

  size_t SelectReadKey(uint64_t random_bits) const { return read_keys_.SelectIndex(random_bits); }
  size_t SelectWriteKey(uint64_t random_bits) const { return write_keys_.SelectIndex(random_bits); }
  FreshnessLevel SelectFreshness(uint64_t random_bits) const {
    return static_cast<FreshnessLevel>(freshness_levels_.SelectIndex(random_bits));
  }

  // The keys of lookups, then those of lists, then those of joins.
  size_t GetWorkingSetSize() const { return read_kinds_.size(); }
  // Whether the key was not in the working set of the previous awake period. Key 0 always was.
  bool IsNewKey(size_t key_index) const;

  // Returns the reads of one request.
  std::vector<Query> BuildReads(const PeriodPlan& period, size_t key_index) const;
  // The same with uniformly random keys of the whole database.
  std::vector<Query> BuildColdReads(const PeriodPlan& period, uint64_t random_bits) const;
  // A `key_index` of GetWorkingSetSize() or more is outside the working set.
  Operation BuildWrite(const PeriodPlan& period, size_t key_index, uint64_t write_index) const;
  // Returns a random key of the previous awake period.
  size_t SelectPreviousKey(uint64_t random_bits) const;
  // Returns the awake period that the sources have before they are forked.
  std::vector<Operation> BuildSourcePeriod(const Dataset& dataset) const;

  // Returns the distribution of the wakes' MinimalRounds, in nanoseconds.
  Histogram SampleWakeRoofline(StoreProfile& profile) const;

 private:
  size_t GetWriteKeyCount() const { return (options_.key_count + 3) / 4; }
  uint64_t GetKey(uint64_t period_seed, size_t key_index) const;

  PeakOptions options_;
  std::vector<std::shared_ptr<const Dataset>> datasets_;
  size_t region_count_;
  uint64_t seed_;
  Permutation database_order_;
  Distribution wake_variants_;
  // By key index.
  std::vector<OperationKind> read_kinds_;
  Distribution read_keys_;
  Distribution write_keys_;
  Distribution freshness_levels_;
  // The Zipfian weights of the databases that are in their burst at one time. Their mean is 1.
  std::vector<double> load_weights_;
};

}  // namespace wakedb::bench
