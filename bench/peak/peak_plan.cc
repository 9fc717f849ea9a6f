#include "bench/peak/peak_plan.h"

#include <cmath>
#include <numeric>

#include "bench/core/workload.h"
#include "bench/scenarios/wake_plan.h"

namespace wakedb::bench {
namespace {

// A database with readers in another region gets this share of its reads from there.
constexpr double kRemoteShareOfDatabase = 0.5;

// The other keys were in the working set of the previous awake period too.
bool IsNewKey(size_t key_index) { return key_index % 5 == 4; }

}  // namespace

PeakPlan::PeakPlan(PeakOptions options, const Dataset& dataset, size_t region_count, uint64_t seed)
    : options_(std::move(options)),
      dataset_(dataset),
      region_count_(region_count),
      seed_(HashNumber(seed, options_.generator_index)),
      database_order_(seed_, static_cast<int64_t>(GetOwnDatabaseCount())),
      wake_variants_(CreateVariantDistribution({30, 30, 20, 10, 10})),
      read_keys_(Distribution::CreateZipfian(options_.key_count, kDefaultSkew)),
      write_keys_(Distribution::CreateZipfian(GetWriteKeyCount(), kDefaultSkew)),
      freshness_levels_(options_.freshness_weights),
      load_weights_(std::ceil(options_.wakes_per_minute / 60 * options_.burst_seconds)) {
  for (size_t rank = 0; rank < load_weights_.size(); ++rank)
    load_weights_[rank] = std::pow(rank + 1, -options_.database_skew);
  const double mean =
      std::reduce(load_weights_.begin(), load_weights_.end()) / load_weights_.size();
  for (double& weight : load_weights_) weight /= mean;
}

size_t PeakPlan::GetOwnDatabaseCount() const {
  return (options_.database_count - options_.generator_index - 1) / options_.generator_count + 1;
}

size_t PeakPlan::GetDatabaseIndex(size_t own_index) const {
  return own_index * options_.generator_count + options_.generator_index;
}

std::string PeakPlan::GetDatabaseName(size_t database_index) const {
  return fmt::format("{}-{}", options_.database_prefix, database_index);
}

PeriodPlan PeakPlan::PlanPeriod(size_t period_index) const {
  const uint64_t seed = HashNumber(~seed_, period_index);
  const size_t database_index =
      GetDatabaseIndex(database_order_.MapForward(static_cast<int64_t>(period_index)));
  const double load_share = load_weights_[HashNumber(~seed, 0) % load_weights_.size()] /
                            (options_.wakes_per_minute / 60 * options_.burst_seconds);
  PeriodPlan period{.seed = seed,
                    .database = GetDatabaseName(database_index),
                    .home_region = GetHomeRegion(database_index),
                    .wake_variant_index = wake_variants_.SelectIndex(HashNumber(~seed, 1)),
                    .local_read_rate = options_.read_rate * load_share / options_.reads_per_request,
                    .write_rate = options_.write_rate * load_share};
  const double uniform = std::ldexp(HashNumber(~seed, 2), -64);
  if (region_count_ > 1 && uniform < options_.remote_read_share / kRemoteShareOfDatabase) {
    period.remote_region =
        (period.home_region + 1 + HashNumber(~seed, 3) % (region_count_ - 1)) % region_count_;
    period.remote_read_rate = period.local_read_rate * kRemoteShareOfDatabase;
    period.local_read_rate -= period.remote_read_rate;
  }
  return period;
}

uint64_t PeakPlan::GetKey(uint64_t period_seed, size_t key_index) const {
  const bool is_new = IsNewKey(key_index) || key_index >= options_.key_count;
  return HashNumber(is_new ? period_seed + 1 : 0, key_index);
}

std::vector<Query> PeakPlan::BuildReads(uint64_t period_seed, size_t key_index) const {
  std::vector<Query> queries;
  for (size_t offset = 0; offset < options_.reads_per_request; ++offset) {
    const size_t index = (key_index + offset) % options_.key_count;
    const OperationKind kind =
        index % 3 == 1 ? OperationKind::kIndexLookup : OperationKind::kPrimaryKeyLookup;
    queries.push_back(
        std::move(dataset_.BuildOperation(kind, GetKey(period_seed, index)).queries[0]));
  }
  return queries;
}

Operation PeakPlan::BuildWrite(uint64_t period_seed, size_t key_index, uint64_t write_index) const {
  return dataset_.BuildOperation(OperationKind::kInsert, GetKey(period_seed, key_index),
                                 period_seed + write_index);
}

size_t PeakPlan::SelectPreviousKey(uint64_t random_bits) const {
  const size_t key_index = random_bits % options_.key_count;
  return IsNewKey(key_index) ? key_index - 1 : key_index;
}

std::vector<Operation> PeakPlan::BuildSourcePeriod() const {
  std::vector<Operation> operations;
  for (size_t key_index = 0; key_index < options_.key_count; ++key_index) {
    operations.push_back({BuildReads(seed_, key_index)});
    if (key_index >= GetWriteKeyCount()) continue;
    operations.push_back(BuildWrite(seed_, key_index, 0));
    operations.push_back({{*operations.back().read_back}});
  }
  return operations;
}

}  // namespace wakedb::bench
