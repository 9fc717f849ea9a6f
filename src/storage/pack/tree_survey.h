#pragma once

// Finds the B-trees of a database and estimates the sizes of their levels. Both functions end on a
// malformed database too, and bypass the cache.

#include <functional>

#include "storage/history_snapshot.h"
#include "storage/pack/tree_pack_plan.h"

namespace wakedb {

struct SchemaSurvey {
  // The page size less the reserved bytes.
  size_t usable_size = 0;
  // What opening a connection reads: the B-tree and overflow pages of the schema table, and then
  // those of the statistics tables and the first leaf of each full-text index.
  std::vector<PageNumber> pages;
  std::vector<PageNumber> root_pages;
};

// Stops after about `max_page_count` pages.
Result<SchemaSurvey> SurveySchema(const HistorySnapshot& snapshot, size_t max_page_count,
                                  ReadContext& context);

// Reads the rightmost path of each tree and a sample of each interior level. The number of rounds
// depends on the depth of the trees, and little on their number.
Result<std::vector<TreePlan>> SurveyTrees(const HistorySnapshot& snapshot,
                                          const SchemaSurvey& schema, ReadContext& context);

}  // namespace wakedb
