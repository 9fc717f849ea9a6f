#pragma once

#include <functional>
#include <span>
#include <vector>

#include "storage/page.h"

namespace wakedb {

struct PageBatch {
  // Ascending.
  std::vector<PageNumber> page_numbers;
  std::vector<PageRef> images;
  // Whether it is the last batch of its page set. Every other batch has a multiple of
  // kMaxBlockBytes.
  bool is_last = false;

  // Each of these may cover only the first pages, or none. For a page that is copied from a layer,
  // its frame there, if it has one, and its tree. For a changed page, the tree that it was in.
  std::vector<std::string_view> frames;
  std::vector<TreeId> tree_ids;
  std::vector<TreeId> previous_tree_ids;
};

using PageReader = std::function<Result<std::vector<PageRef>>(std::span<const PageNumber>)>;
using PageBatchConsumer = std::function<Status(PageBatch&)>;

// Passes the pages of each set to `consumer` in order, while a bounded number of `reader` calls
// run ahead on fibers of the caller's worker. Stops at the first error.
Status StreamPages(std::span<const PageSet> page_sets, uint32_t page_size, const PageReader& reader,
                   const PageBatchConsumer& consumer);

}  // namespace wakedb
