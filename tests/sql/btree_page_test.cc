#include "storage/btree_page.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "storage/page.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 512;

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

}  // namespace
}  // namespace wakedb
