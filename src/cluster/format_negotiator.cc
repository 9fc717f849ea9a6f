#include "cluster/format_negotiator.h"

#include <spdlog/spdlog.h>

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
  if (GetWallTime() - heartbeat.modified_time <= kMaxStoredHeartbeatAge) return false;
  const std::string key = "cluster/clock-probe";
  RETURN_IF_ERROR(store.PutObject(key, ShareBytes(std::string()), {}, {deadline}));
  ASSIGN_OR_RETURN(const ObjectListing listing, store.ListObjects(key, "", 1, {deadline}));
  return !listing.objects.empty() &&
         listing.objects.front().modified_time - heartbeat.modified_time > kMaxStoredHeartbeatAge;
}

}  // namespace

Status FormatNegotiator::CheckLocalLevel(TimePoint deadline) {
  // A node must be able to start while the default bucket is unreachable.
  if (!ReadLevel(std::min(deadline, GetTime() + kStartTimeout))) {
    const auto copy = local_store_.GetObject(std::string(kFormatLevelKey), std::nullopt,
                                             {std::min(deadline, GetTime() + kStartTimeout)});
    if (copy) SetLevel(std::max(DecodeLevel(*copy), GetLevel()));
  }
  if (level_ <= local_level_) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the cluster already uses format level {}, but this node's release or "
                   "max_format_level limits it to level {}",
                   std::to_underlying(GetLevel()), std::to_underlying(local_level_));
}

void FormatNegotiator::StartNegotiation(TimePoint deadline) {
  if (level_ < local_level_)
    std::ignore = RaiseLevel(std::min(deadline, GetTime() + kAttemptTimeout));
  SpawnFiber([this] {
    std::string logged_reason;
    for (Duration interval = kMinRetryInterval; level_ < local_level_;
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
  if (&local_store_ == stores_.default_store.get() || level_ == FormatLevel::kV1) return;
  std::ignore =
      local_store_.PutObject(std::string(kFormatLevelKey), EncodeLevel(level_), {}, {deadline});
}

Status FormatNegotiator::ReadLevel(TimePoint deadline) {
  const auto object =
      stores_.default_store->GetObject(std::string(kFormatLevelKey), std::nullopt, {deadline});
  if (object.HasError(ErrorCode::kNotFound)) {
    SetLevel(level_);
    return {};
  }
  RETURN_IF_ERROR(object);
  condition_ = PutCondition::RequireEtag(object->etag);
  SetLevel(std::max(DecodeLevel(*object), GetLevel()));
  return {};
}

Status FormatNegotiator::RaiseLevel(TimePoint deadline) {
  RETURN_IF_ERROR(ReadLevel(deadline));
  if (level_ >= local_level_) return {};
  const std::vector<ObjectStore*> stores = stores_.GetDistinctStores();
  RETURN_IF_ERROR(RunConcurrently(stores.size(), stores.size(), [&](size_t index) {
    return CheckHeartbeats(*stores[index], deadline);
  }));
  const auto etag = stores_.default_store->PutObject(
      std::string(kFormatLevelKey), EncodeLevel(local_level_), condition_, {deadline});
  if (etag.HasError(ErrorCode::kPreconditionFailed)) return ReadLevel(deadline);
  RETURN_IF_ERROR(etag);
  SetLevel(local_level_);
  return {};
}

Status FormatNegotiator::CheckHeartbeats(ObjectStore& store, TimePoint deadline) const {
  ASSIGN_OR_RETURN(const auto listing, ListHeartbeats(store, kMaxStoredHeartbeatAge, deadline));
  return RunConcurrently(listing.size(), kMaxConcurrentReads, [&](size_t index) -> Status {
    const std::string key = MakeHeartbeatKey(listing[index].region, listing[index].node_id);
    ASSIGN_OR_RETURN(const Heartbeat heartbeat, FetchHeartbeat(store, key, deadline));
    if (heartbeat.node.GetFormatLevel() >= local_level_) return {};
    ASSIGN_OR_RETURN(const bool has_expired, HasExpired(store, listing[index], deadline));
    if (has_expired) return {};
    return MakeError(ErrorCode::kPreconditionFailed, "heartbeat {} has format level {}", key,
                     std::to_underlying(heartbeat.node.GetFormatLevel()));
  });
}

void FormatNegotiator::SetLevel(FormatLevel level) {
  RegisterGauge("wakedb_format_level", "The format level that this node writes.")
      .Set(std::to_underlying(level));
  if (level_.exchange(level) != level) {
    spdlog::info("format_level level={}", std::to_underlying(level));
  }
}

}  // namespace wakedb
