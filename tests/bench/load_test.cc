#include <set>

#include "bench/core/arrivals.h"
#include "bench/core/endpoint.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/wake_plan.h"
#include "http/server.h"
#include "runtime/simulation/simulation.h"
#include "tests/support/assertions.h"

namespace wakedb::bench {
namespace {

// Each arrival takes a second to handle.
std::vector<TimePoint> CollectSchedule(const ArrivalOptions& options) {
  std::vector<TimePoint> schedule;
  RunSimulation(1, [&](Simulation&) {
    RunArrivals(options, [&](const Arrival& arrival) {
      EXPECT_GE(GetTime(), arrival.scheduled_time);
      SleepFor(1s);
      schedule.push_back(arrival.scheduled_time);
    });
  });
  std::ranges::sort(schedule);
  return schedule;
}

TEST(ArrivalsTest, OpenLoopHasExponentialIntervalsAtTheRequestedRate) {
  const std::vector<TimePoint> schedule = CollectSchedule({.rate = 100, .seconds = 100});
  EXPECT_NEAR(schedule.size(), 10000, 400);
  double above_mean_count = 0;
  for (size_t index = 1; index < schedule.size(); ++index) {
    above_mean_count += schedule[index] - schedule[index - 1] > 10ms;
  }
  EXPECT_NEAR(above_mean_count / schedule.size(), std::exp(-1), 0.02);
}

TEST(ArrivalsTest, ConcurrencyLimitDoesNotShiftTheSchedule) {
  EXPECT_EQ(CollectSchedule({.rate = 100, .concurrency = 1, .count = 50}),
            CollectSchedule({.rate = 100, .count = 50}));
}

TEST(ArrivalsTest, ClosedLoopKeepsItsConcurrency) {
  EXPECT_EQ(CollectSchedule({.concurrency = 3, .seconds = 9.5}).size(), 30);
}

TEST(WakePlanTest, VariantsFollowTheClassWeights) {
  const std::vector<double> weights = {30, 0, 40, 20, 10};
  const Distribution distribution = CreateVariantDistribution(weights);
  std::array<double, kWakeClassCount> counts{};
  for (uint64_t index = 0; index < 100'000; ++index) {
    ++counts[kWakeVariants[distribution.SelectIndex(HashNumber(1, index))].class_index];
  }
  for (size_t index = 0; index < kWakeClassCount; ++index) {
    EXPECT_NEAR(counts[index] / 1000, weights[index], weights[index] / 20);
  }
}

TEST(WakePlanTest, OnlyW2RepeatsAQueryOfThePreviousPeriod) {
  ASSERT_OK_AND_ASSIGN(const auto dataset, CreateDataset({.scale = 1'000'000}));
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::set<Row> previous_arguments;
    for (const Operation& operation : BuildPreviousPeriod(*dataset, seed)) {
      previous_arguments.insert(operation.queries[0].arguments);
    }
    for (const WakeVariant& variant : kWakeVariants) {
      const Operation operation = BuildWakeOperation(*dataset, variant, seed);
      EXPECT_EQ(previous_arguments.contains(operation.queries[0].arguments), !variant.kind);
    }
  }
}

TEST(EndpointTest, RetriesRefusalsButNotAnUnknownOutcome) {
  RunSimulation(1, [](Simulation&) {
    const std::vector<int> statuses = {429, 503, 200, 504};
    size_t request_count = 0;
    const auto server = StartHttpServer({.address = {"main", 80}}, [&](HttpExchange& exchange) {
      EXPECT_EQ(FindHeader(exchange.GetRequest().headers, "Authorization"), "Bearer secret");
      const HttpHeaderView header{"Retry-After", "1"};
      exchange.SendResponse(statuses.at(request_count++), {&header, 1}, "");
    });
    ASSERT_OK(server);
    ASSERT_OK_AND_ASSIGN(const Endpoint endpoint, Endpoint::CreateFromUrl("http://main", "secret"));
    const TimePoint start = GetTime();
    uint64_t retry_count = 0;
    EXPECT_OK(endpoint.SendRequest({.method = "POST", .target = "/"}, retry_count));
    EXPECT_GE(GetTime() - start, 2s);
    EXPECT_ERROR(endpoint.SendRequest({.method = "POST", .target = "/"}, retry_count),
                 ErrorCode::kOutcomeUnknown, "504");
    EXPECT_EQ(retry_count, 2);
  });
}

}  // namespace
}  // namespace wakedb::bench
