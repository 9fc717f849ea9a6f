#include "log/segment_encoder.h"

namespace wakedb {
namespace {

// Larger segments are compressed on the thread pool, so that they do not delay the worker.
constexpr size_t kMaxInlineEncodingBytes = 64 * kKiB;
// Bounds the size of the summary slot that follows a stalled PUT.
constexpr uint64_t kMaxSummarizedSlotCount = 2 * kSlotGroupSize;

}  // namespace

SharedBytes SegmentEncoder::EncodeBatch(SegmentBatch batch) {
  SlotRecords& new_records = *batch.parts.back();
  EncodedRuns encoded;
  const auto encode_runs = [&] { encoded = EncodeRuns(new_records.runs); };
  if (new_records.byte_count > kMaxInlineEncodingBytes) {
    RunBlocking(encode_runs);
  } else {
    encode_runs();
  }
  new_records.encoded.SetValue(std::move(encoded));
  std::vector<const EncodedRuns*> parts;
  parts.reserve(batch.parts.size());
  for (const auto& part : batch.parts) parts.push_back(part->encoded.WaitForValue());

  const SlotHeader& header = batch.header;
  const SlotNumber group_offset = header.slot % kSlotGroupSize;
  SegmentCopies copies;
  if (group_offset == kSlotGroupSize - 1) {
    copies = TakeCopies(batch.first_copied_slot, header.confirmed_watermark);
  } else if (parts.back()->chunk_bytes.size() <= max_copy_bytes_) {
    // A summary slot has no copy, so its successor's keeps the records that it repeats.
    pending_copies_[header.slot] =
        AssembleSegment(header, group_offset == 0 ? parts : std::vector{parts.back()});
  }
  return ShareBytes(AssembleSegment(std::move(batch.header), parts, std::move(copies)));
}

SegmentCopies SegmentEncoder::TakeCopies(SlotNumber first_slot, SlotNumber end_slot) {
  SegmentCopies copies;
  while (!pending_copies_.empty() && pending_copies_.begin()->first < end_slot) {
    const auto entry = pending_copies_.extract(pending_copies_.begin());
    if (entry.key() >= first_slot && end_slot - entry.key() <= kMaxSummarizedSlotCount)
      copies.emplace_back(entry.key(), std::move(entry.mapped()));
  }
  return copies;
}

}  // namespace wakedb
