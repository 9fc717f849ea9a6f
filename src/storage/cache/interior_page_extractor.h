#pragma once

#include <functional>
#include <map>

#include "storage/cache/interior_pages.h"

namespace wakedb {

// Finds the interior pages of a snapshot by walking its B-trees, and copies their frames. It reads
// one block at a time, uses no cache, and also ends on a malformed database. One fiber uses it.
class InteriorPageExtractor {
 public:
  // Returns nothing if the range is unavailable. The bytes need not be verified.
  using RangeReader = std::function<std::optional<std::string>(const LayerInfo&, ByteRange)>;
  // Ascending page numbers, by the index of the newest layer that holds them.
  using PagesByLayer = std::map<size_t, std::vector<PageNumber>>;

  // `snapshot` outlives it.
  InteriorPageExtractor(const StoredSnapshot& snapshot, RangeReader read_range)
      : snapshot_(snapshot), read_range_(std::move(read_range)), indexes_(snapshot.layers.size()) {}

  // Selects whole levels of B-trees, the smallest first, because each of their pages is the most
  // likely to be read. Both functions return nothing after a failed read.
  std::optional<PagesByLayer> SelectPages();
  // Returns an encoded InteriorPages. `page_numbers` are those of SelectPages() for that layer.
  std::optional<std::string> ExtractPages(size_t layer_index,
                                          std::span<const PageNumber> page_numbers);

 private:
  // These set `has_failed_` if a read fails, and then read nothing more.
  const LayerIndex* LoadIndex(size_t layer_index);
  std::optional<size_t> FindSourceLayer(PageNumber page_number);
  std::optional<std::string> ReadBlock(size_t layer_index, PageNumber page_number);
  PageRef ReadPage(PageNumber page_number);
  // Returns none for a leaf or a malformed page.
  std::vector<PageNumber> ReadChildren(PageNumber page_number);
  std::vector<PageNumber> ReadRootPages();
  size_t CountInteriorLevels(PageNumber root_page);

  const StoredSnapshot& snapshot_;
  const RangeReader read_range_;
  // Parallel to the layers.
  std::vector<std::optional<LayerIndex>> indexes_;
  // The page size less the reserved bytes.
  size_t usable_size_ = 0;
  bool has_failed_ = false;
};

}  // namespace wakedb
