#include "server/authenticator.h"

#include <gtest/gtest.h>

#include "runtime/simulation/simulation.h"

namespace wakedb {
namespace {

TEST(Authenticator, TokenIssuedAfterTheReissueDelayIsValidDespiteClockSkew) {
  RunSimulation(1, [](Simulation&) {
    const Authenticator authenticator({});
    for (int step = 0; step < 100; ++step, SleepFor(10ms)) {
      // The owner's clock is ahead of this node's, and the issuer's is behind it.
      const WallTime revocation_time = GetWallTime() + 250ms;
      const auto issue_time = GetWallTime() + authenticator.GetReissueDelay() - 250ms;
      ASSERT_GE(std::chrono::floor<std::chrono::seconds>(issue_time), revocation_time);
      ASSERT_LE(authenticator.GetReissueDelay(), 1500ms);
    }
  });
}

}  // namespace
}  // namespace wakedb
