#include "log/segment.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/compression.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

// A segment exceeds its target size, which is at most one maximal record, by at most one record.
constexpr size_t kMaxChunkBytes = 3 * kMaxRecordPayloadBytes;
// A smaller chunk gets a negative zstd level, which builds no Huffman table: half the CPU time for
// 7% more bytes (journal/commit-cost.md).
constexpr size_t kMinHuffmanChunkBytes = 8 * kKiB;

std::string EncodeHeader(const SlotHeader& header) { return SerializeValue(EncodeObject(header)); }

Result<SlotHeader> DecodeHeader(std::string_view bytes, StreamId stream_id, SlotNumber slot) {
  const std::string key = MakeSlotKey(stream_id, slot);
  ASSIGN_OR_RETURN(SlotHeader header, DecodeObject<SlotHeader>(bytes, key));
  if (header.stream_id != stream_id || header.slot != slot) {
    return MakeError(ErrorCode::kCorrupt, "object {} holds slot {} of stream {}", key, header.slot,
                     header.stream_id.ToString());
  }
  if (header.chunks.size() != header.directory.size() || header.confirmed_watermark > slot) {
    return MakeError(ErrorCode::kCorrupt, "object {} has an inconsistent header", key);
  }
  return header;
}

SummaryTrailer DecodeTrailer(const SlotHeader& header, std::string_view body) {
  if (header.chunks.empty()) return {};
  const uint64_t offset = header.chunks.back().offset + header.chunks.back().size;
  if (offset >= body.size()) return {};
  body.remove_prefix(offset);
  const auto plain_trailer = DecodeObject<SegmentTrailer>(body, "trailer");
  SummaryTrailer trailer =
      plain_trailer ? SummaryTrailer{plain_trailer->repeated_slot_count}
                    : DecodeObject<SummaryTrailer>(body, "trailer").value_or(SummaryTrailer());
  if (trailer.repeated_slot_count > header.slot - header.confirmed_watermark) return {};
  return trailer;
}

// Returns whether `bytes`, which `segment` was decoded from, changed.
bool EraseOwnChunks(std::string& bytes, const SlotContent& segment, DatabaseId database_id) {
  bool is_changed = false;
  for (size_t index = 0; index < segment.header.chunks.size(); ++index) {
    if (segment.header.directory[index].database_id != database_id) continue;
    const ChunkInfo& chunk = segment.header.chunks[index];
    const std::string_view frame = SliceBytes(segment.chunk_bytes, {chunk.offset, chunk.size});
    if (frame.find_first_not_of('\0') == frame.npos) continue;
    bytes.replace(segment.body_offset + chunk.offset, frame.size(), frame.size(), '\0');
    is_changed = true;
  }
  return is_changed;
}

}  // namespace

std::string MakeSlotPathPrefix(StreamId stream_id) {
  return fmt::format("log/{}/", stream_id.ToString());
}

std::string MakeSlotKey(StreamId stream_id, SlotNumber slot) {
  return MakePartitionedKey(MakeSlotPathPrefix(stream_id) + std::to_string(slot));
}

RecordRange GetRecordRange(const std::vector<RecordRef>& records) {
  const LogRecord& first = *records.front();
  return {first.database_id, first.epoch, first.commit.lsn, records.back()->commit.lsn};
}

EncodedRuns EncodeRuns(const std::vector<std::vector<RecordRef>>& runs) {
  EncodedRuns encoded;
  std::string serialized;
  for (const std::vector<RecordRef>& records : runs) {
    serialized.clear();
    for (const RecordRef& record : records) {
      WriteFields(serialized, record->commit, record->kind, record->payload);
    }
    const std::string frame =
        CompressBytes(serialized, serialized.size() < kMinHuffmanChunkBytes ? -1 : 1);
    encoded.directory.push_back(GetRecordRange(records));
    encoded.chunks.push_back({encoded.chunk_bytes.size(), frame.size(), ComputeChecksum(frame)});
    encoded.chunk_bytes += frame;
  }
  return encoded;
}

std::string AssembleSegment(SlotHeader header, const std::vector<const EncodedRuns*>& parts,
                            SegmentCopies segment_copies) {
  size_t offset = 0;
  for (const EncodedRuns* part : parts) {
    std::ranges::copy(part->directory, std::back_inserter(header.directory));
    for (const ChunkInfo& chunk : part->chunks) {
      header.chunks.push_back({offset + chunk.offset, chunk.size, chunk.checksum});
    }
    offset += part->chunk_bytes.size();
  }
  std::string bytes = EncodeHeader(header);
  const std::string trailer =
      !segment_copies.empty()
          ? EncodeObject(SummaryTrailer{parts.size() - 1, std::move(segment_copies)})
      : parts.size() > 1 ? EncodeObject(SegmentTrailer{parts.size() - 1})
                         : "";
  bytes.reserve(bytes.size() + offset + trailer.size());
  for (const EncodedRuns* part : parts) bytes += part->chunk_bytes;
  bytes += trailer;
  return bytes;
}

std::string EncodeSeal(StreamId stream_id, SlotNumber slot) {
  return EncodeHeader({.stream_id = stream_id, .slot = slot, .is_seal = true});
}

SlotContent DecodeSlot(std::string bytes, StreamId stream_id, SlotNumber slot) {
  ByteReader reader(bytes);
  Result<SlotHeader> header = DecodeHeader(reader.ReadLengthPrefixed(), stream_id, slot);
  if (!header) return {.kind = SlotKind::kDamaged, .damage_description = header.error().message};
  const uint64_t body_offset = bytes.size() - reader.GetRemaining().size();
  bytes.erase(0, body_offset);
  SummaryTrailer trailer = DecodeTrailer(*header, bytes);
  return {.kind = header->is_seal ? SlotKind::kSeal : SlotKind::kSegment,
          .header = std::move(*header),
          .chunk_bytes = std::move(bytes),
          .repeated_slot_count = trailer.repeated_slot_count,
          .segment_copies = std::move(trailer.segment_copies),
          .body_offset = body_offset};
}

std::vector<SlotContent> TakeSegmentCopies(SlotContent& segment) {
  std::vector<SlotContent> copies;
  for (auto& [slot, bytes] : std::exchange(segment.segment_copies, {})) {
    if (slot >= segment.header.confirmed_watermark) continue;
    SlotContent copy = DecodeSlot(std::move(bytes), segment.header.stream_id, slot);
    copy.body_offset = 0;
    if (copy.kind == SlotKind::kSegment) copies.push_back(std::move(copy));
  }
  return copies;
}

bool EraseChunks(std::string& bytes, StreamId stream_id, SlotNumber slot, DatabaseId database_id) {
  SlotContent segment = DecodeSlot(bytes, stream_id, slot);
  const bool has_own_chunk = EraseOwnChunks(bytes, segment, database_id);
  bool has_copied_chunk = false;
  for (auto& [copied_slot, copy] : segment.segment_copies)
    has_copied_chunk |= EraseOwnChunks(copy, DecodeSlot(copy, stream_id, copied_slot), database_id);
  if (!has_copied_chunk) return has_own_chunk;
  const ChunkInfo& last_chunk = segment.header.chunks.back();
  bytes.resize(segment.body_offset + last_chunk.offset + last_chunk.size);
  bytes +=
      EncodeObject(SummaryTrailer{segment.repeated_slot_count, std::move(segment.segment_copies)});
  return true;
}

Result<std::vector<RecordRef>> DecodeChunk(const SlotContent& segment, size_t index) {
  const ChunkInfo& chunk = segment.header.chunks[index];
  return DecodeChunkFrame(segment.header, index,
                          SliceBytes(segment.chunk_bytes, {chunk.offset, chunk.size}));
}

Result<std::vector<RecordRef>> DecodeChunkFrame(const SlotHeader& header, size_t index,
                                                std::string_view frame) {
  const RecordRange& range = header.directory[index];
  const ChunkInfo& chunk = header.chunks[index];
  const auto make_error = [&](std::string_view cause) {
    return MakeError(ErrorCode::kCorrupt,
                     "object {} is damaged at LSNs {} to {} of database {}: {}",
                     MakeSlotKey(header.stream_id, header.slot), range.first_lsn, range.last_lsn,
                     range.database_id.ToString(), cause);
  };

  if (frame.size() < chunk.size) return make_error("the object is truncated");
  if (ComputeChecksum(frame) != chunk.checksum) return make_error("checksum mismatch");
  const Result<std::string> serialized = DecompressBytes(frame, kMaxChunkBytes);
  if (!serialized) return make_error(serialized.error().message);

  std::vector<RecordRef> records;
  ByteReader reader(*serialized);
  for (Lsn lsn = range.first_lsn; lsn <= range.last_lsn; ++lsn) {
    LogRecord record{.database_id = range.database_id, .epoch = range.epoch};
    ReadFields(reader, record.commit, record.kind, record.payload);
    if (reader.HasFailed() || record.commit.lsn != lsn) return make_error("malformed record");
    records.push_back(std::make_shared<const LogRecord>(std::move(record)));
  }
  if (!reader.IsAtEnd()) return make_error("trailing bytes after the last record");
  return records;
}

}  // namespace wakedb
