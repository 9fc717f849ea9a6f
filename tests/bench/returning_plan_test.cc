#include "bench/scenarios/returning_plan.h"

#include <map>
#include <set>

#include "tests/support/assertions.h"

namespace wakedb::bench {
namespace {

constexpr ReturningFleetOptions kOptions{.warmup_seconds = 0, .seconds = 1500};

TEST(ReturningPlanTest, AFifthOfTheDatabasesHasMostSessionsAtTheRequestedRate) {
  const std::vector<PlannedSession> sessions = PlanReturningFleet(kOptions, 1);
  EXPECT_NEAR(sessions.size() / kOptions.seconds, kOptions.rate, 0.05 * kOptions.rate);
  EXPECT_NEAR(ComputeBusiestFifthShare(sessions, kOptions.database_count), 0.85, 0.02);
  std::map<size_t, Duration> previous_visits;
  for (const PlannedSession& session : sessions) {
    if (session.is_timer) continue;
    const auto [entry, is_first] = previous_visits.try_emplace(session.database_index);
    const Duration gap = session.start_time - std::exchange(entry->second, session.start_time);
    ASSERT_TRUE(is_first || ToSeconds(gap) >= kOptions.min_gap_seconds);
  }
}

TEST(ReturningPlanTest, HalfOfTheTimersAreAligned) {
  std::set<size_t> databases;
  std::map<Duration, size_t> counts_by_time;
  for (const PlannedSession& session : PlanReturningFleet(kOptions, 2)) {
    if (!session.is_timer) continue;
    databases.insert(session.database_index);
    ++counts_by_time[session.start_time];
  }
  EXPECT_NEAR(databases.size(), 300, 45);
  const auto largest =
      std::ranges::max_element(counts_by_time, {}, [](const auto& entry) { return entry.second; });
  EXPECT_NEAR(largest->second, 150, 35);
}

TEST(ReturningPlanTest, KeysRepeatButAtLeast15PercentAreNew) {
  std::set<std::pair<size_t, uint64_t>> keys;
  double step_count = 0;
  double write_count = 0;
  double interactive_count = 0;
  for (const PlannedSession& session : PlanReturningFleet(kOptions, 3)) {
    for (const SessionStep& step : session.steps) {
      ASSERT_EQ(keys.emplace(session.database_index, step.key).second, step.is_new_key);
      ++step_count;
      write_count += step.kind == OperationKind::kInsert;
      interactive_count += step.is_interactive;
    }
  }
  EXPECT_GE(keys.size() / step_count, 0.15);
  EXPECT_LE(keys.size() / step_count, 0.17);
  EXPECT_NEAR(interactive_count / write_count, 0.1, 0.01);
}

}  // namespace
}  // namespace wakedb::bench
