// Faults on one node's path to its bucket or to its peers, while it still writes heartbeats.

#include <ranges>
#include <set>

#include "cluster/faulty_links.h"
#include "tests/database/faulty_path.h"
#include "tests/database/fleet_load.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 18;
constexpr Duration kRecoveryTarget = 10s;

bool IsDataWrite(bool is_write, std::string_view key) {
  return is_write && !key.starts_with("nodes/");
}

const std::map<std::string, PathFault> kFaults = {
    {"RefusedWrites", RefuseIf(IsDataWrite)},
    {"RefusedLogWrites", RefuseIf([](bool is_write, std::string_view key) {
       return is_write && key.contains("/log/");
     })},
    {"DeniedLogPrefixes",
     RefuseIf([](bool is_write,
                 std::string_view key) { return is_write && key.substr(1).starts_with("/log/"); },
              ErrorCode::kPermissionDenied)},
    {"RefusedPartition",
     RefuseIf([](bool, std::string_view key) { return key.starts_with("7/"); })},
    {"RefusedReads", RefuseIf([](bool is_write, std::string_view) { return !is_write; })},
    {"MostWritesRefused", RefuseIf([](bool is_write, std::string_view key) {
       return IsDataWrite(is_write, key) && GenerateRandom() % 20 != 0;
     })},
    {"FourFifthsOfWritesRefused", RefuseIf([](bool is_write, std::string_view key) {
       return IsDataWrite(is_write, key) && GenerateRandom() % 5 != 0;
     })},
    {"DeniedRequests", RefuseIf([](auto...) { return true; }, ErrorCode::kPermissionDenied)},
    {"DroppedWrites",
     [](bool is_write, std::string_view key, size_t, TimePoint deadline) -> Status {
       if (!IsDataWrite(is_write, key)) return {};
       SleepUntil(deadline);
       return MakeError(ErrorCode::kOutcomeUnknown, "{} got no response", key);
     }},
    {"OneSecondDelay", DelayBy(1s)},
    {"ThreeSecondDelay", DelayBy(3s)},
};

std::vector<std::string> ListFaultNames() {
  const auto names = std::views::keys(kFaults);
  return {names.begin(), names.end()};
}

class Resignation : public testing::TestWithParam<std::string> {
 protected:
  void RunWithLoad(size_t node_count, const std::function<void(TestCluster&, FleetLoad&)>& test) {
    TestClusterOptions options{.nodes_per_region = node_count};
    options.database.slow_query_threshold = 0s;
    options.wrap_store = [&](const std::string& node_id, std::shared_ptr<ObjectStore> store) {
      return std::make_shared<FaultyPath>(std::move(store), faults_[node_id]);
    };
    RunWithCluster(options, [&](TestCluster& cluster) {
      FleetLoad load(cluster, "us", kDatabaseCount);
      SleepFor(2s);
      ASSERT_GT(std::ranges::count(load.ListOwnerIds(), "us-0"), 0);
      test(cluster, load);
      for (auto& [node_id, fault] : faults_) fault = nullptr;
    });
  }

  // Returns the nodes that were not ready at some time.
  static std::set<std::string> WatchReadiness(TestCluster& cluster, FleetLoad& load,
                                              Duration duration) {
    std::set<std::string> node_ids;
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; SleepFor(100ms)) {
      for (const std::string& node_id : cluster.ListNodeIds()) {
        if (!load.IsReady(node_id)) node_ids.insert(node_id);
      }
    }
    return node_ids;
  }

  // Waits for the recovery, and then checks that nothing else happens while the fault lasts.
  static void ExpectReplacement(TestCluster& cluster, FleetLoad& load,
                                const std::set<std::string>& node_ids) {
    const TimePoint start_time = GetTime();
    const auto is_replaced = [&](const std::string& id) { return node_ids.contains(id); };
    while (GetTime() < start_time + kRecoveryTarget &&
           std::ranges::any_of(load.ListOwnerIds(), is_replaced))
      SleepFor(100ms);
    RecordProperty("recovery_ms", (GetTime() - start_time) / 1ms);
    SleepUntil(start_time + kRecoveryTarget);
    for (const std::string& node_id : node_ids) {
      EXPECT_FALSE(load.IsReady(node_id));
      EXPECT_EQ(std::ranges::count(load.ListOwnerIds(), node_id), 0);
    }
    const size_t change_count = load.GetOwnerChangeCount();
    EXPECT_EQ(WatchReadiness(cluster, load, 30s), node_ids);
    for (const std::string& node_id : node_ids) EXPECT_FALSE(load.IsReady(node_id));
    EXPECT_EQ(load.GetOwnerChangeCount(), change_count);
    // A request that the faulty node has received can still wait for its timeout.
    EXPECT_LT(load.GetLastDisruptionTime(), start_time + 2 * kRecoveryTarget);
  }

  std::map<std::string, PathFault> faults_;
};

TEST_P(Resignation, OneFaultyNodeIsReplacedAndReturns) {
  RunWithLoad(3, [&](TestCluster& cluster, FleetLoad& load) {
    faults_["us-0"] = kFaults.at(GetParam());
    ExpectReplacement(cluster, load, {"us-0"});
    faults_["us-0"] = nullptr;
    SleepFor(15s);
    EXPECT_TRUE(load.IsReady("us-0"));
    const size_t failure_count = load.GetFailureCount();
    load.SleepDatabases("us-0");
    SleepFor(5s);
    EXPECT_GT(std::ranges::count(load.ListOwnerIds(), "us-0"), 0);
    EXPECT_EQ(load.GetFailureCount(), failure_count);
  });
}

TEST_P(Resignation, SharedFaultCausesNoTakeover) {
  RunWithLoad(3, [&](TestCluster& cluster, FleetLoad& load) {
    for (auto& [node_id, fault] : faults_) fault = kFaults.at(GetParam());
    EXPECT_EQ(WatchReadiness(cluster, load, 40s), std::set<std::string>());
    for (auto& [node_id, fault] : faults_) fault = nullptr;
    EXPECT_EQ(WatchReadiness(cluster, load, 15s), std::set<std::string>());
    EXPECT_EQ(load.GetOwnerChangeCount(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(Faults, Resignation, testing::ValuesIn(ListFaultNames()),
                         [](const auto& info) { return info.param; });

TEST_F(Resignation, HalfOfARegionCanResignButNoMore) {
  RunWithLoad(4, [&](TestCluster& cluster, FleetLoad& load) {
    faults_["us-0"] = faults_["us-1"] = kFaults.at("RefusedWrites");
    ExpectReplacement(cluster, load, {"us-0", "us-1"});
    faults_["us-2"] = kFaults.at("RefusedWrites");
    EXPECT_EQ(WatchReadiness(cluster, load, 30s), (std::set<std::string>{"us-0", "us-1"}));
  });
}

TEST_F(Resignation, LastNodeServesDespiteItsFault) {
  RunWithLoad(2, [&](TestCluster& cluster, FleetLoad& load) {
    faults_["us-0"] = DelayBy(600ms);
    ExpectReplacement(cluster, load, {"us-0"});
    cluster.KillNode("us-1");
    SleepFor(30s);
    EXPECT_EQ(std::ranges::count(load.ListOwnerIds(), "us-0"), kDatabaseCount);
  });
}

TEST_F(Resignation, FlappingNodeStaysOut) {
  RunWithLoad(3, [&](TestCluster&, FleetLoad& load) {
    size_t settled_change_count = 0;
    for (int cycle = 0; cycle < 8; ++cycle) {
      if (cycle == 4) settled_change_count = load.GetOwnerChangeCount();
      faults_["us-0"] = kFaults.at("RefusedWrites");
      SleepFor(8s);
      faults_["us-0"] = nullptr;
      SleepFor(23s);
      load.SleepDatabases("us-1");
      SleepFor(2s);
      EXPECT_EQ(load.IsReady("us-0"), cycle < 3) << cycle;
    }
    EXPECT_EQ(load.GetOwnerChangeCount(), settled_change_count);
  });
}

TEST_F(Resignation, ShortFaultCausesNoTakeover) {
  RunWithLoad(3, [&](TestCluster& cluster, FleetLoad& load) {
    faults_["us-0"] = kFaults.at("RefusedWrites");
    SleepFor(2s);
    faults_["us-0"] = nullptr;
    EXPECT_EQ(WatchReadiness(cluster, load, 15s), std::set<std::string>());
    EXPECT_EQ(load.GetFailureCount(), 0);
  });
}

TEST_F(Resignation, NodeThatLacksCpuTimeDoesNotBlameItsPaths) {
  for (const Duration pause : {300ms, 450ms, 600ms}) {
    RunWithLoad(3, [&](TestCluster& cluster, FleetLoad& load) {
      // Each store request then spans two pauses.
      for (auto& [node_id, fault] : faults_) fault = DelayBy(15ms);
      for (const TimePoint end_time = GetTime() + 1min; GetTime() < end_time; SleepFor(10ms)) {
        ASSERT_TRUE(load.IsReady("us-0")) << pause / 1ms << " ms";
        cluster.GetProcess("us-0").SetPaused(true);
        SleepFor(pause);
        cluster.GetProcess("us-0").SetPaused(false);
      }
      EXPECT_EQ(load.GetOwnerChangeCount(), 0);
    });
  }
}

TEST_F(Resignation, NodeThatSomePeersCannotReachIsReplaced) {
  for (const size_t blocked_count : {2, 4}) {
    RunWithLoad(5, [&](TestCluster& cluster, FleetLoad& load) {
      for (size_t index = 1; index <= blocked_count; ++index)
        cluster.GetSimulation().SetLinkBlocked("us-0", fmt::format("us-{}", index), true);
      ExpectReplacement(cluster, load, {"us-0"});
    });
  }
}

TEST_F(Resignation, OneEndOfABrokenLinkIsReplaced) {
  RunWithLoad(3, [&](TestCluster& cluster, FleetLoad& load) {
    cluster.GetSimulation().SetLinkBlocked("us-0", "us-1", true);
    ExpectReplacement(cluster, load, {"us-1"});
    cluster.GetSimulation().SetLinkBlocked("us-0", "us-1", false);
    SleepFor(15s);
    EXPECT_TRUE(load.IsReady("us-1"));
  });
}

TEST(FaultyLinks, SelectionIsAMinorityThatCoversEveryFaultyLink) {
  RunSimulation(1, [](Simulation&) {
    size_t selection_count = 0;
    for (int round = 0; round < 2000; ++round) {
      std::vector<Heartbeat> nodes(1 + GenerateRandom() % 8);
      std::vector<const Heartbeat*> heartbeats;
      for (Heartbeat& node : nodes) {
        node.node = {.id = std::to_string(heartbeats.size()), .incarnation = GenerateUniqueId()};
        heartbeats.push_back(&node);
      }
      std::vector<std::pair<std::string, std::string>> links;
      for (uint64_t count = GenerateRandom() % 6; count > 0; --count) {
        Heartbeat& reporter = nodes[GenerateRandom() % nodes.size()];
        const NodeInfo& subject = nodes[GenerateRandom() % nodes.size()].node;
        if (subject.id == reporter.node.id) continue;
        ReachabilityReport& report = reporter.reachability;
        (count % 2 == 0 ? report.silent_nodes : report.slow_nodes).push_back(subject.incarnation);
        links.emplace_back(reporter.node.id, subject.id);
      }
      const std::vector<std::string> node_ids = SelectNodesWithFaultyLinks(heartbeats);
      std::ranges::reverse(heartbeats);
      EXPECT_EQ(SelectNodesWithFaultyLinks(heartbeats), node_ids);
      EXPECT_LT(2 * node_ids.size(), nodes.size());
      EXPECT_TRUE(!node_ids.empty() || links.empty() || 2 * links.size() >= nodes.size());
      if (node_ids.empty()) continue;
      ++selection_count;
      for (const auto& [first, second] : links)
        EXPECT_GT(std::ranges::count(node_ids, first) + std::ranges::count(node_ids, second), 0);
    }
    EXPECT_GT(selection_count, 500);
  });
}

}  // namespace
}  // namespace wakedb
