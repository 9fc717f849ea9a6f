#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "sql/program_analysis.h"
#include "sql/sqlite_host.h"
#include "sql/statement_cache.h"

namespace wakedb {

// The statements that follow the running one.
struct RemainingProgram {
  const Program* program = nullptr;
  // One for each step. Those before `step_index` are final.
  std::span<const StepOutcome> outcomes;
  size_t step_index = 0;
  // Where the next statement starts in the SQL of that step.
  size_t sql_offset = 0;
  bool is_in_transaction = false;
};

// CPU time, in instructions of SQLite's virtual machine or their equivalent.
using PassCost = int64_t;
inline constexpr Duration kTimePerCostUnit = 10ns;

struct PassOptions {
  // The parameters for the guest.
  SpeculationState speculation;
  // It ends at this many missing pages.
  size_t max_page_count = 0;
  // Of those, the ones that are read only if an assumed condition holds.
  size_t max_guess_count = 0;
  // It ends at this cost plus `cost_per_page` for each new page, and at `max_idle_cost` after the
  // last missing page.
  PassCost max_cost = 0;
  PassCost cost_per_page = 0;
  PassCost max_idle_cost = 0;
  // Whether it must cross the pages of the previous pass to find new ones.
  bool extends_window = false;
  // Whether cached pages count toward `max_page_count` too.
  bool counts_cached_pages = false;
  // Treats the leaves that earlier passes requested as missing, so that it does not process them.
  bool skips_requested_leaves = false;
  bool skips_commit = false;
};

struct PassResult {
  // Of the missing pages that no earlier pass has found.
  int64_t new_page_count = 0;
  PageNumber first_new_page = 0;
  // The guest's findings.
  SpeculationState speculation{};
  PassCost cost = 0;
  bool has_reached_page_limit = false;
};

// What the passes of one program share.
struct PassHistory {
  struct RenderedOutline {
    PageRef image;
    OutlineKind kind = OutlineKind::kTable;
    uint32_t tolerance = 0;
    // Of the image's cells, or empty.
    std::vector<int64_t> rowids;
  };

  absl::flat_hash_set<PageNumber> requested_pages;
  // The index leaves whose rows have been predicted, each as its parent and its index in that.
  absl::flat_hash_set<std::pair<PageNumber, uint32_t>> predicted_children;
  absl::flat_hash_map<PageNumber, RenderedOutline> outlines;
  // Recently found pages, which each later pass reads again. They may be those of an earlier
  // statement's snapshot.
  absl::flat_hash_map<PageNumber, PageRef> images;
};

// The connection that a pass continues. `write_set` may be null.
struct PassConnection {
  SqliteHost& host;
  ResourceGovernor& governor;
  StatementCache& statements;
  const Snapshot& snapshot;
  WriteSet* write_set;
  // That of the page which SQLite is reading, if the caller has decoded it.
  const PageOutline* awaited_outline = nullptr;
};

// Receives the missing pages that no earlier pass has found, in the order of the reads. A pass
// calls it at its end, and a long pass at intervals too, with or without pages. Returning false
// ends it.
using NewPageHandler = absl::FunctionRef<bool(std::span<const PageNumber>)>;

// Call it while SQLite reads `page_number`. Continues the statement, and then the rest of the
// program, on a clone, as if that page were missing. The pass sees cached pages only, and its
// writes are discarded. It yields, but never waits for the store.
PassResult RunSpeculativePass(const PassConnection& connection, PageNumber page_number,
                              const RemainingProgram& program, const PassOptions& options,
                              PassHistory& history, NewPageHandler handle_new_pages);

}  // namespace wakedb
