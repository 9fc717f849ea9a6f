#include "database/backup/backup_log_reader.h"

#include <algorithm>

#include "runtime/sync.h"
#include "storage/page.h"

namespace wakedb {
namespace {

Result<std::vector<ListedSegment>> ListRestoreSegments(ObjectStore& store,
                                                       const BackupRecord& record, Lsn start_lsn,
                                                       const StoreContextSource& make_context) {
  std::vector<std::pair<StreamId, BackupSlotRange>> ranges;
  for (const BackupLogEntry& entry : record.logs) {
    for (const BackupSlotRange& range : entry.GetRestoreRanges()) {
      if (!range.max_lsn || *range.max_lsn > start_lsn) ranges.emplace_back(entry.log_id, range);
    }
  }
  std::vector<ListedSegment> segments;
  const auto append_page = [&](std::span<const ListedSegment> page) {
    segments.insert(segments.end(), page.begin(), page.end());
    return Status();
  };
  RETURN_IF_ERROR(RunConcurrently(ranges.size(), kSegmentReadConcurrency, [&](size_t index) {
    const auto& [log_id, range] = ranges[index];
    return ListSegments(store, log_id, range, make_context, append_page);
  }));
  return segments;
}

}  // namespace

Result<BackupLogReader> BackupLogReader::OpenReader(ObjectStore& store, const BackupRecord& record,
                                                    Lsn start_lsn,
                                                    const StoreContextSource& make_context) {
  BackupLogReader reader(store, record.database_id, start_lsn);
  ASSIGN_OR_RETURN(const std::vector<ListedSegment> segments,
                   ListRestoreSegments(store, record, start_lsn, make_context));
  ASSIGN_OR_RETURN(const UnreadableSegments unreadable,
                   reader.ReadDirectories(segments, make_context));
  const auto extend_run = [](const RecordRange& range, Lsn& last_lsn) {
    if (range.first_lsn <= last_lsn + 1) last_lsn = std::max(last_lsn, range.last_lsn);
  };
  reader.last_lsn_ = reader.last_reportable_lsn_ = start_lsn;
  for (const Chunk& chunk : reader.chunks_) {
    extend_run(chunk.range, reader.last_lsn_);
    if (chunk.segment.has_receipt || !chunk.segment.ExpectsReceipt())
      extend_run(chunk.range, reader.last_reportable_lsn_);
  }
  RETURN_IF_ERROR(reader.FindLosses(segments, unreadable, make_context));
  reader.DropFinishedChunks();
  return reader;
}

Result<BackupLogReader::UnreadableSegments> BackupLogReader::ReadDirectories(
    std::span<const ListedSegment> segments, const StoreContextSource& make_context) {
  UnreadableSegments unreadable;
  const auto read_directory = [&](size_t segment_index) -> Status {
    const ListedSegment& segment = segments[segment_index];
    ASSIGN_OR_RETURN(const SlotContent content,
                     ReadSegmentHeader(*store_, segment.log_id, segment.slot, make_context()));
    if (content.kind != SlotKind::kSegment) unreadable[segment_index] = content.kind;
    for (size_t index = 0; index < content.header.directory.size(); ++index) {
      if (content.header.directory[index].database_id != database_id_) continue;
      chunks_.push_back({segment, content.header.directory[index], content.header.chunks[index]});
      chunks_.back().info.offset += content.body_offset;
    }
    return {};
  };
  RETURN_IF_ERROR(RunConcurrently(segments.size(), kSegmentReadConcurrency, read_directory));
  std::ranges::sort(chunks_, {}, [](const Chunk& chunk) { return chunk.range.first_lsn; });
  return unreadable;
}

Status BackupLogReader::FindLosses(std::span<const ListedSegment> segments,
                                   const UnreadableSegments& unreadable,
                                   const StoreContextSource& make_context) {
  // By log: the last slot with a commit up to `last_lsn_`, and the first chunk after that LSN.
  std::map<StreamId, SlotNumber> last_slots;
  std::map<StreamId, ListedSegment> segments_after_gap;
  for (const Chunk& chunk : chunks_) {
    const ListedSegment& segment = chunk.segment;
    if (chunk.range.last_lsn <= last_lsn_) {
      last_slots[segment.log_id] = std::max(last_slots[segment.log_id], segment.slot);
    } else if (segment.has_receipt) {
      segments_after_gap.emplace(segment.log_id, segment);
    }
  }
  std::vector<std::pair<ListedSegment, SlotKind>> suspects;
  suspects.reserve(unreadable.size() + segments_after_gap.size());
  for (const auto& [index, kind] : unreadable) suspects.emplace_back(segments[index], kind);
  // Their receipts tell a gap that the log never had, such as a bulk commit, from a lost segment
  // whose own receipt is lost too.
  for (const auto& [log_id, segment] : segments_after_gap)
    suspects.emplace_back(segment, SlotKind::kSegment);

  return RunConcurrently(suspects.size(), kSegmentReadConcurrency, [&](size_t index) -> Status {
    const auto& [segment, kind] = suspects[index];
    const std::string description = fmt::format(
        "{} {} is {}", kind == SlotKind::kSegment ? "a segment before object" : "object",
        segment.MakeKey(), kind == SlotKind::kDamaged ? "damaged" : "missing");
    ASSIGN_OR_RETURN(const auto stored_runs, ReadReceipt(*store_, segment, make_context()));
    if (stored_runs) {
      for (const RecordRange& run : *stored_runs) {
        if (run.database_id == database_id_)
          losses_.push_back({run.first_lsn, run.last_lsn, description});
      }
    } else if (kind == SlotKind::kDamaged && segment.slot >= last_slots[segment.log_id]) {
      // A database's LSNs ascend within a log, so an earlier slot has no later commit.
      losses_.push_back({0, UINT64_MAX, description});
    }
    return {};
  });
}

Result<std::vector<RecordRef>> BackupLogReader::ReadRecords(
    size_t max_bytes, const StoreContextSource& make_context) {
  std::vector<RecordRef> records;
  for (size_t size_bytes = 0; HasRecords() && size_bytes < max_bytes; DropFinishedChunks()) {
    if (!chunks_.front().frame) RETURN_IF_ERROR(FetchFrames(max_bytes - size_bytes, make_context));
    const Chunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    Result<std::vector<RecordRef>> decoded;
    RunCpuTask(chunk.frame->size(), [&] {
      decoded =
          DecodeChunkFrame({.directory = {chunk.range}, .chunks = {chunk.info}}, 0, *chunk.frame);
    });
    if (!decoded) {
      losses_.push_back({chunk.range.first_lsn, chunk.range.last_lsn,
                         fmt::format("object {} is {}", chunk.segment.MakeKey(),
                                     chunk.frame->empty() ? "missing" : "damaged")});
      continue;
    }
    for (RecordRef& record : *decoded) {
      if (record->commit.lsn != next_lsn_) continue;
      ++next_lsn_;
      size_bytes += sizeof(LogRecord) + record->payload.size();
      records.push_back(std::move(record));
    }
  }
  return records;
}

Status BackupLogReader::CheckIsComplete() const {
  for (const Loss& loss : losses_) {
    if (loss.first_lsn <= next_lsn_ && next_lsn_ <= loss.last_lsn) {
      return MakeError(ErrorCode::kCorrupt, "the backup log cannot be read from LSN {} on: {}",
                       next_lsn_, loss.description);
    }
  }
  return {};
}

Status BackupLogReader::FetchFrames(size_t max_bytes, const StoreContextSource& make_context) {
  size_t count = 0;
  for (size_t size_bytes = 0; count < chunks_.size() && size_bytes < max_bytes &&
                              chunks_[count].range.first_lsn <= last_lsn_;
       ++count)
    size_bytes += chunks_[count].info.size;
  return RunConcurrently(count, kSegmentReadConcurrency, [&](size_t index) -> Status {
    Chunk& chunk = chunks_[index];
    if (chunk.frame) return {};
    Result<StoredObject> object = store_->GetObject(
        chunk.segment.MakeKey(), ByteRange{chunk.info.offset, chunk.info.size}, make_context());
    if (!object.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(object);
    chunk.frame = object ? std::move(object->bytes) : "";
    return {};
  });
}

void BackupLogReader::DropFinishedChunks() {
  while (!chunks_.empty() && chunks_.front().range.last_lsn < next_lsn_) chunks_.pop_front();
}

}  // namespace wakedb
