#include "sql/runahead/schema_filter.h"

#include <fmt/format.h>

#include "sql/tokenizer.h"
#include "storage/btree_page.h"

namespace wakedb {
namespace {

constexpr size_t kMinTreeCount = 24;
// Each change makes SQLite load the visible tables again.
constexpr size_t kMaxChangeCount = 6;

// A leaf must have a row, and any invalid row keeps SQLite from loading the statistics.
std::string BuildPlaceholderRecord(PageNumber page_number) {
  constexpr uint64_t kEmptyTextType = 13;
  const std::string name = fmt::format("wakedb_placeholder_{}", page_number);
  std::string types;
  std::string values;
  for (const std::string& value : std::initializer_list<std::string>{
           "view", name, name, "0", "CREATE VIEW " + name + " AS SELECT 0"}) {
    AppendSqliteVarint(types, kEmptyTextType + 2 * value.size());
    values += value;
  }
  return static_cast<char>(types.size() + 1) + types + values;
}

}  // namespace

SchemaFilter::SchemaFilter(const SchemaPages& schema)
    : schema_(schema),
      shows_all_(schema.root_pages.size() < kMinTreeCount || schema.leaf_pages.contains(1)) {}

bool SchemaFilter::ShowTables(std::string_view sql, StatementKind kind) {
  if (shows_all_) return false;
  const bool is_row_change = IsRowChange(kind);
  bool has_from_clause = false;
  bool has_table = false;
  bool has_changed = false;
  Tokenizer tokenizer(sql);
  for (Token token = tokenizer.ReadFirstToken(); !token.EndsStatement();
       token = tokenizer.ReadToken()) {
    has_from_clause |= token == "FROM";
    // Cascades, triggers, views and virtual tables lead to tables that `sql` does not name.
    shows_all_ |= is_row_change && (token == "DELETE" || token == "REPLACE");
    const auto table = schema_.tables.find(FoldIdentifier(token.GetUnquotedText()));
    if (table == schema_.tables.end()) continue;
    has_table = true;
    has_changed |= visible_tables_.insert(table->first).second;
    shows_all_ |= table->second.root == 0;
    if (!is_row_change) continue;
    shows_all_ |= table->second.has_unknown_dependencies;
    for (const std::string& parent : table->second.parent_tables)
      has_changed |= visible_tables_.insert(parent).second;
  }
  change_count_ += has_changed;
  shows_all_ |= (has_from_clause && !has_table) || change_count_ > kMaxChangeCount;
  return has_changed || shows_all_;
}

void SchemaFilter::FilterPage(PageNumber page_number, std::span<char> image) const {
  if (shows_all_ || !schema_.leaf_pages.contains(page_number)) return;
  const std::string original(image.begin(), image.end());
  const std::optional<BtreePage> page = BtreePage::ParseImage(page_number, original);
  if (!page) return;
  std::ranges::fill(image, '\0');
  BtreePageBuilder builder(BtreePageType::kTableLeaf, image);
  bool is_empty = true;
  for (size_t index = 0; index < page->GetCellCount(); ++index) {
    const std::optional<BtreeCell> cell = page->ParseCell(index);
    const std::string table = cell ? ReadTableName(cell->payload) : "";
    if (!cell || !(visible_tables_.contains(table) || table.starts_with("sqlite_"))) continue;
    builder.AddCell(cell->body);
    is_empty = false;
  }
  if (is_empty) builder.AddTableRow(0, BuildPlaceholderRecord(page_number));
  builder.FinishPage();
}

}  // namespace wakedb
