#include "tests/simulation/simulator/simulator.h"

namespace wakedb {
namespace {

TEST(Simulator, SeedReplaysExactly) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(SimulateSeed(seed) == SimulateSeed(seed)) << "seed " << seed;
  }
  EXPECT_NE(SimulateSeed(1).trace_hash, SimulateSeed(2).trace_hash);
}

TEST(Simulator, SeedsProduceEveryKindOfEvent) {
  EventCounts total_counts;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    for (const auto& [event, count] : SimulateSeed(seed).event_counts) total_counts[event] += count;
  }
  for (const char* event :
       {"fault", "acknowledged_write", "refused_write", "unknown_write", "primary_read",
        "replica_read", "streamed_chunk", "sleep", "move", "fork", "restore", "export", "delete",
        "undelete", "revoke", "revoked_read", "restore_in_place", "relocation"}) {
    EXPECT_GT(total_counts[event], 0) << event;
  }
}

}  // namespace
}  // namespace wakedb
