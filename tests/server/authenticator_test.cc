#include "server/authenticator.h"

#include "runtime/simulation/simulation.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

TEST(DatabaseAccess, StalenessBoundIsAtMostTheAgeOfTheToken) {
  RunSimulation(1, [](Simulation&) {
    const auto restrict_bound = [](std::optional<WallTime> issue_time, const Freshness& freshness) {
      QueryRequest query{.freshness = freshness};
      DatabaseAccess{.token_issue_time = issue_time}.RestrictQuery(query);
      return query.freshness.max_staleness;
    };
    const WallTime now = GetWallTime();
    EXPECT_EQ(restrict_bound(now - 5s, {1h}), 5s);
    EXPECT_EQ(restrict_bound(now - 5s, {1s}), 1s);
    EXPECT_EQ(restrict_bound(now + 5s, {1h}), 0s);
    EXPECT_EQ(restrict_bound(now - 5s, {1h, CommitToken()}), 1h);
    EXPECT_EQ(restrict_bound(WallTime(), {1h}), 1h);
    EXPECT_EQ(restrict_bound(std::nullopt, {1h}), 1h);
  });
}

}  // namespace
}  // namespace wakedb
