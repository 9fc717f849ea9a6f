#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/encoding.h"
#include "storage/page.h"

namespace wakedb {

// The page numbers of a layer, searched in their stored form: runs of present pages and the gaps
// before them. After heavy writes a wake loads about 20 of these for a few lookups, and building a
// PageSet from each would be a sixth of its CPU time (journal/compaction.md). Immutable.
class PageRuns {
 public:
  PageRuns() = default;
  explicit PageRuns(const PageSet& pages);
  // Reads the lists `run_gaps` and `run_lengths`. If they are malformed, `reader` fails.
  explicit PageRuns(ByteReader& reader);
  void AppendLists(std::string& output) const;

  // Returns the number of pages below `page_number`, if it is present.
  std::optional<uint32_t> FindOrdinal(PageNumber page_number) const;
  uint32_t GetPageCount() const { return end_.ordinal; }
  PageNumber GetLastPage() const { return end_.previous_page; }
  // Returns up to `max_count` pages, from the one with `first_ordinal` pages below it.
  std::vector<PageNumber> ListPages(uint32_t first_ordinal, size_t max_count) const;
  PageSet BuildPageSet() const;
  size_t GetMemoryBytes() const;

 private:
  // The position before a gap.
  struct Cursor {
    PageNumber previous_page = 0;
    uint32_t ordinal = 0;
    uint32_t gap_offset = 0;
    uint32_t length_offset = 0;
  };

  // Calls `visit(first_page, length)` for the runs from `start`, until it returns false.
  template <typename Visitor>
  void VisitRuns(const Cursor& start, Visitor visit) const;
  // Returns false if the lists are malformed.
  bool BuildCheckpoints();

  size_t run_count_ = 0;
  // Varints.
  std::string gaps_;
  std::string lengths_;
  std::vector<Cursor> checkpoints_;
  Cursor end_;
};

}  // namespace wakedb
