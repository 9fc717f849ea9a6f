#include "storage/cache/extent_map.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr uint64_t kMaxFileBytes = uint64_t{1} << 56;
// Bounds what a damaged header can make a reader allocate.
constexpr uint64_t kMaxPackBytes = 256 * kMiB;

uint64_t GetFingerprint(const ExtentMap::Object& object) { return object.info.fingerprint; }

// Returns the extents that end after `offset`.
std::span<const ExtentMap::Extent> GetExtentsFrom(const ExtentMap::Object* object,
                                                  uint64_t offset) {
  if (object == nullptr) return {};
  return {std::ranges::upper_bound(object->extents, offset, {}, &ExtentMap::Extent::GetEnd),
          object->extents.end()};
}

void AppendRange(auto& ranges, FileRange range) {
  if (!ranges.empty() && ranges.back().offset + ranges.back().size == range.offset) {
    ranges.back().size += range.size;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace

uint64_t ExtentMap::Object::CountStoredBytes() const {
  uint64_t size_bytes = 0;
  for (const Extent& extent : extents) size_bytes += extent.size;
  return size_bytes;
}

bool ExtentMap::IsValid() const {
  if (end_offset_ < kMaxCacheHeaderBytes || end_offset_ > kMaxFileBytes ||
      end_offset_ % kSectorBytes != 0 ||
      std::ranges::adjacent_find(objects_, std::greater_equal(), GetFingerprint) !=
          objects_.end()) {
    return false;
  }
  return std::ranges::all_of(objects_, [&](const Object& object) {
    const uint64_t size_bytes = object.info.size_bytes;
    uint64_t offset = 0;
    const auto is_valid_extent = [&](const Extent& extent) {
      return extent.offset >= std::exchange(offset, extent.GetEnd()) && extent.size > 0 &&
             extent.size <= size_bytes && extent.offset <= size_bytes - extent.size &&
             extent.file_offset % kSectorBytes == 0 && extent.file_offset >= kMaxCacheHeaderBytes &&
             extent.file_offset < end_offset_ && extent.size <= end_offset_ - extent.file_offset;
    };
    return size_bytes <= (object.info.storage_id == StorageId() ? kMaxPackBytes : kMaxFileBytes) &&
           std::ranges::all_of(object.extents, is_valid_extent);
  });
}

const ExtentMap::Object* ExtentMap::FindObject(uint64_t fingerprint) const {
  const auto object = std::ranges::lower_bound(objects_, fingerprint, {}, GetFingerprint);
  return object != objects_.end() && GetFingerprint(*object) == fingerprint ? &*object : nullptr;
}

absl::InlinedVector<FileRange, 1> ExtentMap::LocateRange(uint64_t fingerprint,
                                                         ByteRange range) const {
  absl::InlinedVector<FileRange, 1> parts;
  for (const Extent& extent : GetExtentsFrom(FindObject(fingerprint), range.offset)) {
    if (extent.offset > range.offset) break;
    const uint64_t size = std::min(range.size, extent.GetEnd() - range.offset);
    AppendRange(parts, {extent.file_offset + range.offset - extent.offset, size});
    range = {range.offset + size, range.size - size};
    if (range.size == 0) return parts;
  }
  return {};
}

std::vector<ByteRange> ExtentMap::FindGaps(uint64_t fingerprint, ByteRange range) const {
  std::vector<ByteRange> gaps;
  uint64_t offset = range.offset;
  const uint64_t end = range.offset + range.size;
  for (const Extent& extent : GetExtentsFrom(FindObject(fingerprint), offset)) {
    if (extent.offset >= end) break;
    if (extent.offset > offset) gaps.push_back({offset, extent.offset - offset});
    offset = extent.GetEnd();
  }
  if (offset < end) gaps.push_back({offset, end - offset});
  return gaps;
}

size_t ExtentMap::CountExtents() const {
  size_t count = 0;
  for (const Object& object : objects_) count += object.extents.size();
  return count;
}

uint64_t ExtentMap::CountAllocatedBytes() const {
  uint64_t size_bytes = 0;
  for (const Object& object : objects_) {
    for (const Extent& extent : object.extents) size_bytes += RoundUpToSector(extent.size);
  }
  return size_bytes;
}

std::vector<FileRange> ExtentMap::ClaimUnusedRanges(uint64_t file_size_bytes) {
  end_offset_ = std::max(end_offset_, RoundUpToSector(file_size_bytes));
  std::vector<FileRange> used_ranges = {{end_offset_, 0}};
  for (const Object& object : objects_) {
    for (const Extent& extent : object.extents)
      used_ranges.push_back({extent.file_offset, RoundUpToSector(extent.size)});
  }
  std::ranges::sort(used_ranges, {}, &FileRange::offset);
  std::vector<FileRange> ranges;
  for (uint64_t offset = kMaxCacheHeaderBytes; const FileRange& used : used_ranges) {
    if (used.offset > offset) ranges.push_back({offset, used.offset - offset});
    offset = std::max(offset, used.offset + used.size);
  }
  return ranges;
}

uint64_t ExtentMap::AllocateRange(uint64_t size_bytes) {
  return std::exchange(end_offset_, end_offset_ + RoundUpToSector(size_bytes));
}

bool ExtentMap::AddExtent(const CachedObjectInfo& info, const Extent& extent) {
  auto object = std::ranges::lower_bound(objects_, info.fingerprint, {}, GetFingerprint);
  if (object == objects_.end() || GetFingerprint(*object) != info.fingerprint)
    object = objects_.insert(object, {info});
  if (object->info.size_bytes != info.size_bytes) return false;
  const auto next = std::ranges::upper_bound(object->extents, extent.offset, {}, &Extent::GetEnd);
  if (next != object->extents.end() && next->offset < extent.GetEnd()) return false;
  object->extents.insert(next, extent);
  return true;
}

void ExtentMap::EraseObject(uint64_t fingerprint, std::vector<FileRange>& freed_ranges) {
  const Object* const object = FindObject(fingerprint);
  if (object == nullptr) return;
  for (const Extent& extent : object->extents)
    AppendRange(freed_ranges, {extent.file_offset, RoundUpToSector(extent.size)});
  objects_.erase(objects_.begin() + (object - objects_.data()));
}

}  // namespace wakedb
