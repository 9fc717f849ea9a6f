#pragma once

// Divides the bytes of a tree pack among the levels of the B-trees. See journal/page-outlines.md.

#include <span>
#include <vector>

#include "base/identifiers.h"

namespace wakedb {

// Bounds the pages that one tree pack is built from.
inline constexpr size_t kMaxTreePackSourcePages = 32768;

// Outlines save a lookup one round for the level. Exact pages also save the GET.
enum class LevelForm : uint8_t { kOmitted, kOutlines, kExactPages };

// One interior level. The numbers are estimates from a sample.
struct TreeLevel {
  double page_count = 0;
  double outline_bytes = 0;
  double exact_bytes = 0;
  LevelForm form = LevelForm::kOmitted;
  // With kOutlines: the share of the pages, from the highest keys down, that is exact instead.
  double exact_fraction = 0;
};

struct TreePlan {
  // From the root to a leaf. An insert at the end of the tree reads these pages.
  std::vector<PageNumber> rightmost_path;
  bool is_table = false;
  // From the root down.
  std::vector<TreeLevel> levels;
  bool includes_rightmost_path = false;
};

// Sets each `form`, `exact_fraction` and `includes_rightmost_path`, in descending order of gain per
// byte. The levels above one that is not omitted are not omitted either. Returns the bytes of the
// outlines.
size_t PlanTreePack(std::span<TreePlan> trees, size_t max_bytes, size_t page_size,
                    bool allows_outlines);

}  // namespace wakedb
