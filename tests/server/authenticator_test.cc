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
    EXPECT_EQ(restrict_bound(now - 5s, {1h, CommitToken()}), 30s);
    EXPECT_EQ(restrict_bound(now - 5s, {std::nullopt, CommitToken()}), 30s);
    EXPECT_EQ(restrict_bound(WallTime(), {1h}), 30s);
    EXPECT_EQ(restrict_bound(std::nullopt, {1h}), 1h);
  });
}

TEST(Authenticator, TokenIssuedAfterTheReissueDelayIsValidDespiteClockSkew) {
  RunSimulation(1, [](Simulation&) {
    const Authenticator authenticator({});
    for (int step = 0; step < 100; ++step, SleepFor(10ms)) {
      // The owner's clock is ahead of this node's, and the issuer's is behind it.
      const WallTime revocation_time = GetWallTime() + 250ms;
      const auto issue_time = GetWallTime() + authenticator.GetReissueDelay("db") - 250ms;
      ASSERT_GE(std::chrono::floor<std::chrono::seconds>(issue_time), revocation_time);
      ASSERT_LE(authenticator.GetReissueDelay("db"), 1500ms);
    }
  });
}

}  // namespace
}  // namespace wakedb
