#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "runtime/cache_directory.h"
#include "storage/stored_snapshot.h"
#include "store/object_store.h"

namespace wakedb {

// The start of a cache file is reserved for its header.
inline constexpr uint64_t kMaxCacheHeaderBytes = 4 * kMiB;

// A layer, or a wake pack.
struct CachedObjectInfo {
  // That of the layer, or the PackKind.
  uint64_t fingerprint = 0;
  uint64_t size_bytes = 0;
  // LayerId::database_id. Zero for a pack.
  StorageId storage_id;

  WAKEDB_FIELDS(fingerprint, size_bytes, storage_id)
};

// Where one file holds which ranges of which objects. The file is only appended to, so a wake's
// blocks take one write, and an old header never names another object's bytes. Each extent starts a
// sector, so that it can be discarded by itself.
class ExtentMap {
 public:
  struct Extent {
    uint64_t GetEnd() const { return offset + size; }

    // Within the object.
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t file_offset = 0;

    WAKEDB_FIELDS(offset, size, file_offset)
  };
  struct Object {
    uint64_t CountStoredBytes() const;

    CachedObjectInfo info;
    // Ascending and disjoint.
    std::vector<Extent> extents;

    WAKEDB_FIELDS(info, extents)
  };

  // Whether a decoded map has the invariants that the other functions need.
  bool IsValid() const;

  // Ascending by fingerprint.
  const std::vector<Object>& GetObjects() const { return objects_; }
  const Object* FindObject(uint64_t fingerprint) const;
  // Returns the parts of the file that make up `range`, or none if one of its bytes is missing.
  absl::InlinedVector<FileRange, 1> LocateRange(uint64_t fingerprint, ByteRange range) const;
  std::vector<ByteRange> FindGaps(uint64_t fingerprint, ByteRange range) const;
  size_t CountExtents() const;
  uint64_t CountAllocatedBytes() const;

  // Returns all sectors between the header and `file_size_bytes` that no extent uses. They are not
  // allocated afterwards.
  std::vector<FileRange> ClaimUnusedRanges(uint64_t file_size_bytes);
  // Returns the offset of sectors that have never been allocated.
  uint64_t AllocateRange(uint64_t size_bytes);
  // Returns false, and changes nothing, if the object already has a part of it or another size.
  bool AddExtent(const CachedObjectInfo& info, const Extent& extent);
  // Appends the sectors that it had to `freed_ranges`.
  void EraseObject(uint64_t fingerprint, std::vector<FileRange>& freed_ranges);

  WAKEDB_FIELDS(end_offset_, objects_)

 private:
  uint64_t end_offset_ = kMaxCacheHeaderBytes;
  std::vector<Object> objects_;
};

}  // namespace wakedb
