#include "log/stream_objects.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "runtime/backoff.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"
#include "store/store_monitor.h"

namespace wakedb {
namespace {

constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr size_t kListPageSize = 10000;
// Needs no reservation.
constexpr uint64_t kMinPrefixBytes = 64 * kKiB;
constexpr uint64_t kMaxPrefixBytes = 1 * kMiB;
constexpr uint64_t kSummaryPrefixBytes = 512 * kKiB;

template <typename Function>
auto RetryTransientErrors(TimePoint deadline, const Function& function) {
  for (Backoff backoff(kMaxRetryDelay, kMinRetryDelay);;) {
    auto result = function();
    if (result) return result;
    const bool is_transient =
        IsRetryable(result.error().code) || result.HasError(ErrorCode::kOutcomeUnknown);
    if (!is_transient || !backoff.WaitBeforeRetry(deadline)) return result;
  }
}

// The error is not retryable: a later PUT could recreate a slot that has been trimmed.
Status CheckUploadNotStopped(const std::string& key, const StoreContext& context) {
  if (!context.stop_token.stop_requested()) return {};
  return MakeError(ErrorCode::kPreconditionFailed, "another upload has decided object {}", key);
}

}  // namespace

constexpr std::string_view kTrimMarkPrefix = "streams/";
constexpr std::string_view kStreamMarkerPrefix = "stream-ids/";
constexpr ObjectFormat kStreamMarkerFormat = {"WSID", 1};

std::string MakeTrimMarkKey(StreamId stream_id) {
  return MakePartitionedKey(std::string(kTrimMarkPrefix) + stream_id.ToString());
}

Result<std::vector<StreamId>> ListAllStreams(ObjectStore& store, const StoreContext& context) {
  std::set<StreamId> stream_ids;
  for (const std::string_view prefix : {kTrimMarkPrefix, kStreamMarkerPrefix}) {
    const auto add_stream = [&](const ObjectInfo& object) {
      if (const auto stream_id = UniqueId::ParseHex(object.key.substr(prefix.size())))
        stream_ids.insert(*stream_id);
      return Status();
    };
    RETURN_IF_ERROR(
        VisitPartitionedPaths(store, std::string(prefix), kPartitionCount, context, add_stream));
  }
  return std::vector(stream_ids.begin(), stream_ids.end());
}

Result<std::optional<StoredObject>> StreamObjects::ReadObject(
    const std::string& key, const StoreContext& context, std::optional<ByteRange> range) const {
  Result<StoredObject> object =
      RetryTransientErrors(context.deadline, [&] { return store_.GetObject(key, range, context); });
  if (object) return std::move(*object);
  if (object.HasError(ErrorCode::kNotFound)) return std::nullopt;
  return std::unexpected(std::move(object).error());
}

Result<std::optional<std::string>> StreamObjects::CreateObject(const std::string& key,
                                                               const SharedBytes& bytes,
                                                               const StoreContext& context) const {
  return RetryTransientErrors(context.deadline, [&]() -> Result<std::optional<std::string>> {
    RETURN_IF_ERROR(CheckUploadNotStopped(key, context));
    const auto etag = store_.PutObject(key, bytes, PutCondition::RequireAbsent(), context);
    if (etag) return std::nullopt;
    RETURN_IF_ERROR(CheckUploadNotStopped(key, context));
    if (!etag.HasError(ErrorCode::kPreconditionFailed) &&
        !etag.HasError(ErrorCode::kOutcomeUnknown)) {
      return std::unexpected(etag.error());
    }
    ASSIGN_OR_RETURN(std::optional<StoredObject> object, ReadObject(key, context));
    if (!object) {
      return MakeError(ErrorCode::kUnavailable, "object {} is absent after a failed PUT: {}", key,
                       etag.error().message);
    }
    if (object->bytes == *bytes) return std::nullopt;
    return std::move(object->bytes);
  });
}

Result<SlotContent> StreamObjects::ReadSlot(SlotNumber slot, const StoreContext& context) const {
  ASSIGN_OR_RETURN(auto object, ReadObject(MakeSlotKey(stream_id_, slot), context));
  return object ? DecodeSlot(std::move(object->bytes), stream_id_, slot) : SlotContent{};
}

Result<SlotContent> StreamObjects::ReadSlotPrefix(SlotNumber slot, ChunkBudget& budget,
                                                  bool expects_copies,
                                                  const StoreContext& context) const {
  ChunkBudget::Reservation reservation =
      expects_copies ? budget.TryReserveBytes(kSummaryPrefixBytes) : nullptr;
  for (uint64_t size = reservation ? kSummaryPrefixBytes : kMinPrefixBytes;;) {
    ASSIGN_OR_RETURN(auto object,
                     ReadObject(MakeSlotKey(stream_id_, slot), context, ByteRange{0, size}));
    if (!object) return SlotContent{};
    const bool is_complete = object->bytes.size() < size;
    SlotContent content = DecodeSlot(std::move(object->bytes), stream_id_, slot);
    if (is_complete) return content;
    if (content.kind == SlotKind::kDamaged) {
      size *= 4;  // The header may be longer than the prefix.
      continue;
    }
    if (content.header.chunks.empty()) return content;
    const ChunkInfo& last_chunk = content.header.chunks.back();
    const uint64_t end_offset = content.body_offset + last_chunk.offset + last_chunk.size;
    if (end_offset <= size || end_offset > kMaxPrefixBytes) return content;
    size = end_offset;
    reservation = budget.TryReserveBytes(size);
    if (!reservation) return content;
  }
}

Result<std::vector<RecordRef>> StreamObjects::FetchChunk(const SlotContent& segment, size_t index,
                                                         const StoreContext& context) const {
  const SlotHeader& header = segment.header;
  const std::string key = MakeSlotKey(stream_id_, header.slot);
  const ChunkInfo& chunk = header.chunks[index];
  ASSIGN_OR_RETURN(
      const auto object,
      ReadObject(key, context, ByteRange{segment.body_offset + chunk.offset, chunk.size}));
  if (!object)
    return MakeError(ErrorCode::kCorrupt, "object {} held a log segment that is lost", key);
  return DecodeChunkFrame(header, index, object->bytes);
}

Result<std::optional<SlotContent>> StreamObjects::CreateSlot(SlotNumber slot,
                                                             const SharedBytes& bytes,
                                                             const StoreContext& context) const {
  ASSIGN_OR_RETURN(auto other_bytes, CreateObject(MakeSlotKey(stream_id_, slot), bytes, context));
  if (!other_bytes) return std::nullopt;
  return DecodeSlot(std::move(*other_bytes), stream_id_, slot);
}

Status StreamObjects::EraseSegment(SlotNumber slot, const StoreContext& context) const {
  const SharedBytes seal = ShareBytes(EncodeSeal(stream_id_, slot));
  RETURN_IF_ERROR(RetryTransientErrors(context.deadline, [&] {
    return store_.PutObject(MakeSlotKey(stream_id_, slot), seal, PutCondition(), context);
  }));
  return {};
}

Status StreamObjects::DeleteSlots(const std::vector<SlotNumber>& slots, TimePoint deadline,
                                  size_t concurrency) const {
  return RunConcurrently(slots.size(), concurrency, [&](size_t index) {
    return RetryTransientErrors(deadline, [&] {
      return store_.DeleteObject(MakeSlotKey(stream_id_, slots[index]),
                                 {deadline, StorePriority::kBackground});
    });
  });
}

Result<std::vector<SlotNumber>> StreamObjects::ListSlots(TimePoint deadline) const {
  const std::string prefix = MakeSlotPathPrefix(stream_id_);
  std::vector<SlotNumber> slots;
  std::string last_path;
  const auto list_page = [&] {
    return ListPartitionedPaths(store_, prefix, last_path, kListPageSize,
                                {deadline, StorePriority::kBackground});
  };
  while (true) {
    ASSIGN_OR_RETURN(const ObjectListing listing, RetryTransientErrors(deadline, list_page));
    for (const ObjectInfo& object : listing.objects) {
      SlotNumber slot = 0;
      if (absl::SimpleAtoi(object.key.substr(prefix.size()), &slot)) slots.push_back(slot);
      last_path = object.key;
    }
    if (!listing.is_truncated) return slots;
  }
}

Status StreamObjects::CreateTrimMark(const TrimMark& mark, const StoreContext& context) const {
  const std::string key = MakeTrimMarkKey(stream_id_);
  ASSIGN_OR_RETURN(const auto other_bytes,
                   CreateObject(key, ShareBytes(EncodeObject(mark)), context));
  if (other_bytes) return MakeError(ErrorCode::kInternal, "object {} already exists", key);
  // C6: after the mark, so that a stream marker without a mark proves the loss of that mark.
  RETURN_IF_ERROR(
      CreateObject(MakePartitionedKey(std::string(kStreamMarkerPrefix) + stream_id_.ToString()),
                   ShareBytes(EncodeEnvelope(kStreamMarkerFormat, "")), context));
  return {};
}

Result<bool> StreamObjects::IsListed(const StoreContext& context) const {
  for (const std::string_view prefix : {kTrimMarkPrefix, kStreamMarkerPrefix}) {
    const std::string key = MakePartitionedKey(std::string(prefix) + stream_id_.ToString());
    ASSIGN_OR_RETURN(const auto object, ReadObject(key, context));
    if (object) return true;
  }
  return false;
}

Status StreamObjects::CopyStreamMarker(const StoreContext& context) const {
  return store_.CopyObject(
      MakePartitionedKey(std::string(kStreamMarkerPrefix) + stream_id_.ToString()),
      "cluster/stream-marker-copy", context);
}

Result<TrimMark> StreamObjects::ReadTrimMark(const StoreContext& context, std::string* etag) const {
  const std::string key = MakeTrimMarkKey(stream_id_);
  ASSIGN_OR_RETURN(const auto object, ReadObject(key, context));
  if (!object) return MakeError(ErrorCode::kCorrupt, "trim mark {} is missing", key);
  ASSIGN_OR_RETURN(TrimMark mark, DecodeObject<TrimMark>(object->bytes, key));
  if (mark.stream_id != stream_id_ || mark.window == 0 || mark.window > kMaxWindow ||
      mark.lease_duration <= 0s || mark.lease_duration > kMaxLeaseDuration) {
    return MakeError(ErrorCode::kCorrupt,
                     "trim mark {} has stream {}, window {} and a lease of {} s", key,
                     mark.stream_id.ToString(), mark.window, ToSeconds(mark.lease_duration));
  }
  if (etag != nullptr) *etag = object->etag;
  return mark;
}

Status StreamObjects::RaiseTrimMark(SlotNumber slot, const StoreContext& context) const {
  const std::string key = MakeTrimMarkKey(stream_id_);
  return RetryTransientErrors(context.deadline, [&]() -> Status {
    std::string etag;
    ASSIGN_OR_RETURN(TrimMark mark, ReadTrimMark(context, &etag));
    if (mark.first_retained_slot >= slot) return {};
    mark.first_retained_slot = slot;
    const auto new_etag = store_.PutObject(key, ShareBytes(EncodeObject(mark)),
                                           PutCondition::RequireEtag(etag), context);
    if (new_etag.HasError(ErrorCode::kPreconditionFailed)) {
      return MakeError(ErrorCode::kUnavailable, "trim mark {} changed concurrently", key);
    }
    if (!new_etag) return std::unexpected(new_etag.error());
    return {};
  });
}

std::optional<Duration> StreamObjects::GetSmallWriteLatency() const {
  const StoreMonitor* const monitor = store_.GetMonitor();
  return monitor != nullptr ? monitor->GetSmallWriteLatency() : std::nullopt;
}

}  // namespace wakedb
