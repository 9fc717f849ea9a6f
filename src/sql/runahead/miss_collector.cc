#include "sql/runahead/miss_collector.h"

#include <algorithm>

namespace wakedb {
namespace {

// The longest scan that may follow synthetic data. An insert has few real scans, and one false scan
// of each unindexed child table: SQLite starts those once a parent key seems to be missing.
constexpr size_t kMaxUnconfirmedScanLength = 16;
constexpr size_t kMaxUnconfirmedInsertScanLength = 3;

}  // namespace

void MissCollector::StartStatement(const StatementPlan& plan, StatementKind kind) {
  statement_ = {.plan = &plan, .kind = kind};
  if (plan.row_limit) statement_.window.emplace(*plan.row_limit);
}

void MissCollector::RecordExactLeaf(PageNumber root) {
  ++statement_.exact_leaf_count;
  if (statement_.window) statement_.window->RecordExactLeaf(root);
}

void MissCollector::RecordLaterLeaf(PageNumber page_number) {
  if (statement_.window) statement_.window->RecordLaterLeaf(page_number);
}

bool MissCollector::RecordRow() {
  return !statement_.window || statement_.window->RecordRow(statement_.is_exact);
}

bool MissCollector::AdmitMiss(PageNumber page_number, const PageSynthesizer::PageRole& role) {
  if (statement_.refused_pages.contains(page_number)) return false;
  const bool is_admitted = role.root == 0 || TrackScan(role);
  statement_.is_exact = false;
  if (!is_admitted) statement_.refused_pages.insert(page_number);
  if (!is_admitted || !statement_.window || role.is_guess) return is_admitted;
  const LimitWindow::MissClass miss_class = statement_.window->RecordMiss(role);
  statement_.is_guessing = miss_class != LimitWindow::MissClass::kRequired;
  return miss_class != LimitWindow::MissClass::kRefused;
}

bool MissCollector::IsScanConfirmed(const PageSynthesizer::PageRole& role) const {
  if (statement_.plan == nullptr) return true;
  const StatementPlan& plan = *statement_.plan;
  const bool is_first_tree = role.root == statement_.first_root;
  if (statement_.kind == StatementKind::kQuery) return is_first_tree || !plan.has_condition;
  // Even the first miss of a row change can start a false scan: after a false foreign key violation
  // by an earlier statement, or to find the entry that a synthetic leaf of an expression index
  // lacks.
  if (statement_.is_exact && role.follows_neighbor) return true;
  return (statement_.kind == StatementKind::kInsert ? statement_.is_exact : is_first_tree) &&
         std::ranges::count(plan.searches, role.root, &TreeSearch::root) > 0;
}

bool MissCollector::TrackScan(const PageSynthesizer::PageRole& role) {
  auto& scans = statement_.scans_by_root;
  if (statement_.is_exact) statement_.first_root = role.root;
  // A scan that advances along with the first tree belongs to the same join.
  if (role.root == statement_.first_root) {
    absl::erase_if(scans, [&](const auto& entry) { return entry.first != role.root; });
  }
  Scan& scan = scans[role.root];
  if (scan.length == 0 || !role.follows_neighbor) {
    scan = {.first_index = misses_.size(), .is_confirmed = IsScanConfirmed(role)};
  }
  const size_t max_length = statement_.kind == StatementKind::kInsert
                                ? kMaxUnconfirmedInsertScanLength
                                : kMaxUnconfirmedScanLength;
  if (++scan.length <= std::max(max_length, statement_.exact_leaf_count) || scan.is_confirmed)
    return true;
  for (; misses_.size() > scan.first_index; misses_.pop_back()) {
    if (!misses_.back().is_alternative) page_numbers_.erase(misses_.back().page_number);
  }
  return false;
}

void MissCollector::AddPage(PageNumber page_number, bool is_guess) {
  if (!page_numbers_.insert(page_number).second) return;
  misses_.push_back({page_number, is_guess || statement_.is_guessing});
}

void MissCollector::AddAlternative(PageNumber page_number) {
  misses_.push_back({page_number, statement_.is_guessing, /*is_alternative=*/true});
}

PassResult MissCollector::BuildResult() const {
  PassResult result;
  for (const Miss& miss : misses_) {
    auto& certain_pages = miss.is_alternative ? result.alternative_pages : result.required_pages;
    (miss.is_guess ? result.guessed_pages : certain_pages).push_back(miss.page_number);
  }
  return result;
}

}  // namespace wakedb
