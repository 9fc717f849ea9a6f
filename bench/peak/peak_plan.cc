#include "bench/peak/peak_plan.h"

#include <cmath>
#include <numeric>

#include "bench/core/workload.h"
#include "bench/scenarios/wake_plan.h"

namespace wakedb::bench {
namespace {

// A database with readers in another region gets this share of its reads from there.
constexpr double kRemoteShareOfDatabase = 0.5;

// Returns the working set's number of lookups, lists and joins.
std::array<size_t, 3> CountKeysByKind(const PeakOptions& options) {
  return {options.key_count, (options.key_count + 15) / 16, (options.key_count + 31) / 32};
}

std::vector<OperationKind> ListReadKinds(const PeakOptions& options) {
  using enum OperationKind;
  const auto [lookup_count, list_count, join_count] = CountKeysByKind(options);
  std::vector<OperationKind> kinds(lookup_count, kPrimaryKeyLookup);
  for (size_t index = 1; index < lookup_count; index += 3) kinds[index] = kIndexLookup;
  kinds.insert(kinds.end(), list_count, kList);
  kinds.insert(kinds.end(), join_count, kJoin);
  return kinds;
}

void AppendZipfianWeights(std::vector<double>& weights, size_t count, double exponent, double sum) {
  for (size_t rank = 1; rank <= count; ++rank) weights.push_back(std::pow(rank, -exponent));
  const std::span appended = std::span(weights).last(count);
  const double factor = sum / std::reduce(appended.begin(), appended.end());
  for (double& weight : appended) weight *= factor;
}

Distribution CreateReadKeyDistribution(const PeakOptions& options) {
  std::vector<double> weights;
  for (size_t kind = 0; const size_t key_count : CountKeysByKind(options))
    AppendZipfianWeights(weights, key_count, kDefaultSkew, options.read_weights[kind++]);
  return Distribution(std::move(weights));
}

}  // namespace

PeakPlan::PeakPlan(PeakOptions options, std::vector<std::shared_ptr<const Dataset>> datasets,
                   size_t region_count, uint64_t seed)
    : options_(std::move(options)),
      datasets_(std::move(datasets)),
      region_count_(region_count),
      seed_(HashNumber(seed, options_.generator_index)),
      database_order_(seed_, static_cast<int64_t>(GetOwnDatabaseCount())),
      wake_variants_(CreateVariantDistribution({30, 30, 20, 10, 10})),
      read_kinds_(ListReadKinds(options_)),
      read_keys_(CreateReadKeyDistribution(options_)),
      write_keys_(Distribution::CreateZipfian(GetWriteKeyCount(), kDefaultSkew)),
      freshness_levels_(options_.freshness_weights) {
  const size_t busy_count = std::ceil(options_.wakes_per_minute / 60 * options_.burst_seconds);
  AppendZipfianWeights(load_weights_, busy_count, options_.database_skew, busy_count);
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
                    .dataset_index = GetDatasetIndex(database_index),
                    .dataset = datasets_[GetDatasetIndex(database_index)].get(),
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

bool PeakPlan::IsNewKey(size_t key_index) const {
  return key_index < options_.key_count ? key_index % 5 == 4 : key_index >= GetWorkingSetSize();
}

uint64_t PeakPlan::GetKey(uint64_t period_seed, size_t key_index) const {
  return HashNumber(IsNewKey(key_index) ? period_seed + 1 : 0, key_index);
}

std::vector<Query> PeakPlan::BuildReads(const PeriodPlan& period, size_t key_index) const {
  std::vector<Query> queries;
  for (size_t offset = 0; offset < options_.reads_per_request; ++offset) {
    const size_t index =
        offset == 0 ? key_index : SelectReadKey(HashNumber(period.seed + key_index, offset));
    queries.push_back(std::move(
        period.dataset->BuildOperation(read_kinds_[index], GetKey(period.seed, index)).queries[0]));
  }
  return queries;
}

std::vector<Query> PeakPlan::BuildColdReads(const PeriodPlan& period, uint64_t random_bits) const {
  std::vector<Query> queries;
  for (size_t offset = 0; offset < options_.reads_per_request; ++offset) {
    const OperationKind kind = read_kinds_[SelectReadKey(HashNumber(~random_bits, offset))];
    queries.push_back(std::move(
        period.dataset->BuildOperation(kind, HashNumber(random_bits, offset)).queries[0]));
  }
  return queries;
}

Operation PeakPlan::BuildWrite(const PeriodPlan& period, size_t key_index,
                               uint64_t write_index) const {
  return period.dataset->BuildOperation(OperationKind::kInsert, GetKey(period.seed, key_index),
                                        period.seed + write_index);
}

size_t PeakPlan::SelectPreviousKey(uint64_t random_bits) const {
  const size_t key_index = random_bits % options_.key_count;
  return IsNewKey(key_index) ? key_index - 1 : key_index;
}

std::vector<Operation> PeakPlan::BuildSourcePeriod(const Dataset& dataset) const {
  const PeriodPlan period{.seed = seed_, .dataset = &dataset};
  std::vector<Operation> operations;
  for (size_t key_index = 0; key_index < GetWorkingSetSize(); ++key_index) {
    operations.push_back({BuildReads(period, key_index)});
    if (key_index >= GetWriteKeyCount()) continue;
    operations.push_back(BuildWrite(period, key_index, 0));
    operations.push_back({{*operations.back().read_back}});
  }
  return operations;
}

Histogram PeakPlan::SampleWakeRoofline(StoreProfile& profile) const {
  constexpr int64_t kSampleCount = 50'000;
  Histogram latencies;
  for (int64_t index = 0; index < kSampleCount; ++index) {
    const MinimalRounds rounds = MinimalRounds::CountForVariant(
        *datasets_[index % datasets_.size()],
        kWakeVariants[wake_variants_.SelectIndex(HashNumber(0, index))]);
    latencies.RecordValue(rounds.SampleLatency(profile, index).count());
  }
  return latencies;
}

}  // namespace wakedb::bench
