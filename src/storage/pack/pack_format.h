#pragma once

// A wake pack holds copies of pages and indexes of layers. Layers are immutable and their names are
// never reused (G4), so what a pack states is true whichever manifest it is read with. Its page
// outlines are only hints. See docs/formats/storage.md.

#include <array>
#include <map>
#include <string>
#include <vector>

#include "storage/page.h"
#include "storage/stored_snapshot.h"

namespace wakedb {

// The working set changes in most awake periods, and the larger set of interior pages rarely.
enum PackKind : uint8_t { kWorkingSetPack, kTreePack };
inline constexpr std::array kPackKinds = {kWorkingSetPack, kTreePack};

// With the default `tree_pack_bytes`, more would make the pack's GET too large to be hedged.
inline constexpr size_t kMaxPackedIndexBytes = 2 * kMiB;

// Returns the part of the partitioned path before the database name.
std::string_view GetPackPrefix(PackKind kind);
std::string MakePackKey(PackKind kind, std::string_view database_name);

// A part of a pack's data, which `data` keeps alive.
struct PackedBytes {
  SharedBytes data;
  std::string_view bytes;
};

struct PackedLayer {
  uint64_t fingerprint = 0;
  // 0 if the pack does not hold the layer's index.
  uint32_t index_size = 0;
  uint32_t index_offset = 0;

  WAKEDB_FIELDS(fingerprint, index_size, index_offset)
};

struct PackedPage {
  PageNumber page_number = 0;
  // The image is that of this layer, and no later layer of the directory holds the page.
  uint32_t layer_index = 0;
  uint32_t size = 0;
  // Ascends in the order of AddPage() calls.
  uint32_t offset = 0;

  WAKEDB_FIELDS(page_number, layer_index, size, offset)
};

// The outlines of the pages from `first_page` to the next group's.
struct PackedOutlineGroup {
  PageNumber first_page = 0;
  uint32_t size = 0;
  uint32_t offset = 0;

  WAKEDB_FIELDS(first_page, size, offset)
};

struct PackDirectory {
  // Both describe the snapshot that the pack was built from.
  PageNumber page_count = 0;
  std::vector<PackedLayer> layers;
  // Both are sorted by page number.
  std::vector<PackedPage> pages;
  std::vector<PackedOutlineGroup> outline_groups;
  // Whether a rewrite would add to it, because the build ran out of time.
  bool is_partial = false;

  // Both return null if there is no such entry.
  const PackedLayer* FindLayer(uint64_t fingerprint) const;
  const PackedPage* FindPage(PageNumber page_number) const;

  WAKEDB_FIELDS(page_count, layers, pages, outline_groups, is_partial)
};

struct DecodedPack {
  PackDirectory directory;
  // The whole object. The offsets of the directory are relative to it, and lie within it.
  std::string data;
};

// Verifies the checksum, and decompresses nothing.
Result<DecodedPack> DecodePack(std::string bytes, std::string_view key);

class PackBuilder {
 public:
  // `max_page_bytes` bounds the encoded pages and outlines together.
  PackBuilder(const StoredSnapshot& snapshot, size_t max_page_bytes);

  void AddIndex(size_t layer_index, std::string_view encoded_index);
  // `layer_index` is the newest layer of the snapshot that holds the page. Does nothing if the pack
  // is full or has the page.
  void AddPage(PageNumber page_number, size_t layer_index, std::string_view image);
  // The same for a result of EncodePackedPage().
  void AddEncodedPage(PageNumber page_number, size_t layer_index, std::string_view encoded);
  bool HasPage(PageNumber page_number) const { return pages_.contains(page_number); }
  // Keeps later pages out of that many of the remaining bytes.
  void ReserveOutlineBytes(size_t size_bytes) { reserved_bytes_ = size_bytes; }
  // In ascending order of `first_page`, after the pages. Returns false if `group` does not fit.
  bool AddOutlineGroup(PageNumber first_page, std::string_view group);
  void MarkPartial() { pack_.directory.is_partial = true; }
  size_t GetRemainingBytes() const { return remaining_bytes_; }
  bool IsFull() const;

  // Call it once, last.
  std::string EncodePack();

 private:
  DecodedPack pack_;
  std::map<PageNumber, PackedPage> pages_;
  size_t remaining_bytes_;
  size_t reserved_bytes_ = 0;
  bool has_rejected_page_ = false;
};

}  // namespace wakedb
