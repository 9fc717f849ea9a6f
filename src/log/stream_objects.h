#pragma once

#include "log/chunk_budget.h"
#include "log/segment.h"
#include "store/object_store.h"

namespace wakedb {

inline constexpr size_t kMaxDeleteConcurrency = 64;
inline constexpr uint32_t kMaxWindow = 4096;
inline constexpr Duration kMaxLeaseDuration = 24h;

struct TrimMark {
  static constexpr ObjectFormat kFormat = {"WTRM", 1};

  StreamId stream_id;
  SlotNumber first_retained_slot = 0;
  uint32_t window = 0;
  Duration lease_duration{};
  std::string writer_region;
  std::string writer_node_id;

  WAKEDB_FIELDS(stream_id, first_retained_slot, window, lease_duration, writer_region,
                writer_node_id)
};

std::string MakeTrimMarkKey(StreamId stream_id);

// Returns every stream that was ever created in `store`, because trim marks are never deleted (G2).
// Stream markers name those whose trim mark is lost.
Result<std::vector<StreamId>> ListAllStreams(ObjectStore& store, const StoreContext& context);

// The slots and the trim mark of one stream. Each call repeats requests that decide nothing until
// the deadline of `context`. Thread-safe. `store` must outlive it.
class StreamObjects {
 public:
  StreamObjects(ObjectStore& store, StreamId stream_id) : store_(store), stream_id_(stream_id) {}

  StreamId GetId() const { return stream_id_; }

  Result<SlotContent> ReadSlot(SlotNumber slot, const StoreContext& context) const;
  // Reads the header and, within `budget`, the chunks of a small segment. Any suffix of the chunks
  // and the trailer may be absent. `expects_copies` makes a summary's trailer likely to be present.
  Result<SlotContent> ReadSlotPrefix(SlotNumber slot, ChunkBudget& budget, bool expects_copies,
                                     const StoreContext& context) const;
  // Returns the records of one chunk of `segment` from the store. A missing object is kCorrupt.
  Result<std::vector<RecordRef>> FetchChunk(const SlotContent& segment, size_t index,
                                            const StoreContext& context) const;
  // A2: creates `slot` unless it exists. Returns nothing if the slot then holds `bytes`, and
  // otherwise the content that it holds instead.
  Result<std::optional<SlotContent>> CreateSlot(SlotNumber slot, const SharedBytes& bytes,
                                                const StoreContext& context) const;
  // G2: replaces the segment in `slot`, which must be above `e` in a closed stream, with a seal.
  Status EraseSegment(SlotNumber slot, const StoreContext& context) const;
  // G2: all of `slots` must be below the stored trim mark.
  Status DeleteSlots(const std::vector<SlotNumber>& slots, TimePoint deadline,
                     size_t concurrency = kMaxDeleteConcurrency) const;
  // Uses LIST, so it is only for garbage collection.
  Result<std::vector<SlotNumber>> ListSlots(TimePoint deadline) const;

  // Also stores the stream marker.
  Status CreateTrimMark(const TrimMark& mark, const StoreContext& context) const;
  // Whether ListAllStreams() includes this stream.
  Result<bool> IsListed(const StoreContext& context) const;
  // Succeeds only if the stream marker exists, which implies IsListed(). It sends no GET.
  Status CopyStreamMarker(const StoreContext& context) const;
  // A missing mark is kCorrupt, because marks are never deleted (G2).
  Result<TrimMark> ReadTrimMark(const StoreContext& context, std::string* etag = nullptr) const;
  // Succeeds once the stored mark is at least `slot`.
  Status RaiseTrimMark(SlotNumber slot, const StoreContext& context) const;

  // Nullopt if the store has no recent measurement.
  std::optional<Duration> GetSmallWriteLatency() const;

 private:
  // Returns nothing for a missing key.
  Result<std::optional<StoredObject>> ReadObject(const std::string& key,
                                                 const StoreContext& context,
                                                 std::optional<ByteRange> range = {}) const;
  // Returns the bytes of `key` if they differ from `bytes`.
  Result<std::optional<std::string>> CreateObject(const std::string& key, const SharedBytes& bytes,
                                                  const StoreContext& context) const;

  ObjectStore& store_;
  StreamId stream_id_;
};

}  // namespace wakedb
