#include "storage/page_outline.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "storage/btree_page.h"
#include "storage/key_prefix.h"
#include "storage/pack/outline_codec.h"
#include "storage/pack/tree_pack_plan.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr PageNumber kEstimateOffset = 1 << 30;
constexpr size_t kLargePageSize = 4096;

using Mutations = std::vector<std::pair<uint16_t, char>>;

const std::string& GetFileWithEachKeyType() {
  static const std::string file = BuildSqliteFile(R"(PRAGMA page_size = 512;
      CREATE TABLE keys(number UNIQUE, name UNIQUE, bytes, fraction, UNIQUE (bytes, fraction DESC));
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 3000)
      INSERT INTO keys SELECT (id - 1500) * 7919, 'name' || (id * 7919 % 3001), zeroblob(id % 7),
                              id / 3.0 FROM ids)");
  return file;
}

std::map<PageNumber, PageOutline> CreateOutlines(const Mutations& mutations) {
  const std::string& file = GetFileWithEachKeyType();
  std::map<PageNumber, PageOutline> outlines;
  for (PageNumber page_number = 2; page_number <= file.size() / kPageSize; ++page_number) {
    std::string image = file.substr(size_t{page_number - 1} * kPageSize, kPageSize);
    for (const auto& [index, byte] : mutations) image[1 + index % (kPageSize - 1)] = byte;
    const auto page = BtreePage::ParseImage(page_number, image);
    if (auto outline = page ? CreatePageOutline(*page, page_number % 2 == 0) : std::nullopt) {
      outlines[page_number] = std::move(*outline);
    }
  }
  return outlines;
}

std::map<PageNumber, std::string> EncodeOutlines(
    const std::map<PageNumber, PageOutline>& outlines) {
  OutlineEncoder encoder;
  for (const auto& [page_number, outline] : outlines) encoder.AddOutline(page_number, outline);
  return encoder.EncodeGroups();
}

PageNumber FindChildOfRowid(const BtreePage& page, int64_t rowid) {
  size_t index = 0;
  while (index < page.GetCellCount() && page.ParseCell(index).value().rowid < rowid) ++index;
  return page.GetChild(index);
}

RC_GTEST_PROP(PageOutlineTest, CodecPreservesOutlinesOfMutatedPages, (const Mutations& mutations)) {
  const auto outlines = CreateOutlines(mutations);
  const auto groups = EncodeOutlines(outlines);
  for (const auto& [page_number, outline] : outlines) {
    const std::string& group = std::prev(groups.upper_bound(page_number))->second;
    RC_ASSERT((DecodeOutline(group, page_number) == outline));
    RC_ASSERT((outlines.contains(page_number + 1) || !DecodeOutline(group, page_number + 1)));
  }
}

TEST(PageOutlineTest, OnlyAnIndexInTheOrderOfItsRowidsKeepsThem) {
  std::map<OutlineKind, std::array<size_t, 2>> counts;
  for (const auto& [page_number, outline] : CreateOutlines({})) {
    ++counts[outline.kind][outline.has_rowids];
    std::string image(kPageSize, '\0');
    const std::vector<int64_t> rowids = RenderPageOutline(outline, kEstimateOffset, image);
    EXPECT_EQ(rowids.size(),
              outline.has_rowids ? BtreePage::ParseImage(2, image).value().GetCellCount() : 0);
  }
  EXPECT_EQ(counts[OutlineKind::kTable][true], 0);
  EXPECT_GT(counts[OutlineKind::kIntegerIndex][true], 0);
  EXPECT_GT(counts[OutlineKind::kPrefixIndex][false], 0);
}

RC_GTEST_PROP(PageOutlineTest, DamagedGroupRendersAsAnInteriorPageOrNotAtAll,
              (uint16_t index, char byte)) {
  const auto outlines = CreateOutlines({});
  std::string group = EncodeOutlines(outlines).begin()->second;
  group[index % group.size()] = byte;
  for (const auto& [page_number, original] : outlines) {
    const std::optional<PageOutline> outline = DecodeOutline(group, page_number);
    if (!outline) continue;
    std::string image(kPageSize, '\0');
    RenderPageOutline(*outline, kEstimateOffset, image);
    RC_ASSERT(!BtreePage::ParseImage(page_number, image).value().IsLeaf());
  }
}

RC_GTEST_PROP(PageOutlineTest, EstimateIsWithinTheToleranceForEveryRowid, ()) {
  const int max_child_step = *rc::gen::inRange(1, 8);
  std::string image(kLargePageSize, '\0');
  BtreePageBuilder builder(BtreePageType::kTableInterior, image);
  const int64_t first_rowid = *rc::gen::arbitrary<int16_t>();
  int64_t last_rowid = first_rowid;
  PageNumber child = 2;
  for (int count = *rc::gen::inRange(1, 250); count > 0; --count) {
    builder.AddTableChild(child += *rc::gen::inRange(1, max_child_step + 1),
                          last_rowid += *rc::gen::inRange(3, 9));
  }
  builder.FinishPage(child + 1);
  const BtreePage page = BtreePage::ParseImage(2, image).value();
  const PageOutline outline = CreatePageOutline(page, /*allows_estimates=*/true).value();
  std::string rendered(kLargePageSize, '\0');
  RenderPageOutline(outline, kEstimateOffset, rendered);
  for (int64_t rowid = first_rowid; rowid <= last_rowid + 1; ++rowid) {
    const int64_t expected = FindChildOfRowid(page, rowid);
    const int64_t actual = FindChildOfRowid(BtreePage::ParseImage(2, rendered).value(), rowid);
    RC_ASSERT(std::abs(actual % kEstimateOffset - expected) <=
              (actual > kEstimateOffset ? outline.tolerance : 0));
  }
}

RC_GTEST_PROP(PageOutlineTest, IntegerRecordHoldsItsValue, (int64_t value, uint8_t shift)) {
  value >>= shift % 64;
  RC_ASSERT(ReadLeadingInteger(BuildRecordFromInteger(value, 3)).value() == value);
}

TEST(PageOutlineTest, CompleteKeyPrefixReproducesTheRecord) {
  const std::string_view file = GetFileWithEachKeyType();
  size_t record_count = 0;
  for (size_t offset = kPageSize; offset < file.size(); offset += kPageSize) {
    const auto page = BtreePage::ParseImage(2, file.substr(offset, kPageSize));
    for (size_t i = 0; page && !page->IsTable() && i < page->GetCellCount(); ++i, ++record_count) {
      const std::string_view record = page->ParseCell(i).value().payload;
      const KeyPrefix prefix = ExtractKeyPrefix(record);
      ASSERT_EQ(BuildRecordFromPrefix(prefix.bytes, prefix.column_count), record);
    }
  }
  EXPECT_GE(record_count, 9000);
}

TEST(TreePackPlanTest, PrefersOutlinesOfEveryLevelToExactPagesOfSome) {
  using enum LevelForm;
  std::vector<TreePlan> trees = {
      {.levels = {{1, 100, 2'000}, {100, 30'000, 90'000}, {10'000, 3e6, 2e7}}},
      {.levels = {{1, 100, 2'000}, {200, 60'000, 400'000}}}};
  std::vector<TreePlan> exact_trees = trees;
  PlanTreePack(trees, 150'000, kLargePageSize, /*allows_outlines=*/true);
  PlanTreePack(exact_trees, 100'000, kLargePageSize, /*allows_outlines=*/false);
  const auto list_forms = [](const std::vector<TreePlan>& plans) {
    std::vector<LevelForm> forms;
    for (const TreePlan& tree : plans) {
      for (const TreeLevel& level : tree.levels) forms.push_back(level.form);
    }
    return forms;
  };
  EXPECT_EQ(list_forms(trees),
            std::vector({kExactPages, kOutlines, kOmitted, kExactPages, kOutlines}));
  EXPECT_EQ(list_forms(exact_trees),
            std::vector({kExactPages, kExactPages, kOmitted, kExactPages, kOmitted}));
}

TEST(TreePackPlanTest, FillsTheRemainingBytesWithAPartOfTheBestLevel) {
  std::vector<TreePlan> trees = {{.levels = {{100, 10'000, 210'000}}},
                                 {.levels = {{100, 10'000, 110'000}}}};
  PlanTreePack(trees, 120'000, /*page_size=*/0, /*allows_outlines=*/true);
  EXPECT_EQ(trees[0].levels[0].exact_fraction, 0);
  EXPECT_EQ(trees[1].levels[0].form, LevelForm::kOutlines);
  EXPECT_NEAR(trees[1].levels[0].exact_fraction, 0.6, 1e-6);
}

TEST(TreePackPlanTest, ReservesTheLastThirdForSmallOutlines) {
  std::vector<TreePlan> trees(5, {.levels = {{10, 25'000, 60'000}}});
  PlanTreePack(trees, 180'000, kLargePageSize, /*allows_outlines=*/true);
  for (const TreePlan& tree : trees) EXPECT_EQ(tree.levels[0].form, LevelForm::kOutlines);
}

}  // namespace
}  // namespace wakedb
