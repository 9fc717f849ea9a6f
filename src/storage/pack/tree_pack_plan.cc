#include "storage/pack/tree_pack_plan.h"

#include <map>
#include <optional>

namespace wakedb {
namespace {

// Gains, as fractions of a round for each lookup in the tree.
constexpr double kSavedRequestGain = 0.1;
constexpr double kTablePathGain = 0.1;
// Most indexes receive their inserts elsewhere.
constexpr double kIndexPathGain = 0.025;
// Every wake waits for the whole pack, so this last part of it is only for outlines, and only for
// those of a level that is smaller than it.
constexpr double kReservedFraction = 1.0 / 3;

class TreePackPlanner {
 public:
  TreePackPlanner(size_t max_bytes, bool allows_outlines)
      : max_bytes_(max_bytes), allows_outlines_(allows_outlines) {}

  void AddTree(TreePlan& tree, size_t page_size) {
    OfferLevel(tree, 0);
    // The interior pages of the path are small, or are paid for with their level.
    const double leaf_bytes = page_size / 2.0;
    const double gain = tree.levels.empty() ? 1 : tree.is_table ? kTablePathGain : kIndexPathGain;
    OfferChoice({&tree, nullptr, LevelForm::kExactPages, leaf_bytes, gain});
  }

  void SelectChoices() {
    while (!choices_.empty()) SelectIfItFits(choices_.extract(choices_.begin()).mapped());
    // Without this, a level that is slightly too large would cost a GET for each of its pages.
    if (!partial_choice_) return;
    const double remaining_bytes = (1 - kReservedFraction) * max_bytes_ - total_bytes_;
    partial_choice_->level->exact_fraction =
        std::max(remaining_bytes / partial_choice_->added_bytes, 0.0);
  }

 private:
  struct Choice {
    TreePlan* tree = nullptr;
    // Null for the rightmost path.
    TreeLevel* level = nullptr;
    LevelForm form = LevelForm::kOmitted;
    double added_bytes = 0;
    double gain = 0;
  };

  void OfferChoice(const Choice& choice) {
    choices_.emplace(choice.added_bytes / choice.gain, choice);
  }

  void OfferLevel(TreePlan& tree, size_t depth) {
    if (depth == tree.levels.size()) return;
    TreeLevel& level = tree.levels[depth];
    OfferChoice(allows_outlines_
                    ? Choice{&tree, &level, LevelForm::kOutlines, level.outline_bytes, 1}
                    : Choice{&tree, &level, LevelForm::kExactPages, level.exact_bytes, 1});
  }

  void SelectIfItFits(const Choice& choice) {
    const bool may_use_reserve =
        choice.form == LevelForm::kOutlines && choice.added_bytes <= kReservedFraction * max_bytes_;
    const double limit_bytes =
        may_use_reserve || !allows_outlines_ ? max_bytes_ : (1 - kReservedFraction) * max_bytes_;
    TreeLevel* const level = choice.level;
    if (total_bytes_ + choice.added_bytes > limit_bytes) {
      if (!partial_choice_ && level && level->form == LevelForm::kOutlines &&
          choice.added_bytes > 0)
        partial_choice_ = choice;
      return;
    }
    if (level && level->form == LevelForm::kOmitted) {
      if (page_count_ + level->page_count > kMaxTreePackSourcePages) return;
      page_count_ += level->page_count;
      OfferLevel(*choice.tree, level - choice.tree->levels.data() + 1);
    }
    total_bytes_ += choice.added_bytes;
    if (!level) {
      choice.tree->includes_rightmost_path = true;
      return;
    }
    level->form = choice.form;
    if (choice.form == LevelForm::kOutlines) {
      OfferChoice({choice.tree, level, LevelForm::kExactPages,
                   level->exact_bytes - level->outline_bytes, kSavedRequestGain});
    }
  }

  const double max_bytes_;
  const bool allows_outlines_;
  // By bytes per unit of gain.
  std::multimap<double, Choice> choices_;
  // The best choice of exact pages in place of outlines that did not fit.
  std::optional<Choice> partial_choice_;
  double total_bytes_ = 0;
  double page_count_ = 0;
};

}  // namespace

size_t PlanTreePack(std::span<TreePlan> trees, size_t max_bytes, size_t page_size,
                    bool allows_outlines) {
  TreePackPlanner planner(max_bytes, allows_outlines);
  for (TreePlan& tree : trees) planner.AddTree(tree, page_size);
  planner.SelectChoices();
  double outline_bytes = 0;
  for (const TreePlan& tree : trees) {
    for (const TreeLevel& level : tree.levels) {
      if (level.form == LevelForm::kOutlines)
        outline_bytes += (1 - level.exact_fraction) * level.outline_bytes;
    }
  }
  return outline_bytes;
}

}  // namespace wakedb
