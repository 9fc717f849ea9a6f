#include "storage/btree_page.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "sql/runahead/page_synthesizer.h"
#include "storage/page.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 512;
const RootPages kRootPages = {{2, TreeKind::kTable}};

// Random bytes with a plausible header and cell pointers, some of which point past the page.
std::string GenerateMalformedPage() {
  auto image = *rc::gen::container<std::string>(
      kPageSize, rc::gen::oneOf(rc::gen::element<char>(0, 1, -1),
                                rc::gen::resize(100, rc::gen::arbitrary<char>())));
  image[0] = *rc::gen::element<char>(2, 5, 10, 13, 0);
  image[3] = *rc::gen::element<char>(0, 0, 0, 1);
  for (size_t offset = 12; offset < 100; offset += 2)
    image[offset] = *rc::gen::element<char>(0, 1, 1, 2);
  return image;
}

TEST(BtreePageTest, ParsesTheCellsThatItBuilds) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<PageNumber, int64_t>>& children) {
    std::string image(4096, '\0');
    BtreePageBuilder builder(BtreePageType::kTableInterior, image);
    for (const auto& [child, rowid] : children) builder.AddTableChild(child, rowid);
    builder.FinishPage(7);
    const BtreePage page = BtreePage::ParseImage(2, image).value();
    RC_ASSERT(page.GetCellCount() == children.size());
    RC_ASSERT(page.GetChild(children.size()) == 7U);
    for (size_t index = 0; index < children.size(); ++index) {
      RC_ASSERT(std::pair(page.GetChild(index), page.ParseCell(index).value().rowid) ==
                children[index]);
    }
  }));
}

TEST(BtreePageTest, KeepsCellsOfMalformedPagesWithinTheImage) {
  EXPECT_TRUE(rc::check([] {
    const std::string image = GenerateMalformedPage();
    const std::optional<BtreePage> page = BtreePage::ParseImage(2, image);
    for (size_t index = 0; page && index <= page->GetCellCount(); ++index) {
      const std::optional<BtreeCell> cell = page->ParseCell(index);
      if (!cell) continue;
      for (const std::string_view view : {cell->body, cell->payload}) {
        const size_t offset = view.data() - image.data();
        RC_ASSERT(offset <= kPageSize && view.size() <= kPageSize - offset);
      }
      RC_ASSERT(ReadUnsignedColumn(cell->payload, 3) ==
                ReadUnsignedColumn(std::string(cell->payload), 3));
    }
  }));
}

TEST(PageSynthesizerTest, BuildsValidPagesFromMalformedParents) {
  EXPECT_TRUE(rc::check([] {
    const std::string parent_image = GenerateMalformedPage();
    PageSynthesizer::ParentHints parent_hints;
    PageSynthesizer synthesizer(kPageSize, 1U << 31, kRootPages, parent_hints);
    synthesizer.ObservePage(2, CopyPage(parent_image));
    const std::optional<BtreePage> parent = BtreePage::ParseImage(2, parent_image);
    for (size_t index = 0; parent && index <= parent->GetChildCount(); ++index) {
      std::string image(kPageSize, 'x');
      synthesizer.SynthesizePage(parent->GetChild(index), image);
      if (image[0] == 0) continue;
      const BtreePage page = BtreePage::ParseImage(2, image).value();
      for (size_t cell_index = 0; cell_index < page.GetCellCount(); ++cell_index) {
        RC_ASSERT(page.ParseCell(cell_index).has_value());
      }
    }
  }));
}

TEST(PageSynthesizerTest, SubtreeContainsEveryRowidOfTheParentRange) {
  EXPECT_TRUE(rc::check([](std::array<int64_t, 3> rowids) {
    std::ranges::sort(rowids);
    RC_PRE(rowids[0] < rowids[1]);
    std::string image(kPageSize, '\0');
    BtreePageBuilder builder(BtreePageType::kTableInterior, image);
    builder.AddTableChild(3, rowids[0]);
    builder.AddTableChild(4, rowids[2]);
    builder.FinishPage(5);
    PageSynthesizer::ParentHints parent_hints;
    PageSynthesizer synthesizer(kPageSize, 5, kRootPages, parent_hints);
    synthesizer.ObservePage(2, CopyPage(image));
    for (int depth = 1;; ++depth) {
      RC_ASSERT(depth < 20);
      const BtreePage page = BtreePage::ParseImage(2, image).value();
      size_t index = 0;
      while (index < page.GetCellCount() && page.ParseCell(index).value().rowid < rowids[1])
        ++index;
      if (page.IsLeaf()) return page.ParseCell(index).value().rowid == rowids[1];
      synthesizer.SynthesizePage(page.GetChild(index), image);
    }
  }));
}

}  // namespace
}  // namespace wakedb
