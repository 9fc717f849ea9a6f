#include "store/profile.h"

#include <cmath>

#include "tests/store/fleet_workload.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

using enum StoreOperation;

constexpr size_t kSampleCount = 200000;

// Spreads kSampleCount requests evenly over `duration` and over the first bytes in `partitions`.
std::vector<RequestBehavior> SampleRequests(std::string_view name, StoreOperation operation,
                                            Duration duration = 1000s,
                                            std::string_view partitions = "0") {
  const auto profile = *StoreProfile::CreateFromName(name);
  std::vector<RequestBehavior> behaviors(kSampleCount);
  for (size_t i = 0; i < kSampleCount; ++i) {
    behaviors[i] = profile->SampleRequest(operation, partitions.substr(i % partitions.size()),
                                          TimePoint(duration / kSampleCount * i),
                                          i * 0x9e3779b97f4a7c15, /*identity=*/i);
  }
  return behaviors;
}

double CountFaults(const std::vector<RequestBehavior>& behaviors, StoreFault fault) {
  return std::ranges::count(behaviors, fault, &RequestBehavior::fault);
}

TEST(ProfileTest, RejectsUnknownName) {
  EXPECT_ERROR(StoreProfile::CreateFromName("fast"), ErrorCode::kInvalidArgument, "fast");
}

TEST(ProfileTest, LatencyHasTheSpecifiedQuantiles) {
  const std::tuple<std::string_view, StoreOperation, double, double> cases[] = {
      {"local", kPut, 0, 0},          {"standard", kGet, 25, 100}, {"standard", kPut, 40, 150},
      {"throttled", kList, 100, 200}, {"express", kCopy, 6, 10},   {"faulty", kDelete, 100, 275},
      {"s3", kGet, 27, 113},          {"s3-slow", kGet, 54, 105}};
  for (const auto& [name, operation, p50_ms, p99_ms] : cases) {
    LatencySamples samples;
    for (const auto& behavior : SampleRequests(name, operation))
      samples.successes.push_back(behavior.first_byte_delay);
    EXPECT_NEAR(samples.GetQuantileMs(0.5), p50_ms, p50_ms * 0.01) << name;
    EXPECT_NEAR(samples.GetQuantileMs(0.99), p99_ms, p99_ms * 0.03) << name;
    EXPECT_EQ(samples.GetQuantileMs(0.9998) > 2000, name != "local" && name != "faulty") << name;
  }
}

// Of the log-latencies of pairs of requests that are `interval` apart.
double MeasureCorrelation(std::string_view name, Duration interval, bool has_same_identity) {
  const auto profile = *StoreProfile::CreateFromName(name);
  double product_sum = 0;
  double square_sum = 0;
  for (int64_t index = 0; index < 20000; ++index) {
    const TimePoint time(index * 1237ms);
    const auto sample_log_latency = [&](int repeat) {
      const auto behavior = profile->SampleRequest(
          kGet, "0", time + repeat * interval, 2 * index + repeat, has_same_identity ? 0 : repeat);
      return std::log(ToMilliseconds(behavior.first_byte_delay % 2s) / 27);  // Without any stall.
    };
    const double first = sample_log_latency(0);
    product_sum += first * sample_log_latency(1);
    square_sum += first * first;
  }
  return product_sum / square_sum;
}

TEST(ProfileTest, OnlyRepeatedRequestsWithinOneSecondAreCorrelated) {
  EXPECT_NEAR(MeasureCorrelation("s3", 900ms, true), 0.5, 0.03);
  EXPECT_NEAR(MeasureCorrelation("s3-correlated", 900ms, true), 1, 1e-6);
  EXPECT_NEAR(MeasureCorrelation("s3", 1001ms, true), 0, 0.03);
  EXPECT_NEAR(MeasureCorrelation("s3", 10ms, false), 0, 0.03);
  EXPECT_NEAR(MeasureCorrelation("standard", 10ms, true), 0, 0.05);
}

TEST(ProfileTest, FaultyInjectsEachApplicableFaultInOnePercent) {
  using enum StoreFault;
  const auto puts = SampleRequests("faulty", kPut);
  for (const StoreFault fault : {kInternalError, kSlowDown, kConflict, kReplyLost, kLateWrite}) {
    EXPECT_NEAR(CountFaults(puts, fault) / kSampleCount, 0.01, 0.001);
  }
  const auto gets = SampleRequests("faulty", kGet);
  EXPECT_NEAR(CountFaults(gets, kTruncatedBody) / kSampleCount, 0.01, 0.001);
  EXPECT_EQ(CountFaults(gets, kLateWrite), 0);
}

TEST(ProfileTest, RateLimitAppliesToEachPartition) {
  const auto count_accepted = [](std::string_view name, StoreOperation operation) {
    return kSampleCount - CountFaults(SampleRequests(name, operation, 1s, "0123456789abcdef"),
                                      StoreFault::kSlowDown);
  };
  constexpr double kSecondsWithBurst = 1.25;
  EXPECT_NEAR(count_accepted("standard", kGet), 16 * 5500 * kSecondsWithBurst, 200);
  EXPECT_NEAR(count_accepted("throttled", kGet), 5500 * kSecondsWithBurst, 20);
  EXPECT_NEAR(count_accepted("throttled", kPut), 3500 * kSecondsWithBurst, 20);
  EXPECT_EQ(count_accepted("local", kPut), kSampleCount);
}

TEST(ProfileTest, BodiesArePaced) {
  const auto profile = *StoreProfile::CreateFromName("standard");
  EXPECT_EQ(profile->GetTransferTime(kGet, 80'000'000), 1s);
  EXPECT_EQ(profile->GetTransferTime(kPut, 80'000'000), 2s);
}

}  // namespace
}  // namespace wakedb
