#include "storage/layer/page_summary.h"

#include "storage/btree_page.h"
#include "storage/key_prefix.h"

namespace wakedb {
namespace {

TreeId MakeShapeId(bool is_table, size_t column_count) {
  return static_cast<TreeId>(std::to_underlying(TreeId::kFirstShape) + 2 * column_count + is_table);
}

std::string MakeRowidKey(int64_t rowid) {
  std::string key;
  AppendFixed(key, std::byteswap(static_cast<uint64_t>(rowid) ^ uint64_t{1} << 63));
  return key;
}

bool IsSchemaRecord(std::string_view record) {
  const std::string_view type = ReadColumn(record, 0);
  return type == "table" || type == "index" || type == "view" || type == "trigger";
}

}  // namespace

PageSummary SummarizePage(PageNumber page_number, std::string_view image) {
  PageSummary summary{.page_number = page_number, .shape_id = MakeShapeId(false, 0)};
  const std::optional<BtreePage> page = BtreePage::ParseImage(page_number, image);
  if (!page) {
    const PageNumber next_page = LoadPageNumber(image);
    if (next_page != 0) summary.overflow_pages.push_back(next_page);
    return summary;
  }
  summary.kind = page->IsLeaf() ? PageSummary::Kind::kLeaf : PageSummary::Kind::kInterior;
  summary.children.resize(page->GetChildCount());
  for (size_t i = 0; i < summary.children.size(); ++i) summary.children[i] = page->GetChild(i);

  const BtreeCell first_cell = page->ParseCell(0).value_or(BtreeCell());
  KeyPrefix prefix = ExtractKeyPrefix(first_cell.payload);
  summary.shape_id = MakeShapeId(page->IsTable(), prefix.column_count);
  summary.sort_key = page->IsTable() ? MakeRowidKey(first_cell.rowid) : std::move(prefix.bytes);
  const bool may_be_schema = page->IsTable() && IsSchemaRecord(first_cell.payload);
  for (size_t i = 0; i < page->GetCellCount(); ++i) {
    const std::optional<BtreeCell> cell = page->ParseCell(i);
    if (!cell) break;
    if (cell->overflow.first_page != 0) summary.overflow_pages.push_back(cell->overflow.first_page);
    if (may_be_schema) summary.root_pages.push_back(ReadRootPage(cell->payload));
  }
  return summary;
}

}  // namespace wakedb
