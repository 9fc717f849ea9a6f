#include "log/record_erasure.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "log/stream_objects.h"
#include "runtime/memory_budget.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr size_t kSlotConcurrency = 64;
// A smaller object is read whole without a look at its header.
constexpr uint64_t kMaxDirectReadBytes = 64 * kKiB;

class RecordEraser {
 public:
  RecordEraser(ObjectStore& store, DatabaseId database_id, const StoreContext& context)
      : store_(store), database_id_(database_id), context_(context) {}

  Status EraseRecords(StreamId stream_id, SlotNumber slot, uint64_t size_bytes) {
    if (size_bytes <= kMaxDirectReadBytes) return RewriteSlot(stream_id, slot, size_bytes);
    // The header of a summary slot does not list the records in its copies.
    if (slot % kSlotGroupSize != kSlotGroupSize - 1) {
      ASSIGN_OR_RETURN(
          const SlotContent prefix,
          StreamObjects(store_, stream_id).ReadSlotPrefix(slot, *no_chunks_, false, context_));
      if (std::ranges::count(prefix.header.directory, database_id_, &RecordRange::database_id) == 0)
        return {};
    }
    large_slot_permits_.AcquirePermit();
    Status status = RewriteSlot(stream_id, slot, size_bytes);
    large_slot_permits_.ReleasePermit();
    return status;
  }

 private:
  Status RewriteSlot(StreamId stream_id, SlotNumber slot, uint64_t size_bytes) {
    // For the object, and its decoded form.
    MemoryReservation reservation;
    RETURN_IF_ERROR(reservation.GrowTo(2 * size_bytes));
    const std::string key = MakeSlotKey(stream_id, slot);
    Result<StoredObject> object = store_.GetObject(key, std::nullopt, context_);
    if (object.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(object);
    if (!EraseChunks(object->bytes, stream_id, slot, database_id_)) return {};
    // The condition keeps a seal (G2) and another purge's zeros.
    RETURN_IF_ERROR(store_.PutObject(key, ShareBytes(std::move(object->bytes)),
                                     PutCondition::RequireEtag(object->etag), context_));
    // Some stores accept the condition on a slot that a trim has deleted. The old bytes may hold
    // records that another purge no longer found.
    const StreamObjects objects(store_, stream_id);
    const Result<TrimMark> mark = objects.ReadTrimMark(context_);
    if (mark.HasError(ErrorCode::kCorrupt)) return {};
    RETURN_IF_ERROR(mark);
    return slot < mark->first_retained_slot ? store_.DeleteObject(key, context_) : Status();
  }

  ObjectStore& store_;
  const DatabaseId database_id_;
  const StoreContext& context_;
  const std::shared_ptr<ChunkBudget> no_chunks_ = std::make_shared<ChunkBudget>(0);
  Semaphore large_slot_permits_{8};
};

}  // namespace

Result<std::vector<ListedSegment>> ListSegments(ObjectStore& store, const StoreContext& context) {
  std::vector<ListedSegment> segments;
  const auto visit_object = [&](const ObjectInfo& object) -> Status {
    const std::vector<std::string> components = absl::StrSplit(object.key, '/');
    SlotNumber slot = 0;
    if (components.size() != 3 || !absl::SimpleAtoi(components[2], &slot)) return {};
    const std::optional<StreamId> stream_id = UniqueId::ParseHex(components[1]);
    if (stream_id && object.size != EncodeSeal(*stream_id, slot).size())
      segments.push_back({*stream_id, slot, object.size});
    return {};
  };
  RETURN_IF_ERROR(VisitPartitionedPaths(store, "log/", kPartitionCount, context, visit_object));
  return segments;
}

std::vector<StreamId> CollectStreamIds(std::span<const ListedSegment> segments) {
  std::set<StreamId> stream_ids;
  for (const ListedSegment& segment : segments) stream_ids.insert(segment.stream_id);
  return {stream_ids.begin(), stream_ids.end()};
}

Status EraseRecordsInSegments(ObjectStore& store, DatabaseId database_id,
                              std::span<const ListedSegment> segments,
                              const StoreContext& context) {
  RecordEraser eraser(store, database_id, context);
  return RunConcurrently(segments.size(), kSlotConcurrency, [&](size_t index) {
    const auto& [stream_id, slot, size_bytes] = segments[index];
    // Repeating the whole scan could meet another slot that a trim is deleting.
    Status status;
    do {
      status = eraser.EraseRecords(stream_id, slot, size_bytes);
    } while (status.HasError(ErrorCode::kPreconditionFailed) && GetTime() < context.deadline);
    return status;
  });
}

}  // namespace wakedb
