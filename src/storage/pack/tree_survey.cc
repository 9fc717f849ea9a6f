#include "storage/pack/tree_survey.h"

#include <algorithm>
#include <deque>

#include "storage/btree_page.h"
#include "storage/pack/outline_codec.h"
#include "storage/pack/pack_pages.h"
#include "storage/pack/page_codec.h"

namespace wakedb {
namespace {

constexpr size_t kMaxTreeCount = 4096;
constexpr double kSampledFraction = 1.0 / 8;
constexpr double kMaxSampleCount = 32;

// Reads pages in batches, in the order in which they are added.
class PageQueue {
 public:
  using Visitor = std::function<void(PageNumber, std::string_view image)>;

  PageQueue(const HistorySnapshot& snapshot, size_t max_page_count)
      : snapshot_(snapshot), max_page_count_(max_page_count) {}

  // Returns false, and does nothing, for an invalid or repeated page and after `max_page_count`.
  bool AddPage(PageNumber page_number, Visitor visitor) {
    if (!snapshot_.HasPage(page_number) || added_pages_.cardinality() >= max_page_count_ ||
        !added_pages_.addChecked(page_number)) {
      return false;
    }
    entries_.emplace_back(page_number, std::move(visitor));
    return true;
  }

  // Visitors may add pages, and must not suspend.
  Status VisitPages(ReadContext& context) {
    while (!entries_.empty()) {
      std::vector<PageNumber> batch(std::min(entries_.size(), kPagesPerPackRead));
      for (size_t i = 0; i < batch.size(); ++i) batch[i] = entries_[i].first;
      ASSIGN_OR_RETURN(const std::vector<PageRef> images,
                       snapshot_.ReadPages(batch, CachePolicy::kBypass, context));
      const uint32_t page_size = snapshot_.GetPageSize();
      RunCpuTask(batch.size() * page_size, [&] {
        for (size_t i = 0; i < batch.size(); ++i) {
          entries_.front().second(batch[i], {images[i].get(), page_size});
          entries_.pop_front();
        }
      });
    }
    return {};
  }

 private:
  const HistorySnapshot& snapshot_;
  const size_t max_page_count_;
  std::deque<std::pair<PageNumber, Visitor>> entries_;
  PageSet added_pages_;
};

void AddOverflowChain(PageNumber first_page, PageQueue& queue, SchemaSurvey& schema) {
  queue.AddPage(first_page, [&](PageNumber page_number, std::string_view image) {
    schema.pages.push_back(page_number);
    AddOverflowChain(LoadPageNumber(image), queue, schema);
  });
}

// Adds every page of the table to `schema.pages`.
void AddTable(PageNumber root, PageQueue& queue, SchemaSurvey& schema,
              const std::function<void(std::string_view record)>& visit_record) {
  queue.AddPage(root, [&, visit_record](PageNumber page_number, std::string_view image) {
    schema.pages.push_back(page_number);
    if (page_number == 1) schema.usable_size = ReadUsableSize(image);
    const auto page = BtreePage::ParseImage(page_number, image.substr(0, schema.usable_size));
    for (size_t i = 0; page && i <= page->GetCellCount(); ++i) {
      AddTable(page->GetChild(i), queue, schema, visit_record);
      const std::optional<BtreeCell> cell = page->ParseCell(i);
      if (!cell) continue;
      AddOverflowChain(cell->overflow.first_page, queue, schema);
      visit_record(cell->payload);
    }
  });
}

// The first leaf of FTS5's data table lists the segments, so every search and write reads it.
bool IsFullTextDataTable(std::string_view schema_record) {
  constexpr size_t kSqlColumnIndex = 4;
  return ReadColumn(schema_record, kSqlColumnIndex)
      .ends_with("_data'(id INTEGER PRIMARY KEY, block BLOB)");
}

void AddLeftmostPath(PageNumber first_page, PageQueue& queue, SchemaSurvey& schema) {
  queue.AddPage(first_page, [&](PageNumber page_number, std::string_view image) {
    schema.pages.push_back(page_number);
    const auto page = BtreePage::ParseImage(page_number, image.substr(0, schema.usable_size));
    if (page) AddLeftmostPath(page->GetChild(0), queue, schema);
  });
}

void AddRightmostPath(PageNumber first_page, size_t usable_size, PageQueue& queue, TreePlan& tree) {
  queue.AddPage(first_page, [&, usable_size](PageNumber page_number, std::string_view image) {
    const auto page = BtreePage::ParseImage(page_number, image.substr(0, usable_size));
    if (!page) return;
    tree.rightmost_path.push_back(page_number);
    tree.is_table = page->IsTable();
    if (page->IsLeaf() || tree.levels.size() == kMaxTreeDepth) return;
    tree.levels.emplace_back();
    AddRightmostPath(page->GetChild(page->GetCellCount()), usable_size, queue, tree);
  });
}

// Fills in the levels of one tree as `queue` is visited. The sample of a level is taken from the
// children of the sample above it.
class TreeSampler {
 public:
  TreeSampler(PageQueue& queue, size_t usable_size, TreePlan& tree)
      : queue_(queue), usable_size_(usable_size), tree_(tree) {
    StartLevel(1, std::span(tree.rightmost_path).first(1));
  }

 private:
  struct Sample {
    size_t depth = 0;
    size_t expected_count = 0;
    size_t visited_count = 0;
    size_t exact_bytes = 0;
    OutlineEncoder outlines;
    std::vector<PageNumber> children;
  };

  void VisitSample(PageNumber page_number, std::string_view image) {
    const bool is_lowest = sample_.depth + 1 == tree_.levels.size();
    sample_.exact_bytes += EncodePackedPage(image).size();
    const auto page = BtreePage::ParseImage(page_number, image.substr(0, usable_size_));
    if (const auto outline = page ? CreatePageOutline(*page, is_lowest) : std::nullopt) {
      sample_.outlines.AddOutline(page_number, *outline);
      if (!is_lowest) outline->AppendChildren(sample_.children);
    }
    if (++sample_.visited_count == sample_.expected_count) FinishLevel();
  }

  void FinishLevel() {
    const Sample sample = std::exchange(sample_, {.depth = sample_.depth + 1});
    TreeLevel& level = tree_.levels[sample.depth];
    const double scale = level.page_count / sample.visited_count;
    level.exact_bytes = scale * sample.exact_bytes;
    for (const auto& [first_page, group] : sample.outlines.EncodeGroups()) {
      level.outline_bytes += scale * group.size();
    }
    if (!sample.children.empty()) StartLevel(scale * sample.children.size(), sample.children);
  }

  void StartLevel(double page_count, std::span<const PageNumber> candidates) {
    tree_.levels[sample_.depth].page_count = page_count;
    const size_t sample_count = std::clamp(page_count * kSampledFraction, 1.0, kMaxSampleCount);
    for (size_t i = 0; i < sample_count; ++i) {
      sample_.expected_count += queue_.AddPage(candidates[i * candidates.size() / sample_count],
                                               std::bind_front(&TreeSampler::VisitSample, this));
    }
  }

  PageQueue& queue_;
  const size_t usable_size_;
  TreePlan& tree_;
  Sample sample_;
};

}  // namespace

Result<SchemaSurvey> SurveySchema(const HistorySnapshot& snapshot, size_t max_page_count,
                                  ReadContext& context) {
  SchemaSurvey schema;
  PageQueue queue(snapshot, max_page_count);
  std::vector<PageNumber> statistics_roots;
  std::vector<PageNumber> full_text_roots;
  AddTable(1, queue, schema, [&](std::string_view record) {
    const PageNumber root_page = ReadRootPage(record);
    const std::string_view name = ReadColumn(record, 1);
    if (name == "sqlite_stat1" || name == "sqlite_stat4") {
      statistics_roots.push_back(root_page);
    } else if (root_page > 1 && schema.root_pages.size() < kMaxTreeCount) {
      schema.root_pages.push_back(root_page);
      if (IsFullTextDataTable(record)) full_text_roots.push_back(root_page);
    }
  });
  RETURN_IF_ERROR(queue.VisitPages(context));
  for (const PageNumber root : statistics_roots) AddTable(root, queue, schema, [](auto) {});
  for (const PageNumber root : full_text_roots) AddLeftmostPath(root, queue, schema);
  RETURN_IF_ERROR(queue.VisitPages(context));
  return schema;
}

Result<std::vector<TreePlan>> SurveyTrees(const HistorySnapshot& snapshot,
                                          const SchemaSurvey& schema, ReadContext& context) {
  std::vector<TreePlan> trees(schema.root_pages.size());
  PageQueue paths(snapshot, kMaxTreePackSourcePages);
  for (size_t i = 0; i < trees.size(); ++i) {
    AddRightmostPath(schema.root_pages[i], schema.usable_size, paths, trees[i]);
  }
  RETURN_IF_ERROR(paths.VisitPages(context));

  PageQueue samples(snapshot, kMaxTreePackSourcePages);
  std::deque<TreeSampler> samplers;
  for (TreePlan& tree : trees) {
    if (!tree.levels.empty()) samplers.emplace_back(samples, schema.usable_size, tree);
  }
  RETURN_IF_ERROR(samples.VisitPages(context));
  return trees;
}

}  // namespace wakedb
