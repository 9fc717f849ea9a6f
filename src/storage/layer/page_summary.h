#pragma once

#include <string>
#include <vector>

#include "storage/page.h"

namespace wakedb {

// What the layout of a layer depends on. It affects only where pages are stored, so a page may be
// malformed, free or of any other format.
struct PageSummary {
  enum class Kind : uint8_t { kOther, kLeaf, kInterior };

  PageNumber page_number = 0;
  Kind kind = Kind::kOther;
  // Stands in for the tree if that is unknown. Pages with similar records have the same one.
  TreeId shape_id = TreeId::kUnknown;
  // Sorts like the page's first key, for most keys and collations.
  std::string sort_key;
  std::vector<PageNumber> children;
  // The first page of each cell's overflow chain. For kOther, the next page if it is in a chain.
  std::vector<PageNumber> overflow_pages;
  // The root pages that the page names if it is a leaf of the schema table.
  std::vector<PageNumber> root_pages;
};

// `image` excludes the reserved bytes.
PageSummary SummarizePage(PageNumber page_number, std::string_view image);

}  // namespace wakedb
