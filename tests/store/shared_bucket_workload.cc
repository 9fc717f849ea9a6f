#include "tests/store/shared_bucket_workload.h"

#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "store/partitioned_keys.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

using enum StorePriority;

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kTakeoverTimeout = 2s;
constexpr Duration kReplicaLifetime = 20s;
constexpr size_t kPackBytes = 512 * kKiB;
constexpr size_t kBlockBytes = 8 * kKiB;
constexpr size_t kObjectCount = 256;
constexpr size_t kSegmentsPerTakeover = 200;

// Unlike CreateDelayedStore(), it lets the link report the start of a body.
class RemoteStore final : public ForwardingStore {
 public:
  RemoteStore(std::shared_ptr<ObjectStore> backend, Duration round_trip)
      : ForwardingStore(std::move(backend)), round_trip_(round_trip) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    SleepFor(round_trip_);
    return ForwardingStore::GetObject(key, range, context);
  }

 private:
  const Duration round_trip_;
};

class SharedBucketFleet {
 public:
  explicit SharedBucketFleet(const SharedBucketWorkload& workload)
      : workload_(workload),
        restart_time_(GetTime() + workload.warm_up_duration),
        periods_(workload.duration / kSharedBucketPeriod),
        epochs_(workload.local_node_count) {
    const auto bucket = CreateMemoryStore();
    const SharedBytes bytes = ShareBytes(std::string(kPackBytes, 'x'));
    for (size_t index = 0; index < kObjectCount; ++index)
      WAKEDB_CHECK(bucket->PutObject(MakeKey(index), bytes, {}, {kNoDeadline}));
    bucket->SetProfile("standard");
    const auto link = CreateLinkLimitedStore(
        bucket, {workload.link_bytes_per_second, workload.is_link_fair, true}, timeout_count_);
    for (size_t index = 0; index < workload.local_node_count; ++index)
      local_nodes_.push_back(CreateScheduledStore(link));
    for (size_t index = 0; index < workload.remote_node_count; ++index) {
      const Duration round_trip = 20ms * (1 + index % 11);
      remote_nodes_.push_back(CreateScheduledStore(std::make_shared<RemoteStore>(link, round_trip),
                                                   {.is_remote = true}));
    }
  }

  std::vector<SharedBucketPeriod> RunFleet() {
    TaskGroup tasks;
    for (size_t index = 0; index < local_nodes_.size(); ++index) {
      tasks.SpawnTask([this, index] { RepeatTask(50ms, [&] { RunCommit(index); }); });
      tasks.SpawnTask([this, index] { RepeatTask(300ms, [&] { RunWake(*local_nodes_[index]); }); });
    }
    for (size_t index = 0; index < workload_.replica_count; ++index)
      tasks.SpawnTask([this, index] { RunReplica(index); });
    SleepUntil(restart_time_);
    for (Epoch& epoch : epochs_) ++epoch.number;
    tasks.JoinAll();
    return periods_;
  }

 private:
  // Of the databases of one local node.
  struct Epoch {
    size_t number = 0;
    TimePoint start_time;
  };

  static std::string MakeKey(size_t index) {
    return AddPartitionPrefix(index % kPartitionCount, std::to_string(index));
  }

  static bool ReadObjects(ObjectStore& store, size_t count, size_t size_bytes,
                          StoreContext context) {
    return RunConcurrently(
               count, count,
               [&](size_t) -> Status {
                 RETURN_IF_ERROR(store.GetObject(MakeKey(GenerateRandom() % kObjectCount),
                                                 ByteRange{0, size_bytes}, context));
                 return {};
               })
        .has_value();
  }

  void RepeatTask(Duration interval, const std::function<void()>& task) {
    TaskGroup tasks;
    for (SleepFor(AddJitter(interval)); GetTime() < restart_time_ + workload_.duration;
         SleepFor(AddJitter(interval)))
      tasks.SpawnTask([&] { task(); });
  }

  SharedBucketPeriod& GetPeriod(TimePoint time) {
    const size_t index = (time - restart_time_) / kSharedBucketPeriod;
    return time < restart_time_ || index >= periods_.size() ? ignored_period_ : periods_[index];
  }

  void RecordResult(LatencySamples SharedBucketPeriod::* member, TimePoint start_time, bool is_ok) {
    LatencySamples& samples = GetPeriod(start_time).*member;
    if (is_ok) return samples.successes.push_back(GetTime() - start_time);
    ++samples.failure_count;
  }

  void RunCommit(size_t node_index) {
    const TimePoint start_time = GetTime();
    const std::string key = MakePartitionedKey(GenerateUniqueId().ToString());
    const auto etag =
        local_nodes_[node_index]->PutObject(key, ShareBytes(key), PutCondition::RequireAbsent(),
                                            {start_time + kRequestTimeout, kCommit});
    RecordResult(&SharedBucketPeriod::commits, start_time, etag.has_value());
    Epoch& epoch = epochs_[node_index];
    if (GetTime() - start_time < kTakeoverTimeout || GetTime() - epoch.start_time < kRequestTimeout)
      return;
    epoch = {epoch.number + 1, GetTime()};
    ++GetPeriod(GetTime()).takeover_count;
    ReadObjects(*local_nodes_[(node_index + 1) % local_nodes_.size()], kSegmentsPerTakeover,
                kBlockBytes, {.deadline = GetTime() + kRequestTimeout, .is_bulk = true});
  }

  void RunWake(ObjectStore& store) {
    const TimePoint start_time = GetTime();
    const StoreContext context{start_time + kRequestTimeout, kQuery, GenerateRandom()};
    RecordResult(&SharedBucketPeriod::wakes, start_time,
                 !store.IsOverloaded() && ReadObjects(store, 1, kBlockBytes, context) &&
                     ReadObjects(store, 4, kBlockBytes, context));
  }

  void RunReplica(size_t index) {
    ObjectStore& store = *remote_nodes_[index % remote_nodes_.size()];
    const Epoch& epoch = epochs_[GenerateRandom() % epochs_.size()];
    size_t open_epoch_number = 0;
    TimePoint expiry_time;
    bool is_opening = false;
    SleepFor(workload_.warm_up_duration * index / workload_.replica_count);
    RepeatTask(1s, [&] {
      const TimePoint start_time = GetTime();
      const StoreContext context{
          .deadline = start_time + kRequestTimeout, .tenant = index + 1, .is_optional = true};
      const bool is_open = start_time < expiry_time && open_epoch_number == epoch.number;
      RecordResult(&SharedBucketPeriod::replica_reads, start_time,
                   is_open && ReadObjects(store, 1, kBlockBytes, context));
      if (is_open || std::exchange(is_opening, true)) return;
      open_epoch_number = epoch.number;
      expiry_time = {};
      if (ReadObjects(store, 2, kPackBytes,
                      {.deadline = context.deadline, .is_steady_state = true, .is_optional = true}))
        expiry_time = GetTime() + AddJitter(kReplicaLifetime);
      is_opening = false;
    });
  }

  const SharedBucketWorkload workload_;
  const TimePoint restart_time_;
  std::vector<SharedBucketPeriod> periods_;
  SharedBucketPeriod ignored_period_;
  size_t timeout_count_ = 0;
  std::vector<std::shared_ptr<ObjectStore>> local_nodes_;
  std::vector<std::shared_ptr<ObjectStore>> remote_nodes_;
  std::vector<Epoch> epochs_;
};

}  // namespace

std::vector<SharedBucketPeriod> RunSharedBucketWorkload(const SharedBucketWorkload& workload) {
  std::vector<SharedBucketPeriod> periods;
  RunSimulation(workload.seed, [&](Simulation&) {
    SharedBucketFleet fleet(workload);
    periods = fleet.RunFleet();
    SleepFor(10min);  // Attempts outlive their requests.
  });
  return periods;
}

}  // namespace wakedb
