// Faults on one node's path to its bucket or to its peers, while it still writes heartbeats.

#include <ranges>
#include <set>

#include "cluster/faulty_links.h"
#include "tests/database/fleet_load.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 18;
constexpr Duration kRecoveryTarget = 10s;

// Returns an error for an attempt that must not reach the bucket, and may suspend.
using PathFault = std::function<Status(bool is_write, std::string_view key, size_t size_bytes,
                                       TimePoint deadline)>;

class FaultyPath final : public ForwardingStore {
 public:
  FaultyPath(std::shared_ptr<ObjectStore> backend, const PathFault& fault)
      : ForwardingStore(std::move(backend)), fault_(fault) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    if (const PathFault fault = fault_) RETURN_IF_ERROR(fault(false, key, 0, context.deadline));
    return ForwardingStore::GetObject(key, range, context);
  }
  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    if (const PathFault fault = fault_)
      RETURN_IF_ERROR(fault(true, key, bytes->size(), context.deadline));
    return ForwardingStore::PutObject(key, bytes, condition, context);
  }

 private:
  const PathFault& fault_;
};

PathFault RefuseIf(const std::function<bool(bool is_write, std::string_view key)>& is_refused,
                   ErrorCode code = ErrorCode::kOverloaded) {
  return [=](bool is_write, std::string_view key, size_t, TimePoint) -> Status {
    SleepFor(5ms);
    if (!is_refused(is_write, key)) return {};
    return MakeError(code, "{} was refused", key);
  };
}

PathFault DelayBy(Duration delay) {
  return [=](bool, std::string_view, size_t, TimePoint) {
    SleepFor(delay);
    return Status();
  };
}

bool IsDataWrite(bool is_write, std::string_view key) {
  return is_write && !key.starts_with("nodes/");
}

const std::map<std::string, PathFault> kFaults = {
    {"RefusedWrites", RefuseIf(IsDataWrite)},
    {"RefusedLogWrites", RefuseIf([](bool is_write, std::string_view key) {
       return is_write && key.contains("/log/");
     })},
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
