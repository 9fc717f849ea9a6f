#pragma once

#include "sql/runahead/schema_pages.h"
#include "sql/statement_kind.h"

namespace wakedb {

// Hides from a speculative connection the tables that its statements do not name. Parsing a large
// schema a second time would cost more than all passes of a lookup.
class SchemaFilter {
 public:
  // `schema` must outlive this object.
  explicit SchemaFilter(const SchemaPages& schema);

  // Shows the tables that the statement needs, except the child tables of a key that it updates.
  // These return whether any was hidden until now.
  bool ShowTables(std::string_view sql, StatementKind kind);
  bool ShowAllTables() { return !std::exchange(shows_all_, true); }
  // Removes the entries of hidden tables if this is a leaf of the schema. `image` excludes the
  // reserved bytes.
  void FilterPage(PageNumber page_number, std::span<char> image) const;

 private:
  const SchemaPages& schema_;
  absl::flat_hash_set<std::string> visible_tables_;
  size_t change_count_ = 0;
  bool shows_all_;
};

}  // namespace wakedb
