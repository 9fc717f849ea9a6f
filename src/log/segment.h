#pragma once

// The encoding of a log slot (docs/formats/log.md): a checksummed header, then one separately
// compressed and checksummed chunk per run of a database's records, so that damage to a chunk
// affects one database.

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/envelope.h"
#include "log/record.h"

namespace wakedb {

inline constexpr size_t kMaxRecordPayloadBytes = 64 * kMiB;

struct ChunkInfo {
  // From the end of the header.
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;

  WAKEDB_FIELDS(offset, size, checksum)
};

struct SlotHeader {
  static constexpr ObjectFormat kFormat = {"WLOG", 1};

  StreamId stream_id;
  SlotNumber slot = 0;
  bool is_seal = false;
  // Every slot below it was confirmed before this one was attempted.
  SlotNumber confirmed_watermark = 0;
  std::vector<RecordRange> directory;
  // The directory of `slot - 1`. If that object is lost, it tells which databases are affected.
  std::vector<RecordRange> previous_directory;
  // One per entry of `directory`.
  std::vector<ChunkInfo> chunks;

  WAKEDB_FIELDS(stream_id, slot, is_seal, confirmed_watermark, directory, previous_directory,
                chunks)
};

// Follows the chunks of a segment that repeats records. It only saves a reader requests.
struct SegmentTrailer {
  static constexpr ObjectFormat kFormat = {"WREP", 1};

  uint64_t repeated_slot_count = 0;

  WAKEDB_FIELDS(repeated_slot_count)
};

// The last slot of each group of this many is a summary slot.
inline constexpr uint64_t kSlotGroupSize = 16;

// Encoded segments with their slots.
using SegmentCopies = std::vector<std::pair<SlotNumber, std::string>>;

// The trailer of a summary slot, which lets a takeover read one slot per group.
struct SummaryTrailer {
  static constexpr ObjectFormat kFormat = {"WSUM", 1};

  uint64_t repeated_slot_count = 0;
  // Segments below the watermark. They may omit their repeated records, because the slots that
  // those were assigned to are confirmed too.
  SegmentCopies segment_copies;

  WAKEDB_FIELDS(repeated_slot_count, segment_copies)
};

enum class SlotKind : uint8_t { kEmpty, kSegment, kSeal, kDamaged };

struct SlotContent {
  SlotKind kind = SlotKind::kEmpty;
  SlotHeader header;
  // Still compressed, and not yet verified.
  std::string chunk_bytes;
  // It holds all records of this many slots before it (A6). 0 if its trailer is unreadable.
  uint64_t repeated_slot_count = 0;
  SegmentCopies segment_copies;
  // For kDamaged: why the header is unreadable. It names the object.
  std::string damage_description;
  // Where the chunks start in the slot's object. 0 for a copy, which has another layout.
  uint64_t body_offset = 0;

  bool MayHoldSegment() const { return kind == SlotKind::kSegment || kind == SlotKind::kDamaged; }
};

std::string MakeSlotPathPrefix(StreamId stream_id);
std::string MakeSlotKey(StreamId stream_id, SlotNumber slot);

// `records` is a non-empty run of consecutive records of one database and epoch.
RecordRange GetRecordRange(const std::vector<RecordRef>& records);

// Runs of records, compressed once for all the segments that hold them.
struct EncodedRuns {
  std::vector<RecordRange> directory;
  std::vector<ChunkInfo> chunks;
  std::string chunk_bytes;
};

EncodedRuns EncodeRuns(const std::vector<std::vector<RecordRef>>& runs);

// Fills in `header.directory` and `header.chunks` from the concatenation of `parts`, which are the
// records of consecutive slots up to `header.slot`.
std::string AssembleSegment(SlotHeader header, const std::vector<const EncodedRuns*>& parts,
                            SegmentCopies segment_copies = {});
std::string EncodeSeal(StreamId stream_id, SlotNumber slot);

// An object whose header is invalid, or names another stream or slot, is kDamaged.
SlotContent DecodeSlot(std::string bytes, StreamId stream_id, SlotNumber slot);

// Removes the copies from `segment`, and returns the valid ones.
std::vector<SlotContent> TakeSegmentCopies(SlotContent& segment);

// G6: overwrites the database's chunks in the slot's object `bytes` with zeros, also those in its
// copies of other segments. No offset changes. Returns whether `bytes` changed.
bool EraseChunks(std::string& bytes, StreamId stream_id, SlotNumber slot, DatabaseId database_id);

// Returns the records of `segment.header.directory[index]`, or kCorrupt naming the object.
Result<std::vector<RecordRef>> DecodeChunk(const SlotContent& segment, size_t index);
// The same for a chunk whose stored bytes are `frame`.
Result<std::vector<RecordRef>> DecodeChunkFrame(const SlotHeader& header, size_t index,
                                                std::string_view frame);

}  // namespace wakedb
