#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

namespace wakedb {

// One column of a foreign key.
struct ForeignKeyColumn {
  std::string child_table;
  std::string child_column;
  std::string parent_table;
  std::string parent_column;
};

// Derives from the text of a migration's statements which foreign keys they can violate while
// those are not enforced. It ignores their order, so it can name too many but never too few.
class MigrationWrites {
 public:
  // Call it for the CREATE TRIGGER of each trigger that exists, and then for each statement.
  void AddStatement(std::string_view sql);

  // False if no foreign key can be affected, whatever the schema.
  bool HasWrites() const { return !writes_.empty() || !renames_.empty(); }
  // Returns the child tables of the affected keys. The arguments describe the final schema.
  std::set<std::string> SelectChildTables(const std::map<std::string, std::string>& sql_by_table,
                                          const std::vector<ForeignKeyColumn>& columns) const;

  // What statements can do to one table.
  struct TableWrites {
    void AddWrites(const TableWrites& other);
    bool operator==(const TableWrites&) const = default;

    bool has_insert = false;
    bool has_delete = false;
    bool has_replace = false;
    bool has_drop = false;
    bool updates_any_column = false;
    bool renames_column = false;
    std::set<std::string> updated_columns;
  };
  // All names are in lower case.
  using WritesByTable = std::map<std::string, TableWrites>;

 private:
  struct Trigger {
    std::string table;
    // "insert", "update" or "delete".
    std::string event;
    WritesByTable writes;
  };

  void AddTrigger(std::string_view sql);
  void AddAlteration(std::string_view sql);
  // Adds the writes of triggers, and gives all names of a table the same writes.
  WritesByTable ExpandWrites(const std::map<std::string, std::string>& sql_by_table) const;

  WritesByTable writes_;
  std::vector<Trigger> triggers_;
  // A table's name by its earlier name.
  std::multimap<std::string, std::string> renames_;
};

}  // namespace wakedb
