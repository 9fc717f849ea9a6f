#include "cluster/format_negotiator.h"

#include <spdlog/spdlog.h>

#include <map>
#include <ranges>

#include "base/metrics.h"
#include "cluster/heartbeat_reader.h"

namespace wakedb {
namespace {

constexpr size_t kMaxConcurrentReads = 16;
constexpr Duration kStartTimeout = 2s;
constexpr Duration kAttemptTimeout = 5s;
constexpr Duration kMinRetryInterval = 500ms;
constexpr Duration kMaxRetryInterval = 8s;

struct StoredFormatLevel {
  static constexpr ObjectFormat kFormat{"WKFL", 1};

  uint8_t level = 0;

  WAKEDB_FIELDS(level)
};

SharedBytes EncodeLevel(FormatLevel level) {
  return ShareBytes(EncodeObject(StoredFormatLevel{std::to_underlying(level)}));
}

// The level follows from the heartbeats, so a damaged object counts as the lowest.
FormatLevel DecodeLevel(const StoredObject& object) {
  return FormatLevel{DecodeObject<StoredFormatLevel>(object.bytes, kFormatLevelKey)
                         .value_or(StoredFormatLevel())
                         .level};
}

// A bucket without a running node has no recent heartbeat to measure the age from.
Result<bool> HasExpired(ObjectStore& store, const ListedHeartbeat& heartbeat, TimePoint deadline) {
  if (GetWallTime() - heartbeat.modified_time.GetLatestTime() <= kMaxStoredHeartbeatAge)
    return false;
  const std::string key = "cluster/clock-probe";
  RETURN_IF_ERROR(store.PutObject(key, ShareBytes(std::string()), {}, {deadline}));
  ASSIGN_OR_RETURN(const ObjectListing listing, store.ListObjects(key, "", 1, {deadline}));
  return !listing.objects.empty() && listing.objects.front().modified_time.GetMinTimeSince(
                                         heartbeat.modified_time) > kMaxStoredHeartbeatAge;
}

// Calls `visit` for each heartbeat of the last hour in `store`, concurrently.
Status VisitHeartbeats(
    ObjectStore& store, TimePoint deadline,
    const std::function<Status(const ListedHeartbeat&, const Result<Heartbeat>&)>& visit) {
  ASSIGN_OR_RETURN(const auto listing, ListHeartbeats(store, kMaxStoredHeartbeatAge, deadline));
  return RunConcurrently(listing.size(), kMaxConcurrentReads, [&](size_t index) {
    const std::string key = MakeHeartbeatKey(listing[index].region, listing[index].node_id);
    return visit(listing[index], FetchHeartbeat(store, key, deadline));
  });
}

// Adds the heartbeats below FormatLevel::kOldestPeer to `heartbeats`, by key. After an error, it
// has those of the other buckets.
Status CollectOutdatedHeartbeats(const RegionalStores& stores, TimePoint deadline,
                                 std::map<std::string, Heartbeat>& heartbeats) {
  const auto add_heartbeat = [&](const ListedHeartbeat& listed,
                                 const Result<Heartbeat>& heartbeat) -> Status {
    if (heartbeat.HasError(ErrorCode::kNotFound) || heartbeat.HasError(ErrorCode::kCorrupt))
      return {};
    RETURN_IF_ERROR(heartbeat);
    if (heartbeat->node.GetFormatLevel() < FormatLevel::kOldestPeer)
      heartbeats.emplace(MakeHeartbeatKey(listed.region, listed.node_id), *heartbeat);
    return {};
  };
  Status status;
  TaskGroup listings;
  for (ObjectStore* const store : stores.GetDistinctStores()) {
    listings.SpawnTask([&, store] {
      if (Status listed = VisitHeartbeats(*store, deadline, add_heartbeat); !listed)
        status = std::move(listed);
    });
  }
  listings.JoinAll();
  return status;
}

}  // namespace

Status FormatNegotiator::CheckLocalLevel(Duration failure_timeout, TimePoint deadline) {
  // A node must be able to start while the default bucket is unreachable.
  if (!ReadLevel(std::min(deadline, GetTime() + kStartTimeout))) {
    const auto copy = local_store_.GetObject(std::string(kFormatLevelKey), std::nullopt,
                                             {std::min(deadline, GetTime() + kStartTimeout)});
    RecordStoredLevel(copy ? DecodeLevel(*copy) : stored_level_);
  }
  if (stored_level_ < FormatLevel::kOldestPeer)
    RETURN_IF_ERROR(AdoptOutdatedCluster(failure_timeout, deadline));
  if (level_ <= local_level_) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the cluster already uses format level {}, but this node's release or "
                   "max_format_level limits it to level {}",
                   std::to_underlying(GetLevel()), std::to_underlying(local_level_));
}

Status FormatNegotiator::AdoptOutdatedCluster(Duration failure_timeout, TimePoint deadline) {
  std::map<std::string, Heartbeat> earlier;
  const Status listed =
      CollectOutdatedHeartbeats(stores_, std::min(deadline, GetTime() + kStartTimeout), earlier);
  // Nothing shows an earlier release, and a new cluster must start while a bucket is unreachable.
  if (earlier.empty() && stored_level_ <= FormatLevel::kV1) return {};
  if (!listed) RETURN_IF_ERROR(CollectOutdatedHeartbeats(stores_, deadline, earlier));
  const auto may_run = [](const auto& entry) { return entry.second.state != NodeState::kDown; };
  if (std::ranges::any_of(earlier, may_run)) {
    SleepFor(failure_timeout);
    std::map<std::string, Heartbeat> later;
    RETURN_IF_ERROR(CollectOutdatedHeartbeats(stores_, deadline, later));
    for (const auto& [key, heartbeat] : later | std::views::filter(may_run)) {
      const auto previous = earlier.find(key);
      if (previous != earlier.end() && EncodeObject(previous->second) == EncodeObject(heartbeat))
        continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "node {} of region {} is running at format level {}, and this release needs "
                       "level {}: first upgrade every node to release 0.3.0 without "
                       "max_format_level, or stop them all",
                       heartbeat.node.id, heartbeat.node.region,
                       std::to_underlying(heartbeat.node.GetFormatLevel()),
                       std::to_underlying(FormatLevel::kOldestPeer));
    }
  }
  // From here on, a node of level 2 refuses to start, and one that was paused evicts itself.
  RETURN_IF_ERROR(ReadLevel(deadline));
  while (stored_level_ < FormatLevel::kOldestPeer)
    RETURN_IF_ERROR(WriteLevel(FormatLevel::kOldestPeer, deadline));
  return {};
}

void FormatNegotiator::StartNegotiation(TimePoint deadline) {
  if (stored_level_ < local_level_)
    std::ignore = RaiseLevel(std::min(deadline, GetTime() + kAttemptTimeout));
  SpawnFiber([this] {
    std::string logged_reason;
    for (Duration interval = kMinRetryInterval; stored_level_ < local_level_;
         interval = std::min(2 * interval, kMaxRetryInterval)) {
      SleepFor(AddJitter(interval));
      const Status status = RaiseLevel(GetTime() + kAttemptTimeout);
      if (status || status.error().message == logged_reason) continue;
      logged_reason = status.error().message;
      spdlog::info("format_level_held reason={:?}", logged_reason);
    }
    StoreLocalCopy(GetTime() + kAttemptTimeout);
    // The reads at start may have failed, or preceded a rise that this node did not hold back.
    while (level_ == local_level_ && local_level_ < FormatLevel::kNewest) {
      SleepFor(AddJitter(kMaxRetryInterval));
      std::ignore = ReadLevel(GetTime() + kAttemptTimeout);
    }
  });
}

// Every start repeats this, and a lower or missing copy is still a lower bound.
void FormatNegotiator::StoreLocalCopy(TimePoint deadline) {
  if (&local_store_ == stores_.default_store.get()) return;
  std::ignore =
      local_store_.PutObject(std::string(kFormatLevelKey), EncodeLevel(level_), {}, {deadline});
}

Status FormatNegotiator::ReadLevel(TimePoint deadline) {
  const auto object =
      stores_.default_store->GetObject(std::string(kFormatLevelKey), std::nullopt, {deadline});
  if (object.HasError(ErrorCode::kNotFound)) {
    condition_ = PutCondition::RequireAbsent();
    RecordStoredLevel(stored_level_);
    return {};
  }
  RETURN_IF_ERROR(object);
  condition_ = PutCondition::RequireEtag(object->etag);
  RecordStoredLevel(DecodeLevel(*object));
  return {};
}

Status FormatNegotiator::RaiseLevel(TimePoint deadline) {
  RETURN_IF_ERROR(ReadLevel(deadline));
  if (stored_level_ >= local_level_) return {};
  const std::vector<ObjectStore*> stores = stores_.GetDistinctStores();
  RETURN_IF_ERROR(RunConcurrently(stores.size(), stores.size(), [&](size_t index) {
    return CheckHeartbeats(*stores[index], deadline);
  }));
  return WriteLevel(local_level_, deadline);
}

Status FormatNegotiator::WriteLevel(FormatLevel level, TimePoint deadline) {
  const auto etag = stores_.default_store->PutObject(std::string(kFormatLevelKey),
                                                     EncodeLevel(level), condition_, {deadline});
  if (etag.HasError(ErrorCode::kPreconditionFailed)) return ReadLevel(deadline);
  RETURN_IF_ERROR(etag);
  RecordStoredLevel(level);
  return {};
}

Status FormatNegotiator::CheckHeartbeats(ObjectStore& store, TimePoint deadline) const {
  const auto check_heartbeat = [&](const ListedHeartbeat& listed,
                                   const Result<Heartbeat>& heartbeat) -> Status {
    RETURN_IF_ERROR(heartbeat);
    // A node below kOldestPeer cannot run in this cluster at any level.
    const FormatLevel level = heartbeat->node.GetFormatLevel();
    if (level >= local_level_ || level < FormatLevel::kOldestPeer) return {};
    ASSIGN_OR_RETURN(const bool has_expired, HasExpired(store, listed, deadline));
    if (has_expired) return {};
    return MakeError(ErrorCode::kPreconditionFailed, "heartbeat {} has format level {}",
                     MakeHeartbeatKey(listed.region, listed.node_id), std::to_underlying(level));
  };
  return VisitHeartbeats(store, deadline, check_heartbeat);
}

void FormatNegotiator::RecordStoredLevel(FormatLevel stored_level) {
  stored_level_ = std::max(stored_level_, stored_level);
  const FormatLevel level = std::max(stored_level_, FormatLevel::kOldestPeer);
  RegisterGauge("wakedb_format_level", "The format level that this node writes.")
      .Set(std::to_underlying(level));
  if (level_.exchange(level) != level) {
    spdlog::info("format_level level={}", std::to_underlying(level));
  }
}

}  // namespace wakedb
