#include "sql/runahead/schema_pages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "sql/tokenizer.h"
#include "storage/btree_page.h"

namespace wakedb {
namespace {

// Also ends a cycle of child pointers.
constexpr size_t kMaxSchemaBytes = 4 * kMiB;
constexpr std::string_view kFullTextDataColumns = "(id INTEGER PRIMARY KEY, block BLOB)";

// The record ends with the CREATE statement. A wrong result only ends a speculative statement.
TreeKind InferTreeKind(std::string_view record) {
  if (record.ends_with(kFullTextDataColumns)) return TreeKind::kFullTextData;
  const bool is_index = ReadColumn(record, 0) == "index" ||
                        absl::EndsWithIgnoreCase({record.data(), record.size()}, "ROWID");
  return is_index ? TreeKind::kIndex : TreeKind::kTable;
}

// A match in a name or a comment only adds a table.
std::vector<std::string> ListParentTables(std::string_view schema_record) {
  constexpr size_t kSqlColumnIndex = 4;
  constexpr std::string_view kKeyword = "REFERENCES";
  const std::string_view sql = ReadColumn(schema_record, kSqlColumnIndex);
  std::vector<std::string> names;
  // Tokenizing every definition would cost a tenth of parsing it. F is the keyword's rarest letter.
  constexpr size_t kLetterIndex = kKeyword.find('F');
  for (const char letter : {'F', 'f'}) {
    for (size_t index = sql.find(letter, kLetterIndex); index != std::string_view::npos;
         index = sql.find(letter, index + 1)) {
      const std::string_view text = sql.substr(index - kLetterIndex);
      if (Token{text.substr(0, kKeyword.size())} != kKeyword) continue;
      const Token name = Tokenizer(text.substr(kKeyword.size())).ReadToken();
      names.push_back(FoldIdentifier(name.GetUnquotedText()));
    }
  }
  return names;
}

void RecordTableEntry(const BtreeCell& cell, PageNumber root, SchemaPages& schema) {
  const std::string_view type = ReadColumn(cell.payload, 0);
  if (type != "table" && type != "view" && type != "trigger") return;
  SchemaTable& table = schema.tables[ReadTableName(cell.payload)];
  table.has_unknown_dependencies |= type == "trigger" || cell.overflow.first_page != 0;
  if (type != "table") return;
  table.root = root;
  table.parent_tables = ListParentTables(cell.payload);
}

}  // namespace

std::optional<DatabaseHeader> FindDatabaseHeader(const Snapshot& snapshot) {
  const PageRef image = snapshot.FindCachedPage(1);
  if (!image) return std::nullopt;
  const std::string_view bytes(image.get(), snapshot.GetPageSize());
  const size_t usable_size = ReadUsableSize(bytes);
  if (usable_size < kMinUsablePageBytes) return std::nullopt;
  return {{usable_size, LoadPageNumber(bytes.substr(kSchemaCookieOffset))}};
}

std::string FoldIdentifier(std::string_view name) {
  return absl::AsciiStrToLower({name.data(), name.size()});
}

std::string ReadTableName(std::string_view schema_record) {
  constexpr size_t kTableNameColumnIndex = 2;
  return FoldIdentifier(ReadColumn(schema_record, kTableNameColumnIndex));
}

SchemaPages InspectSchemaPages(const Snapshot& snapshot, const DatabaseHeader& header,
                               size_t max_count) {
  SchemaPages schema;
  std::vector<PageNumber> queue = {1};
  const auto enqueue_page = [&](PageNumber page_number) {
    if (page_number != 0 && page_number <= snapshot.GetCommit().page_count &&
        queue.size() * header.usable_size < kMaxSchemaBytes) {
      queue.push_back(page_number);
    }
  };
  for (size_t next = 0; next < queue.size() && schema.missing_pages.size() < max_count; ++next) {
    const PageRef image = snapshot.FindCachedPage(queue[next]);
    if (!image) {
      schema.missing_pages.push_back(queue[next]);
      continue;
    }
    const auto page = BtreePage::ParseImage(queue[next], {image.get(), header.usable_size});
    if (page && page->IsLeaf()) schema.leaf_pages.insert(queue[next]);
    for (size_t index = 0; page && index <= page->GetCellCount(); ++index) {
      enqueue_page(page->GetChild(index));
      const std::optional<BtreeCell> cell = page->ParseCell(index);
      if (!cell) continue;
      enqueue_page(cell->overflow.first_page);
      const PageNumber root = ReadRootPage(cell->payload);
      if (root != 0) schema.root_pages[root] = InferTreeKind(cell->payload);
      RecordTableEntry(*cell, root, schema);
    }
  }
  return schema;
}

}  // namespace wakedb
