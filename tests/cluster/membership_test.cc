#include "cluster/membership.h"

#include <spdlog/spdlog.h>

#include "cluster/heartbeat.h"
#include "runtime/simulation/simulation.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"
#include "store/store_metrics.h"
#include "tests/support/assertions.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

struct TestNode {
  NodeInfo info;
  StreamId stream_id;
  SimulatedProcess* process = nullptr;
  Runtime* runtime = nullptr;
  Membership* membership = nullptr;

  // Runs `function` in the node's process, whose clock its deadline must use.
  template <typename Function>
  auto RunInProcess(Function function) const {
    Future<decltype(function(TimePoint()))> result;
    runtime->SpawnFiber(0, [&] { result.SetValue(function(GetTime() + 5s)); });
    return *result.WaitForValue();
  }

  bool IsStreamAbandoned(const TestNode& owner) const {
    return RunInProcess([&](TimePoint deadline) {
      return membership->IsStreamAbandoned(owner.info.region, owner.info.id, owner.stream_id,
                                           deadline);
    });
  }

  bool IsActive(const TestNode& node) const {
    return std::ranges::any_of(membership->ListNodes(), [&](const NodeStatus& status) {
      return status.node->incarnation == node.info.incarnation &&
             status.state == NodeState::kActive;
    });
  }

  // Returns the elapsed seconds, at most 60.
  double WaitUntilAbandoned(const TestNode& owner) const {
    const TimePoint start_time = GetTime();
    while (!IsStreamAbandoned(owner) && GetTime() < start_time + 1min) SleepFor(10ms);
    return ToSeconds(GetTime() - start_time);
  }
};

class GetCountingStore final : public ForwardingStore {
 public:
  GetCountingStore(std::shared_ptr<ObjectStore> backend, size_t& get_count)
      : ForwardingStore(std::move(backend)), get_count_(get_count) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    ++get_count_;
    return ForwardingStore::GetObject(key, range, context);
  }

 private:
  size_t& get_count_;
};

// Each character of `regions` is one node's region.
struct TestCluster {
  TestCluster(Simulation& simulation, std::string_view regions,
              const StoreSchedulerOptions& scheduler_options)
      : simulation(simulation), scheduler_options(scheduler_options) {
    nodes.resize(regions.size());
    TaskGroup group;
    for (size_t index = 0; index < nodes.size(); ++index) {
      group.SpawnTask([&, index] { nodes[index] = StartNode(index, regions[index]); });
    }
    group.JoinAll();
    SleepFor(AddJitter(2s));
  }

  TestNode StartNode(size_t index, char region, const MembershipOptions& options = {}) {
    const std::string id = fmt::format("node{}", index);
    TestNode node{{id, {region}, MakeIncarnation(GenerateUniqueId()), {id, 7000}},
                  GenerateUniqueId()};
    Future<Status> published;
    node.process = &simulation.StartProcess(id, [&] {
      const RegionalStores stores{std::make_shared<GetCountingStore>(
          CreateScheduledStore(store, scheduler_options), requested_get_count)};
      const auto peers = StartPeerNetwork(node.info, {node.info.peer_address, "secret"}).value();
      const auto membership = JoinCluster(stores, *peers, options, GetTime() + 1min).value();
      node.runtime = &GetRuntime();
      node.membership = membership.get();
      published.SetValue(membership->PublishStreams({node.stream_id}, kNoDeadline));
      SleepUntil(kNoDeadline);
    });
    EXPECT_OK(*published.WaitForValue());
    return node;
  }

  void SetPartitioned(size_t index, std::initializer_list<size_t> other_indexes, bool blocked) {
    for (const size_t other_index : other_indexes) {
      simulation.SetLinkBlocked(nodes[index].info.id, nodes[other_index].info.id, blocked);
      simulation.SetLinkBlocked(nodes[other_index].info.id, nodes[index].info.id, blocked);
    }
  }

  void ExpectNoTakeover(Duration duration, const TestNode* excluded_owner = nullptr) const {
    for (const TimePoint end_time = GetTime() + duration; GetTime() < end_time; SleepFor(50ms)) {
      for (const TestNode& observer : nodes) {
        for (const TestNode& owner : nodes) {
          ASSERT_TRUE(&owner == excluded_owner || !observer.IsStreamAbandoned(owner))
              << observer.info.id << " would take over from " << owner.info.id;
        }
      }
    }
  }

  void ExpectAllActive() const {
    for (const TestNode& observer : nodes) {
      for (const TestNode& node : nodes) {
        ASSERT_TRUE(observer.IsActive(node)) << observer.info.id << " lacks " << node.info.id;
      }
    }
  }

  Simulation& simulation;
  StoreSchedulerOptions scheduler_options;
  std::shared_ptr<MemoryStore> store = CreateMemoryStore("standard");
  // Without the hedges and read-backs of the store scheduler.
  size_t requested_get_count = 0;
  std::vector<TestNode> nodes;
};

void RunSeeds(std::string_view regions, const std::function<void(TestCluster&)>& test,
              uint64_t seed_count = 10, const StoreSchedulerOptions& scheduler_options = {}) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("regions {} seed {}", regions, seed));
    RunSimulation(seed, [&](Simulation& simulation) {
      TestCluster cluster(simulation, regions, scheduler_options);
      cluster.ExpectAllActive();
      test(cluster);
    });
  }
}

// A late write of the observer's own heartbeat doubles its timeout, so a test of the normal timeout
// must not depend on a seed that happens to draw no stall.
void RemoveStall(const InterceptedRequest&, RequestBehavior& behavior) {
  behavior.first_byte_delay = std::min<Duration>(behavior.first_byte_delay, 200ms);
}

TEST(Membership, AnnouncesJoinDrainAndExit) {
  RunSeeds("ab", [](TestCluster& cluster) {
    const TestNode& observer = cluster.nodes[0];
    const TestNode node = cluster.StartNode(2, 'c');
    ASSERT_TRUE(observer.IsActive(node));
    EXPECT_EQ(observer.membership->GetPlacement("c", "db")->id, node.info.id);
    node.runtime->SpawnFiber(
        0, [&] { EXPECT_OK(node.membership->PublishState(NodeState::kDraining, kNoDeadline)); });
    SleepFor(2ms);
    EXPECT_EQ(observer.membership->GetPlacement("c", "db"), nullptr);
    SleepFor(5s);
    EXPECT_FALSE(observer.IsStreamAbandoned(node));
    EXPECT_OK(node.RunInProcess(
        std::bind_front(&Membership::PublishState, node.membership, NodeState::kDown)));
    EXPECT_TRUE(observer.IsStreamAbandoned(node));
  });
}

TEST(Membership, KilledNodeIsAbandonedEarlyWhenItsRegionAgrees) {
  RunSeeds("aaab", [](TestCluster& cluster) {
    cluster.nodes[0].process->Kill();
    EXPECT_LT(cluster.nodes[3].WaitUntilAbandoned(cluster.nodes[0]), 1.0);
    EXPECT_FALSE(cluster.nodes[3].IsActive(cluster.nodes[0]));
  });
}

TEST(Membership, KilledOnlyNodeOfRegionIsAbandonedAfterTimeout) {
  RunSeeds(
      "ab",
      [](TestCluster& cluster) {
        cluster.store->SetInterceptor(RemoveStall);
        SleepFor(3s);
        cluster.nodes[0].process->Kill();
        EXPECT_NEAR(cluster.nodes[1].WaitUntilAbandoned(cluster.nodes[0]), 2.0, 0.3);
      },
      100);
}

TEST(Membership, PausedNodeIsAbandonedAndRejoinsWithoutSuspectingOthers) {
  RunSeeds("aab", [](TestCluster& cluster) {
    const TestNode& node = cluster.nodes[0];
    node.process->SetPaused(true);
    EXPECT_NEAR(cluster.nodes[2].WaitUntilAbandoned(node), 2.0, 0.3);
    SleepFor(30s);
    EXPECT_FALSE(cluster.nodes[1].IsActive(node));
    node.process->SetPaused(false);
    cluster.ExpectNoTakeover(1s, &node);
    cluster.ExpectAllActive();
    cluster.ExpectNoTakeover(3s);
  });
}

TEST(Membership, RestartAbandonsOldStreamAtOnce) {
  RunSeeds("ab", [](TestCluster& cluster) {
    const TestNode old_node = cluster.nodes[0];
    old_node.process->Kill();
    cluster.nodes[0] = cluster.StartNode(0, 'a');
    for (const TestNode& node : cluster.nodes) EXPECT_TRUE(node.IsStreamAbandoned(old_node));
    cluster.ExpectAllActive();
    cluster.ExpectNoTakeover(3s);
  });
}

TEST(Membership, StreamIsAbandonedExactlyWhenNoLongerNamed) {
  RunSeeds("ab", [](TestCluster& cluster) {
    cluster.store->SetProfile("faulty");
    TestNode& owner = cluster.nodes[0];
    for (int count = 0; count < 20; ++count) {
      const TestNode previous_owner = owner;
      owner.stream_id = GenerateUniqueId();
      ASSERT_OK(owner.RunInProcess(std::bind_front(&Membership::PublishStreams, owner.membership,
                                                   std::vector{owner.stream_id})));
      cluster.ExpectNoTakeover(500ms);
      EXPECT_TRUE(cluster.nodes[1].IsStreamAbandoned(previous_owner));
    }
  });
}

TEST(Membership, StoreFaultsOutageAndShortPausesCauseNoTakeover) {
  RunSeeds("aab", [](TestCluster& cluster) {
    cluster.store->SetProfile("faulty");
    for (int count = 0; count < 10; ++count) {
      cluster.nodes[0].process->SetPaused(true);
      SleepFor(1200ms);
      EXPECT_FALSE(cluster.nodes[1].IsStreamAbandoned(cluster.nodes[0]));
      cluster.nodes[0].process->SetPaused(false);
      SleepFor(5ms);
    }
    for (const Duration outage : {1s, 3s, 20s}) {
      cluster.store->SetOutage(true);
      cluster.ExpectNoTakeover(AddJitter(outage));
      cluster.store->SetOutage(false);
      cluster.ExpectNoTakeover(5s);
    }
  });
}

TEST(Membership, PartitionBetweenRegionsCausesNoTakeoverEvenWithOutage) {
  RunSeeds("abb", [](TestCluster& cluster) {
    cluster.SetPartitioned(0, {1, 2}, true);
    cluster.ExpectNoTakeover(30s);
    for (const Duration outage : {1s, 2s, 10s}) {
      cluster.store->SetOutage(true);
      cluster.ExpectNoTakeover(AddJitter(outage));
      cluster.store->SetOutage(false);
      cluster.ExpectNoTakeover(5s);
    }
    cluster.nodes[0].process->Kill();
    EXPECT_LT(cluster.nodes[1].WaitUntilAbandoned(cluster.nodes[0]), 2.5);
  });
}

TEST(Membership, OnlyIsolatedNodeIsAbandoned) {
  for (const char* regions : {"aaa", "baa"}) {
    RunSeeds(regions, [](TestCluster& cluster) {
      const TestNode& isolated = cluster.nodes[2];
      cluster.SetPartitioned(2, {0, 1}, true);
      cluster.ExpectNoTakeover(4s, &isolated);
      EXPECT_TRUE(cluster.nodes[0].IsStreamAbandoned(isolated));
      for (const TestNode& node : cluster.nodes) EXPECT_FALSE(node.IsActive(isolated));
      cluster.SetPartitioned(2, {0, 1}, false);
      cluster.ExpectNoTakeover(3s, &isolated);
      cluster.ExpectAllActive();
    });
  }
}

TEST(Membership, NodeThatPartOfItsRegionReachesIsNotAbandoned) {
  RunSeeds("aaa", [](TestCluster& cluster) {
    cluster.SetPartitioned(0, {1}, true);
    cluster.ExpectNoTakeover(10s);
  });
}

TEST(Membership, ReachableNodeThatCannotWriteIsAbandoned) {
  RunSeeds(
      "aa",
      [](TestCluster& cluster) {
        cluster.store->SetInterceptor(RemoveStall);
        SleepFor(3s);
        cluster.store->SetInterceptor(
            [](const InterceptedRequest& request, RequestBehavior& behavior) {
              RemoveStall(request, behavior);
              if (IsWrite(request.operation) && request.key.ends_with("node0"))
                SleepUntil(kNoDeadline);
            });
        EXPECT_LT(cluster.nodes[1].WaitUntilAbandoned(cluster.nodes[0]), 5);
        cluster.ExpectNoTakeover(5s, &cluster.nodes[0]);
        for (const TestNode& node : cluster.nodes) EXPECT_FALSE(node.IsActive(cluster.nodes[0]));
        cluster.store->SetInterceptor(nullptr);
        SleepFor(3s);
        cluster.ExpectAllActive();
      },
      100);
}

// Stalls the heartbeat writes of node0 and, unless `is_peer_writing`, of node1.
auto MakeHeartbeatStall(bool is_peer_writing) {
  return [=](const InterceptedRequest& request, RequestBehavior& behavior) {
    RemoveStall(request, behavior);
    const bool is_affected =
        request.key.ends_with("node0") || (!is_peer_writing && request.key.ends_with("node1"));
    if (IsWrite(request.operation) && is_affected) SleepUntil(kNoDeadline);
  };
}

TEST(Membership, StoppedNodeIsReplaceableOnlyWhileAnotherNodeOfItsRegionWrites) {
  RunSeeds("aab", [](TestCluster& cluster) {
    bool has_failed_alone = false;
    for (const bool is_peer_writing : {false, true, false}) {
      cluster.store->SetInterceptor(MakeHeartbeatStall(is_peer_writing));
      SleepFor(15s);
      has_failed_alone |= is_peer_writing;
      EXPECT_TRUE(cluster.nodes[2].RunInProcess(
          [&](TimePoint) { return cluster.nodes[2].membership->HasHeartbeatStopped("node0"); }));
      EXPECT_EQ(cluster.nodes[2].IsStreamAbandoned(cluster.nodes[0]), has_failed_alone);
      for (const TestNode& node : cluster.nodes) {
        const auto verdicts = node.RunInProcess([&](TimePoint) {
          return std::tuple(node.membership->IsReplaceable("node0"),
                            node.membership->IsReplaceable("node1"));
        });
        EXPECT_EQ(verdicts, std::tuple(is_peer_writing, false)) << node.info.id;
      }
    }
  });
}

TEST(Membership, NodeThatCannotWriteDoesNotAbandonItsStoppedRegionalPeer) {
  RunSeeds("aab", [](TestCluster& cluster) {
    for (const bool is_peer_writing : {true, false, true}) {
      cluster.store->SetInterceptor(MakeHeartbeatStall(is_peer_writing));
      SleepFor(15s);
      EXPECT_EQ(cluster.nodes[1].IsStreamAbandoned(cluster.nodes[0]), is_peer_writing);
    }
  });
}

TEST(Membership, StoreStallsAtMostDoubleTheTimeoutOfAKilledNode) {
  const auto test = [](TestCluster& cluster) {
    cluster.nodes[0].process->Kill();
    const double seconds = cluster.nodes[1].WaitUntilAbandoned(cluster.nodes[0]);
    EXPECT_GE(seconds, 1.7);
    EXPECT_LE(seconds, 2 * 2.3);
  };
  RunSeeds("ab", test, 100);
}

TEST(Membership, StoreStallsAtMostDoubleTheTimeoutOfANodeThatCannotWrite) {
  const auto test = [](TestCluster& cluster) {
    cluster.store->SetInterceptor([](const InterceptedRequest& request, RequestBehavior&) {
      if (IsWrite(request.operation) && request.key.ends_with("node0")) SleepUntil(kNoDeadline);
    });
    EXPECT_LT(cluster.nodes[1].WaitUntilAbandoned(cluster.nodes[0]), 2 * 5);
    cluster.ExpectNoTakeover(5s, &cluster.nodes[0]);
    for (const TestNode& node : cluster.nodes) EXPECT_FALSE(node.IsActive(cluster.nodes[0]));
    cluster.store->SetInterceptor(nullptr);
    SleepFor(3s);
    cluster.ExpectAllActive();
  };
  RunSeeds("aa", test, 100);
}

TEST(Membership, NodeWithALongerHeartbeatIntervalIsNotAbandoned) {
  RunSeeds("a", [](TestCluster& cluster) {
    cluster.nodes.push_back(cluster.StartNode(1, 'a', {10s, 30s}));
    cluster.ExpectNoTakeover(40s);
    cluster.ExpectAllActive();
  });
}

TEST(Membership, ConcurrentQueriesShareRequests) {
  const auto test = [](TestCluster& cluster) {
    const TestNode unknown{.info = {"unknown", "a"}};
    const TestNode& observer = cluster.nodes[0];
    const uint64_t initial_count = cluster.store->GetStatistics().get_count;
    EXPECT_OK(RunConcurrently(1000, 1000, [&](size_t) {
      EXPECT_TRUE(observer.IsStreamAbandoned(unknown));
      EXPECT_ERROR(observer.RunInProcess(
                       std::bind_front(&Membership::FindNode, observer.membership, "a", "unknown")),
                   ErrorCode::kNotFound);
      return Status();
    }));
    EXPECT_LE(cluster.store->GetStatistics().get_count - initial_count, 6);
  };
  RunSeeds("a", test, 1);
}

TEST(Membership, LongDeadNodeNeverEntersPlacementAndItsHeartbeatIsDeleted) {
  RunSeeds("aa", [](TestCluster& cluster) {
    const TestNode& dead_node = cluster.nodes[0];
    dead_node.process->Kill();
    SleepFor(10s);
    cluster.nodes[1].process->Kill();
    SleepFor(59min - 10s);
    const TestNode observer = cluster.StartNode(2, 'b');
    EXPECT_EQ(observer.membership->ListNodes().size(), 1);
    EXPECT_OK(observer.RunInProcess(
        std::bind_front(&Membership::FindNode, observer.membership, "a", "node0")));
    EXPECT_FALSE(observer.IsActive(dead_node));
    EXPECT_LT(observer.WaitUntilAbandoned(dead_node), 2.3);
    SleepFor(3min);
    EXPECT_ERROR(cluster.store->GetObject(MakeHeartbeatKey("a", "node0"), {}, {kNoDeadline}),
                 ErrorCode::kNotFound);
    EXPECT_TRUE(observer.IsStreamAbandoned(dead_node));
    // The newest heartbeat of a region records that the region exists.
    EXPECT_OK(cluster.store->GetObject(MakeHeartbeatKey("a", "node1"), {}, {kNoDeadline}));
    EXPECT_LT(observer.WaitUntilAbandoned(cluster.nodes[1]), 2.3);
    EXPECT_EQ(observer.membership->GetPlacement("a", "database"), nullptr);
  });
}

TEST(Membership, NodesThatStopDuringALongPauseLeaveThePausedNodesView) {
  const auto test = [](TestCluster& cluster) {
    const TestNode& observer = cluster.nodes[0];
    const auto stopped_nodes = std::span(cluster.nodes).subspan(1, 16);
    observer.process->SetPaused(true);
    for (const TestNode& node : stopped_nodes) node.process->Kill();
    SleepFor(70s);
    observer.process->SetPaused(false);
    SleepFor(50s);
    for (const TestNode& node : stopped_nodes) EXPECT_FALSE(observer.IsActive(node));
  };
  RunSeeds("a" + std::string(47, 'b'), test, 1);
}

TEST(Membership, RequestRateIsLinearAndEveryNodeLearnsOfFailure) {
  const auto test = [](double attempts_per_put, double attempts_per_get, TestCluster& cluster) {
    const StoreStatistics before = cluster.store->GetStatistics();
    const auto& put_hedges = *GetStoreMetrics(StoreOperation::kPut, StorePriority::kCommit).hedges;
    const double start_hedge_count = put_hedges.Value();
    cluster.requested_get_count = 0;
    SleepFor(10s);
    const StoreStatistics after = cluster.store->GetStatistics();
    EXPECT_LE(after.put_count - before.put_count, attempts_per_put * 21 * cluster.nodes.size());
    EXPECT_LE(cluster.requested_get_count, 10);
    // A hedged PUT may be read back.
    EXPECT_LE(after.get_count - before.get_count, attempts_per_get * cluster.requested_get_count +
                                                      put_hedges.Value() - start_hedge_count);
    cluster.nodes[0].process->SetPaused(true);
    SleepFor(2300ms);
    for (const TestNode& node : std::span(cluster.nodes).subspan(1)) {
      EXPECT_FALSE(node.IsActive(cluster.nodes[0]));
    }
  };
  std::string regions;
  while (regions.size() < 48) regions += "abcdefghijkl";
  RunSeeds(regions, std::bind_front(test, 1, 1), 1, {.hedge_requests = false});
  // With the default hedges, within the store scheduler's budget.
  RunSeeds(regions, std::bind_front(test, 1.1, 2.5), 1);
}

// If every node read every peer's heartbeat, they would be 264 GETs a second.
TEST(Membership, SharedWriteStallCausesFewHeartbeatReads) {
  const auto test = [](TestCluster& cluster) {
    const TimePoint end_time = GetTime() + 10s;
    cluster.store->SetInterceptor([end_time](const InterceptedRequest& request, auto&) {
      if (request.bytes) SleepUntil(end_time);
    });
    SleepFor(4s);
    cluster.requested_get_count = 0;
    SleepFor(5s);
    EXPECT_LE(cluster.requested_get_count, 5 * cluster.nodes.size());
    cluster.ExpectNoTakeover(10s);
  };
  RunSeeds("aaaaaaaaaaaa", test, 1);
}

// With every read at the rate of probes and hedged at once, they were 418 GETs a second.
TEST(Membership, SilentNodeCausesFewHeartbeatReads) {
  std::string regions;
  while (regions.size() < 24) regions += "abcdefghijkl";
  const auto test = [](TestCluster& cluster) {
    for (size_t index = 1; index < cluster.nodes.size(); ++index)
      cluster.SetPartitioned(0, {index}, true);
    SleepFor(3s);
    const size_t initial_count = cluster.store->GetStatistics().get_count;
    SleepFor(5s);
    EXPECT_LT((cluster.store->GetStatistics().get_count - initial_count) / 5, 80);
  };
  RunSeeds(regions, test, 1);
}

}  // namespace
}  // namespace wakedb
