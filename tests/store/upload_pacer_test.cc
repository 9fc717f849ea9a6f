// The large PUTs of flushes on an uplink that several nodes share.

#include "store/store_metrics.h"
#include "tests/store/link_limited_store.h"
#include "tests/store/store_test_support.h"

namespace wakedb {
namespace {

constexpr size_t kCommitBytes = 1'000'000;
constexpr size_t kLayerBytes = 4'000'000;

class SharedUplink {
 public:
  SharedUplink(double bytes_per_second, size_t node_count) {
    const auto link = CreateLinkLimitedStore(
        bucket_, {.bytes_per_second = bytes_per_second, .is_fair = true, .is_uplink = true},
        timeout_count_);
    for (size_t index = 0; index < node_count; ++index)
      nodes_.push_back(CreateScheduledStore(link, {}));
  }

  // Each node runs `concurrency` loops of large commits, and one of heartbeats.
  void StartCommits(size_t concurrency, Duration pause) {
    for (const auto& node : nodes_) {
      SpawnFiber([this, node] {
        for (;; SleepFor(500ms)) PutCommit(*node, heartbeat_bytes_);
      });
      for (size_t index = 0; index < concurrency; ++index) {
        SpawnFiber([this, node, pause] {
          for (;; SleepFor(AddJitter(pause))) {
            const TimePoint start_time = GetTime();
            PutCommit(*node, commit_bytes_);
            commit_latencies_.push_back(GetTime() - start_time);
          }
        });
      }
    }
  }

  // Each node uploads `layer_count` layers at once. Returns the time until the last has finished.
  Duration FlushLayers(size_t layer_count) {
    const TimePoint start_time = GetTime();
    commit_latencies_.clear();
    const size_t count = layer_count * nodes_.size();
    EXPECT_OK(RunConcurrently(count, count, [&](size_t index) -> Status {
      StoreContext context = MakeContext(StorePriority::kFlush);
      context.upload_deadline = kNoDeadline;
      RETURN_IF_ERROR(nodes_[index % nodes_.size()]->PutObject("layer", layer_bytes_, {}, context));
      return {};
    }));
    return GetTime() - start_time;
  }

  // During the last FlushLayers().
  Duration GetMedianCommitLatency() {
    std::ranges::sort(commit_latencies_);
    return commit_latencies_.at(commit_latencies_.size() / 2);
  }
  MemoryStore& GetBucket() { return *bucket_; }

 private:
  static void PutCommit(ObjectStore& node, const SharedBytes& bytes) {
    StoreContext context = MakeContext(StorePriority::kCommit);
    context.min_attempt_timeout = 10s;
    EXPECT_OK(node.PutObject("slot", bytes, {}, context));
  }

  const SharedBytes heartbeat_bytes_ = ShareBytes(std::string(100, 'h'));
  const SharedBytes commit_bytes_ = ShareBytes(std::string(kCommitBytes, 'c'));
  const SharedBytes layer_bytes_ = ShareBytes(std::string(kLayerBytes, 'l'));
  const std::shared_ptr<MemoryStore> bucket_ = CreateMemoryStore();
  size_t timeout_count_ = 0;
  std::vector<std::shared_ptr<ObjectStore>> nodes_;
  std::vector<Duration> commit_latencies_;
};

double CountAttemptedFlushBytes() {
  return GetStoreMetrics(StoreOperation::kPut, StorePriority::kFlush).bytes->Value();
}

TEST(UploadPacerTest, FlushesOnASaturatedUplinkAreNotRepeatedAndYieldToCommits) {
  constexpr size_t kNodeCount = 8;
  constexpr size_t kLayerCount = 3;
  std::optional<SharedUplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(5e6, kNodeCount).StartCommits(1, 100ms);
    SleepFor(10s);
    const double start_bytes = CountAttemptedFlushBytes();
    uplink->FlushLayers(kLayerCount);
    EXPECT_EQ(CountAttemptedFlushBytes() - start_bytes, kNodeCount * kLayerCount * kLayerBytes);
    // It is 6.4 s if the flushes do not yield.
    EXPECT_LT(ToSeconds(uplink->GetMedianCommitLatency()), 3.5);
  });
}

// The link needs 1 s for the layers, and 1 s for each round of commits.
TEST(UploadPacerTest, FlushesKeepUpWithCommitsThatSaturateAFastUplink) {
  std::optional<SharedUplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(100e6, 1).StartCommits(50, 10ms);
    SleepFor(10s);
    EXPECT_LT(ToSeconds(uplink->FlushLayers(25)), 5);
  });
}

TEST(UploadPacerTest, SlowStoreDoesNotDelayFlushes) {
  std::optional<SharedUplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(1e12, 1).StartCommits(1, 100ms);
    uplink->GetBucket().SetInterceptor(
        [](const auto&, auto& behavior) { behavior.first_byte_delay = 1500ms; });
    SleepFor(10s);
    EXPECT_LT(ToSeconds(uplink->FlushLayers(10)), 2);
  });
}

}  // namespace
}  // namespace wakedb
