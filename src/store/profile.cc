#include "store/profile.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/checksum.h"
#include "store/partitioned_keys.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

struct LognormalLatency {
  double p50_ms = 0;
  double p99_ms = 0;
};

struct FaultRates {
  // Of each of 500 and 503.
  double server_error = 0;
  // Of each other fault that applies to the operation.
  double other_fault = 0;
  double stall = 0;
};

}  // namespace

struct StoreProfile::Parameters {
  std::string_view name;
  LognormalLatency get_latency;
  LognormalLatency write_latency;
  LognormalLatency list_latency;
  FaultRates fault_rates;
  // 0 means no rate limit.
  size_t partition_count = 0;
  double get_bytes_per_second = 80e6;
  // Of the log-latencies of requests with one identity within kCorrelationWindow.
  double correlation = 0;
  std::optional<ConnectionBehavior> connections;
};

namespace {

constexpr FaultRates kRareFaults = {.server_error = 0.0005, .stall = 0.0005};
constexpr FaultRates kFrequentFaults = {.server_error = 0.01, .other_fault = 0.01};
constexpr StoreProfile::Parameters kProfiles[] = {
    {"local"},
    {"s3", {27, 113}, {40, 150}, {100, 200}, kRareFaults, 16, 50e6, 0.5, ConnectionBehavior{}},
    {"s3-correlated",
     {27, 113},
     {40, 150},
     {100, 200},
     kRareFaults,
     16,
     50e6,
     1,
     ConnectionBehavior{}},
    {"s3-slow", {54, 105}, {40, 150}, {100, 200}, kRareFaults, 16, 50e6, 0.5, ConnectionBehavior{}},
    {"s3-resumption",
     {27, 113},
     {40, 150},
     {100, 200},
     kRareFaults,
     16,
     50e6,
     0.5,
     ConnectionBehavior{.allows_resumption = true}},
    {"s3-express", {4, 8}, {6, 10}, {50, 100}, kRareFaults, 0, 80e6, 0.5, ConnectionBehavior{}},
    {"standard", {25, 100}, {40, 150}, {100, 200}, kRareFaults, 16},
    {"throttled", {25, 100}, {40, 150}, {100, 200}, kRareFaults, 1},
    {"express", {4, 8}, {6, 10}, {50, 100}, kRareFaults, 0},
    {"faulty", {60, 120}, {100, 275}, {100, 200}, kFrequentFaults, 16},
};

constexpr Duration kReadInterval = Duration(1s) / 5500;
constexpr Duration kWriteInterval = Duration(1s) / 3500;
// An idle partition accepts this much of its rate at once.
constexpr Duration kBurstDuration = 250ms;
constexpr Duration kStallDuration = 2s;
constexpr Duration kMaxLateWriteDelay = 5s;
constexpr Duration kCorrelationWindow = 1s;
constexpr double kPutBytesPerSecond = 40e6;

// Returns a value in (0, 1]. Values with different `variable` names are independent.
double SampleUniform(std::string_view variable, uint64_t seed) {
  return static_cast<double>((ComputeChecksum(variable, seed) >> 11) + 1) * 0x1p-53;
}

// Box-Muller, because std::normal_distribution differs between libraries and seeds must replay.
double SampleNormal(uint64_t seed) {
  return std::sqrt(-2 * std::log(SampleUniform("radius", seed))) *
         std::cos(2 * std::numbers::pi * SampleUniform("angle", seed));
}

Duration ComputeLatency(LognormalLatency latency, double normal) {
  if (latency.p50_ms == 0) return {};
  constexpr double kStandardNormalP99 = 2.3263478740;
  return ScaleDuration(
      1ms, latency.p50_ms * std::pow(latency.p99_ms / latency.p50_ms, normal / kStandardNormalP99));
}

StoreFault SampleFault(const FaultRates& rates, StoreOperation operation, uint64_t seed) {
  const double write_fault_rate = IsWrite(operation) ? rates.other_fault : 0;
  const std::pair<StoreFault, double> probabilities[] = {
      {StoreFault::kInternalError, rates.server_error},
      {StoreFault::kSlowDown, rates.server_error},
      {StoreFault::kConflict, operation == StoreOperation::kPut ? rates.other_fault : 0},
      {StoreFault::kReplyLost, write_fault_rate},
      {StoreFault::kLateWrite, write_fault_rate},
      {StoreFault::kTruncatedBody, IsWrite(operation) ? 0 : rates.other_fault},
  };
  double sample = SampleUniform("fault", seed);
  for (const auto& [fault, probability] : probabilities) {
    sample -= probability;
    if (sample <= 0) return fault;
  }
  return StoreFault::kNone;
}

}  // namespace

uint64_t ComputeRequestIdentity(std::string_view sender, StoreOperation operation,
                                std::string_view key, std::string_view range) {
  uint64_t identity = std::to_underlying(operation);
  for (const std::string_view part : {sender, key, range})
    identity = ComputeChecksum(part, identity);
  return identity;
}

std::string StoreProfile::FormatNames() {
  std::string names;
  for (const Parameters& profile : kProfiles)
    names.append(names.empty() ? "" : ", ").append(profile.name);
  return names;
}

Result<std::shared_ptr<StoreProfile>> StoreProfile::CreateFromName(std::string_view name) {
  const auto* parameters = std::ranges::find(kProfiles, name, &Parameters::name);
  if (parameters == std::end(kProfiles)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "unknown store profile \"{}\": expected one of {}", name, FormatNames());
  }
  return std::make_shared<StoreProfile>(*parameters);
}

RequestBehavior StoreProfile::SampleRequest(StoreOperation operation, std::string_view key,
                                            TimePoint now, uint64_t seed,
                                            std::optional<uint64_t> identity) {
  const LognormalLatency latency = IsWrite(operation)                  ? parameters_.write_latency
                                   : operation == StoreOperation::kGet ? parameters_.get_latency
                                                                       : parameters_.list_latency;
  double normal = latency.p50_ms == 0 ? 0 : SampleNormal(seed);
  if (const double correlation = parameters_.correlation; identity && correlation > 0) {
    normal = std::sqrt(1 - correlation) * normal +
             std::sqrt(correlation) * SampleNormal(~FindSharedSeed(*identity, now, seed));
  }
  RequestBehavior behavior{.first_byte_delay = ComputeLatency(latency, normal)};
  if (!ConsumeRateLimit(operation, key, now)) {
    behavior.fault = StoreFault::kSlowDown;
    return behavior;
  }
  if (SampleUniform("stall", seed) <= parameters_.fault_rates.stall) {
    behavior.first_byte_delay += kStallDuration;
  }
  behavior.fault = SampleFault(parameters_.fault_rates, operation, seed);
  if (behavior.fault == StoreFault::kLateWrite) {
    behavior.late_write_delay =
        ScaleDuration(kMaxLateWriteDelay, SampleUniform("late write", seed));
  }
  return behavior;
}

Duration StoreProfile::GetTransferTime(StoreOperation operation, uint64_t size_bytes) const {
  if (parameters_.get_latency.p50_ms == 0) return {};
  if (operation == StoreOperation::kGet)
    return ScaleDuration(1s, size_bytes / parameters_.get_bytes_per_second);
  if (operation == StoreOperation::kPut) return ScaleDuration(1s, size_bytes / kPutBytesPerSecond);
  return {};
}

const std::optional<ConnectionBehavior>& StoreProfile::GetConnectionBehavior() const {
  return parameters_.connections;
}

uint64_t StoreProfile::FindSharedSeed(uint64_t identity, TimePoint now, uint64_t seed) {
  RecentRequests& shard = recent_requests_[identity % recent_requests_.size()];
  const std::lock_guard lock(shard.mutex);
  if (now >= shard.rotation_time) {
    shard.previous = std::exchange(shard.current, {});
    shard.rotation_time = now + kCorrelationWindow;
  }
  for (const auto* generation : {&shard.current, &shard.previous}) {
    const auto entry = generation->find(identity);
    if (entry != generation->end() && now < entry->second.expiry_time) return entry->second.seed;
  }
  shard.current[identity] = {now + kCorrelationWindow, seed};
  return seed;
}

bool StoreProfile::ConsumeRateLimit(StoreOperation operation, std::string_view key, TimePoint now) {
  if (parameters_.partition_count == 0) return true;
  const bool is_write = IsWrite(operation);
  auto& refill_time = refill_times_[GetPartitionIndex(key) % parameters_.partition_count][is_write];
  TimePoint current = refill_time.load();
  while (current <= now + kBurstDuration) {
    const TimePoint next = std::max(current, now) + (is_write ? kWriteInterval : kReadInterval);
    if (refill_time.compare_exchange_weak(current, next)) return true;
  }
  return false;
}

}  // namespace wakedb
