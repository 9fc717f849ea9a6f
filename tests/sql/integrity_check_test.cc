// PRAGMA integrity_check on databases that are large enough for its sequential comparison.

#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr uint32_t kPageSize = 512;

// `other` equals `name` except in one row, and `upper_name` except in the case of one row.
std::string MakeTableSql(std::string_view suffix, int row_count) {
  return fmt::format(R"sql(
      PRAGMA page_size = {0};
      CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT, other TEXT, upper_name TEXT, amount REAL,
                     optional /* nullable */) {1};
      WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {2})
      INSERT INTO t SELECT i, name, iif(i = 700, 'other', name), iif(i = 800, upper(name), name),
                           i * 7919 % 1009 / 2.0, iif(i IN (5, 6), NULL, i)
      FROM (SELECT i, printf('name-%040d', i * 7919 % 100003) AS name FROM n);)sql",
                     kPageSize, suffix, row_count);
}

struct SchemaEdit {
  std::string index_sql;
  // The stored definitions get `new_text` instead of `old_text`, unless that is empty.
  std::string old_text;
  std::string new_text;
};

const std::vector<SchemaEdit> kSchemaEdits = {
    {"CREATE UNIQUE INDEX x ON t(name COLLATE NOCASE DESC, amount); CREATE INDEX y ON t(amount); "
     "CREATE UNIQUE INDEX z ON t(optional); CREATE INDEX p ON t(length(other)) WHERE id % 3 = 1"},
    {"CREATE INDEX x ON t(name)", "t(name)", "t(other)"},
    {"CREATE INDEX x ON t(name); CREATE INDEX y ON t(amount)", "t(name)", "t(other)"},
    {"CREATE INDEX x ON t(name)", "t(name)", "t(name DESC)"},
    {"CREATE INDEX x ON t(upper_name)", "t(upper_name)", "t(upper_name COLLATE NOCASE)"},
    {"CREATE INDEX x ON t(upper_name COLLATE NOCASE)", "t(upper_name", "t(name"},
    {"CREATE INDEX x ON t(amount)", "CREATE INDEX", "CREATE UNIQUE INDEX"},
    {"CREATE INDEX x ON t(name) WHERE id != 9", "id != 9", "id != 0"},
    {"CREATE INDEX x ON t(name) WHERE id != 0", "id != 0", "id != 9"},
    {"CREATE INDEX x ON t(name, id + 0, amount)", ", id + 0, amount", ""},
    {"CREATE UNIQUE INDEX x ON t(optional)", "/* nullable */", "NOT NULL"},
    {"CREATE INDEX x ON t(amount + 0)", "amount + 0", "amount + (id = 44) * 1e-13"},
};

SQL_TEST(IntegrityCheckTest, ReportsWhatPlainSqliteReports) {
  size_t damaged_count = 0;
  for (const char* suffix : {"", "WITHOUT ROWID"}) {
    for (const auto& [index_sql, old_text, new_text] : kSchemaEdits) {
      SCOPED_TRACE(fmt::format("{} {} -> {}", suffix, index_sql, new_text));
      ReferenceDatabase writer;
      const std::string sql = fmt::format(
          "{} {}; PRAGMA writable_schema = ON; UPDATE sqlite_master SET sql = replace(sql, '{}', "
          "'{}'); PRAGMA writable_schema = RESET",
          MakeTableSql(suffix, 7000), index_sql, old_text, new_text);
      ASSERT_EQ(writer.ExecuteProgram({{{Step::Kind::kSequence, sql}}}).at(0).error_message, "");
      const StepResult expected =
          writer.ExecuteProgram({{{.sql = "PRAGMA integrity_check"}}}).at(0);
      TestDatabase database(writer.SerializeFile(), kPageSize);
      TestSession session(database);
      ASSERT_GT(std::get<int64_t>(session.QueryValue("PRAGMA page_count")), 2048);
      const StepResult actual = session.RunSql("PRAGMA integrity_check");
      EXPECT_EQ(actual.error_message, expected.error_message);
      EXPECT_EQ(actual.rows, expected.rows);
      damaged_count += expected.rows != std::vector<std::vector<Value>>{{std::string("ok")}};
    }
  }
  // SQLite does not notice a partial index's extra entry, or an entry's extra columns.
  EXPECT_EQ(damaged_count, 2 * (kSchemaEdits.size() - 3));
}

SQL_TEST(IntegrityCheckTest, ReadsInOrderIfTheIndexesExceedTheCache) {
  for (const char* suffix : {"", "WITHOUT ROWID"}) {
    // With read-ahead, a serial scan would finish too.
    TestDatabase database({}, 4096, {.memory_cache_bytes = 8 * kMiB, .read_ahead = false});
    TestSession(database).RunScript(fmt::format(R"sql(
        CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT) {};
        WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
        INSERT INTO t SELECT i, hex(randomblob(350)) FROM n;
        CREATE UNIQUE INDEX names ON t(name))sql",
                                                suffix));
    database.DropCache();
    TestSession session(database);
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value(std::string("ok"))) << suffix;
  }
}

}  // namespace
}  // namespace wakedb
