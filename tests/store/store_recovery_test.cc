// Many nodes share one store of limited capacity (journal/store-recovery.md).

#include <gtest/gtest.h>

#include <ranges>

#include "tests/store/tls_fleet_workload.h"

namespace wakedb {
namespace {

class TlsPauseTest : public testing::TestWithParam<TlsFleetWorkload> {};

TEST_P(TlsPauseTest, LatencyIsNormalWithinTenSeconds) {
  TlsFleetWorkload workload = GetParam();
  workload.duration = 13s;
  const TlsFleetResult result = RunTlsFleetWorkload(workload);
  EXPECT_LE(result.GetRecoverySeconds(), 10);
  const TlsFleetSecond sum = result.SumSeconds();
  EXPECT_LT(sum.handshake_count, sum.success_count / 15);
}

INSTANTIATE_TEST_SUITE_P(
    Fleets, TlsPauseTest,
    testing::Values(TlsFleetWorkload{.local_node_count = 60, .trigger_duration = 1s},
                    TlsFleetWorkload{.local_node_count = 11, .remote_node_count = 121},
                    TlsFleetWorkload{.trigger_duration = 10s}),
    [](const auto& info) {
      return fmt::format("{}Nodes{}s", info.param.local_node_count + info.param.remote_node_count,
                         info.param.trigger_duration / 1s);
    });

TEST(TlsOverloadTest, StoreServesRequestsAndNotHandshakes) {
  const TlsFleetResult result =
      RunTlsFleetWorkload({.trigger_duration = 10s, .load_factor = 3, .duration = 0s});
  // Of 4,000.
  for (const TlsFleetSecond& second : result.trigger_seconds | std::views::drop(6))
    EXPECT_GT(second.success_count, 3200);
}

// The link carries 150 wakes/s, which need 3,900 GETs/s.
class SharedLinkTest : public testing::TestWithParam<bool> {};

TEST_P(SharedLinkTest, NodesDoNotAdoptEachOthersQueue) {
  const FleetResult result = RunFleetWorkload({.node_count = 11,
                                               .duration = 10s,
                                               .wakes_per_second = 450,
                                               .commits_per_second = 80,
                                               .link = LinkOptions{.is_fair = GetParam()},
                                               .shares_link = true,
                                               .warm_up_wakes_per_second = 50,
                                               .initial_duration = 20s,
                                               .initial_wakes_per_second = 450});
  EXPECT_GT(result.useful_gets_per_second, 0.85 * 3900);
  EXPECT_EQ(result.commits.failure_count, 0);
  EXPECT_LT(result.commits.GetQuantileMs(0.99), 500);
}

INSTANTIATE_TEST_SUITE_P(FifoAndFair, SharedLinkTest, testing::Bool());

}  // namespace
}  // namespace wakedb
