#include <set>

#include "tests/simulation/simulator/simulator.h"

namespace wakedb {
namespace {

// Each search ends at its first hit, which takes about ten seeds.
constexpr uint64_t kLastSeed = 1000;

// Returns the elements of `expected_kinds` that start no violation of any seed.
std::set<std::string> FindUndetectedKinds(ClientDefect defect,
                                          std::set<std::string> expected_kinds) {
  for (uint64_t seed = 1; seed <= kLastSeed && !expected_kinds.empty(); seed += kDriverSeedStep) {
    for (const std::string& violation : SimulateSeed(seed, false, defect).violations)
      std::erase_if(expected_kinds, [&](const auto& kind) { return violation.starts_with(kind); });
  }
  return expected_kinds;
}

TEST(DriverSimulation, DetectsWritesAfterALostRollback) {
  EXPECT_EQ(FindUndetectedKinds(ClientDefect::kSingleRollback, {"lost write: libsql "}),
            std::set<std::string>());
}

TEST(DriverSimulation, DetectsACommitWithoutADroppedStatement) {
  EXPECT_EQ(FindUndetectedKinds(ClientDefect::kCommitsAfterBrokenConnection,
                                {"partial transaction: libsql ", "partial transaction: write "}),
            std::set<std::string>());
}

TEST(DriverSimulation, DetectsTheLossOfStreamState) {
  EXPECT_EQ(FindUndetectedKinds(ClientDefect::kIgnoresBaseUrl,
                                {"session went backwards", "lost PRAGMA", "partial transaction"}),
            std::set<std::string>());
}

TEST(DriverSimulation, SeedsProduceEveryKindOfEvent) {
  std::set<std::string> missing_events = {
      "dropped_request",   "bad_gateway",       "delayed_request",
      "abandoned_request", "lost_response",     "truncated_cursor",
      "libsql_pragma",     "serverless_pragma", "serverless_temporary_table"};
  for (const char* driver :
       {"libsql", "serverless", "libsql_client", "wakedb_client", "websocket_client"}) {
    for (const char* operation : {"read", "write", "transaction"})
      missing_events.insert(fmt::format("{}_{}", driver, operation));
  }
  for (uint64_t seed = 1; seed <= kLastSeed && !missing_events.empty(); seed += kDriverSeedStep) {
    for (const auto& [event, count] : SimulateSeed(seed).event_counts) missing_events.erase(event);
  }
  EXPECT_EQ(missing_events, std::set<std::string>());
}

}  // namespace
}  // namespace wakedb
