#include "tests/simulation/simulator/simulator.h"

#include <set>

namespace wakedb {
namespace {

TEST(Simulator, SeedReplaysExactly) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(SimulateSeed(seed) == SimulateSeed(seed)) << "seed " << seed;
  }
  EXPECT_NE(SimulateSeed(1).trace_hash, SimulateSeed(2).trace_hash);
}

// The seeds are those of simulation.Seeds. The rarest events occur in about one seed of 30.
TEST(Simulator, SeedsProduceEveryKindOfEvent) {
  std::set<std::string> missing_events = {"fault",
                                          "acknowledged_write",
                                          "refused_write",
                                          "unknown_write",
                                          "primary_read",
                                          "replica_read",
                                          "streamed_chunk",
                                          "sleep",
                                          "move",
                                          "fork",
                                          "restore",
                                          "export",
                                          "delete",
                                          "undelete",
                                          "purge",
                                          "revoke",
                                          "revoked_read",
                                          "restore_in_place",
                                          "restore_backup",
                                          "restore_after_loss",
                                          "relocation",
                                          "finished_purge_job",
                                          "finished_fleet_job",
                                          "cancelled_job",
                                          "checked_deletion",
                                          "resignation",
                                          "failover_offer",
                                          "committed_transaction",
                                          "conflict",
                                          "replica_transaction"};
  for (uint64_t seed = 1; seed <= 300 && !missing_events.empty(); ++seed) {
    for (const auto& [event, count] : SimulateSeed(seed).event_counts) {
      if (count > 0) missing_events.erase(event);
    }
  }
  EXPECT_EQ(missing_events, std::set<std::string>());
}

}  // namespace
}  // namespace wakedb
