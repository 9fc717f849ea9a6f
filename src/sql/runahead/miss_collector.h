#pragma once

#include "sql/runahead/limit_window.h"
#include "sql/statement_kind.h"

namespace wakedb {

// The outcome of one speculative execution of a program's remaining statements.
struct PassResult {
  // Missing pages that the program will almost certainly read, and those that it may read.
  std::vector<PageNumber> required_pages;
  std::vector<PageNumber> guessed_pages;
  // Where a required page is an estimate, the other pages that the real one can be.
  std::vector<PageNumber> alternative_pages;
  // CPU use, in SQLite VM instructions or their equivalent.
  int64_t cost = 0;
};

// Collects the misses of one pass, and refuses those that the real program is unlikely to share:
// misses past a row limit, and long scans that synthetic data may have caused.
class MissCollector {
 public:
  // `plan` must stay valid until FinishStatement().
  void StartStatement(const StatementPlan& plan, StatementKind kind);
  void FinishStatement() { statement_ = {}; }

  // Whether the statement has read only real pages, as the real statement will.
  bool IsExact() const { return statement_.is_exact; }
  void RecordExactLeaf(PageNumber root);
  void RecordLaterLeaf(PageNumber page_number);
  // Returns whether the statement should continue after this result row.
  bool RecordRow();

  // Returns false if the read must fail instead of returning a synthetic page.
  bool AdmitMiss(PageNumber page_number, const PageSynthesizer::PageRole& role);
  // These add a page with the priority of the last admitted miss.
  void AddPage(PageNumber page_number, bool is_guess = false);
  void AddAlternative(PageNumber page_number);

  size_t GetPageCount() const { return page_numbers_.size(); }
  PassResult BuildResult() const;

 private:
  struct Miss {
    PageNumber page_number = 0;
    bool is_guess = false;
    bool is_alternative = false;
  };

  // Misses that follow each other in the order of one tree.
  struct Scan {
    // An index of `misses_`.
    size_t first_index = 0;
    size_t length = 0;
    bool is_confirmed = false;
  };

  struct StatementProgress {
    std::optional<LimitWindow> window;
    // Null between statements.
    const StatementPlan* plan = nullptr;
    StatementKind kind = StatementKind::kQuery;
    bool is_exact = true;
    bool is_guessing = false;
    size_t exact_leaf_count = 0;
    // The tree of the first miss.
    PageNumber first_root = 0;
    // Where abandoned scans ended. The next row of an outer loop starts the same scan again.
    absl::flat_hash_set<PageNumber> refused_pages;
    absl::flat_hash_map<PageNumber, Scan> scans_by_root;
  };

  // Whether the real statement runs a scan too if it starts with this miss.
  bool IsScanConfirmed(const PageSynthesizer::PageRole& role) const;
  // Returns false if it abandons the scan.
  bool TrackScan(const PageSynthesizer::PageRole& role);

  std::vector<Miss> misses_;
  // Of the misses that are no alternatives.
  absl::flat_hash_set<PageNumber> page_numbers_;
  StatementProgress statement_;
};

}  // namespace wakedb
