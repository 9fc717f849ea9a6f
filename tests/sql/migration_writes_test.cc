#include "sql/migration/migration_writes.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sqlite3.h>

#include <memory>
#include <span>

#include "sql/statement_kind.h"

namespace wakedb {
namespace {

using Rows = std::vector<std::vector<std::string>>;
using Tables = std::set<std::string>;

const std::vector<std::string> kSchema = {
    "CREATE TABLE Users (id INTEGER PRIMARY KEY, email UNIQUE, name)",
    "CREATE TABLE posts (author REFERENCES users, title)",
    "CREATE TABLE tags (id INTEGER PRIMARY KEY, label UNIQUE ON CONFLICT REPLACE)",
    "CREATE TABLE \"tag \"\"uses\" (base, tag AS (base + 0) REFERENCES tags (id))",
    "CREATE TABLE products (sku, new_sku)",
    "CREATE UNIQUE INDEX skus ON products (sku)",
    "CREATE TABLE orders (sku REFERENCES products (sku))",
    "INSERT INTO products VALUES (1, 2)",
    "INSERT INTO orders VALUES (1)",
    "CREATE TABLE inbox (value)",
    "CREATE TABLE relay (value)",
    "CREATE VIEW authors AS SELECT id FROM users",
    "INSERT INTO users VALUES (1, 'a', 'x')",
    "INSERT INTO posts VALUES (1, 'x')",
    "INSERT INTO tags VALUES (1, 'a')",
    "INSERT INTO \"tag \"\"uses\" VALUES (1)",
    "INSERT INTO relay VALUES (1)",
    "CREATE TRIGGER a AFTER INSERT ON inbox BEGIN SELECT 1; UPDATE relay SET value = 2; END",
    R"(CREATE TRIGGER b AFTER UPDATE OF value ON main.relay
       BEGIN INSERT INTO users VALUES (5, 'a', 'y'); END)",
    "CREATE TRIGGER c INSTEAD OF DELETE ON authors BEGIN DELETE FROM [users]; END"};

// Each statement with the tables that it alone makes the check read.
const std::vector<std::pair<std::string, Tables>> kStatements = {
    {"CREATE TABLE other (id REFERENCES users ON DELETE CASCADE ON UPDATE SET NULL)", {}},
    {"CREATE INDEX titles ON posts (title)", {}},
    {"INSERT INTO users SELECT author + 1, NULL, 'DELETE FROM users' FROM posts", {}},
    {"UPDATE users SET name = coalesce(name, id) WHERE id = 1", {}},
    {"UPDATE posts SET title = author", {}},
    {"DELETE FROM posts", {}},
    {"ALTER TABLE posts ADD editor REFERENCES users", {}},
    {"ALTER TABLE posts DROP title", {}},
    {"DROP INDEX skus; ALTER TABLE products DROP COLUMN sku", {"orders"}},
    {"ALTER TABLE products RENAME new_sku TO sku", {}},
    {"ALTER TABLE products RENAME sku TO code", {}},
    {"ALTER TABLE products ADD sku", {}},
    {"CREATE UNIQUE INDEX skus ON products (sku)", {}},
    {"ALTER TABLE posts RENAME author TO writer", {}},
    {"ALTER TABLE users RENAME COLUMN id TO number", {}},
    {"ALTER TABLE users RENAME TO people", {}},
    {"ALTER TABLE people RENAME TO users", {}},
    {"ALTER TABLE posts RENAME TO articles", {}},
    {"ALTER TABLE inbox RENAME TO mail", {}},
    {"PRAGMA legacy_alter_table = ON", {}},
    {"DROP TRIGGER b", {}},
    {"DROP TRIGGER c", {}},
    {"DROP VIEW authors", {}},
    {"DROP TABLE IF EXISTS people", {}},
    {"DROP TABLE main.'users'", {"posts"}},
    {"CREATE TABLE IF NOT EXISTS users (id INTEGER PRIMARY KEY)", {}},
    {"CREATE TEMP TRIGGER d BEFORE DELETE ON relay BEGIN UPDATE posts SET author = 9; END", {}},
    {"DELETE FROM relay", {}},
    {"DELETE FROM people", {}},
    {"INSERT OR REPLACE INTO mail VALUES (1)", {}},
    {"INSERT OR IGNORE INTO inbox VALUES (1)", {}},
    {"INSERT OR REPLACE INTO inbox VALUES (1)", {"posts"}},
    {"DELETE FROM authors", {"posts"}},
    {"WITH ids AS (SELECT 2) INSERT INTO main.POSTS (author) SELECT * FROM ids", {"posts"}},
    {"UPDATE posts SET title = 1 IS DISTINCT FROM 2, author = 9", {"posts"}},
    {"UPDATE posts SET (title, `author`) = (1, 9)", {"posts"}},
    {"UPDATE articles SET writer = 9", {}},
    {"UPDATE users SET oid = 7", {"posts"}},
    {"UPDATE users AS u SET ID = 7", {"posts"}},
    {"UPDATE OR REPLACE users SET email = 'b'", {"posts"}},
    {"REPLACE INTO users VALUES (3, 'a', 'y')", {"posts"}},
    {"INSERT INTO users (email) VALUES ('a') ON CONFLICT DO UPDATE SET id = 8", {"posts"}},
    {"ALTER TABLE posts ADD COLUMN owner REFERENCES users DEFAULT 9", {"posts"}},
    {"INSERT INTO tags VALUES (2, 'a')", {"tag \"uses"}},
    {"UPDATE \"tag \"\"uses\" SET base = 9", {"tag \"uses"}}};

// Runs a migration on local SQLite, whose full check is the reference.
class LocalMigration {
 public:
  LocalMigration() {
    sqlite3* database = nullptr;
    sqlite3_open(":memory:", &database);
    database_.reset(database);
    for (const std::string& sql : kSchema) EXPECT_TRUE(ExecuteSql(sql)) << sql;
    EXPECT_TRUE(ExecuteSql("PRAGMA foreign_keys = OFF"));
    const Rows triggers =
        ExecuteSql("SELECT sql FROM sqlite_schema WHERE type = 'trigger'").value();
    for (const auto& row : triggers) writes_.AddStatement(row[0]);
  }

  bool RunStatement(const std::string& sql) {
    if (!ExecuteSql(sql)) return false;
    for (std::string_view rest = sql; !rest.empty(); rest = SkipStatement(rest))
      writes_.AddStatement(rest.substr(0, rest.size() - SkipStatement(rest).size()));
    return true;
  }

  Tables SelectCheckedTables() {
    std::map<std::string, std::string> sql_by_table;
    std::vector<ForeignKeyColumn> columns;
    const Rows tables =
        ExecuteSql("SELECT name, sql FROM sqlite_schema WHERE type = 'table'").value();
    for (const auto& row : tables) sql_by_table[row[0]] = row[1];
    const Rows keys = ExecuteSql(R"(SELECT name, "from", "table", coalesce("to",
        (SELECT name FROM pragma_table_info("table") WHERE pk))
        FROM sqlite_schema, pragma_foreign_key_list(name))")
                          .value();
    for (const auto& row : keys) columns.push_back({row[0], row[1], row[2], row[3]});
    return writes_.HasWrites() ? writes_.SelectChildTables(sql_by_table, columns) : Tables();
  }

  // Empty if a parent key is missing, which the shell finds otherwise.
  Tables FindViolatingTables() {
    Tables tables;
    for (const auto& row : ExecuteSql("PRAGMA foreign_key_check").value_or(Rows()))
      tables.insert(row[0]);
    return tables;
  }

 private:
  std::optional<Rows> ExecuteSql(const std::string& sql) {
    Rows rows;
    const auto add_row = [](void* output, int count, char** values, char**) {
      auto& row = static_cast<Rows*>(output)->emplace_back();
      for (const char* value : std::span(values, count)) row.emplace_back(value ? value : "");
      return 0;
    };
    if (sqlite3_exec(database_.get(), sql.c_str(), add_row, &rows, nullptr) != SQLITE_OK)
      return std::nullopt;
    return rows;
  }

  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> database_{nullptr, &sqlite3_close};
  MigrationWrites writes_;
};

TEST(MigrationWritesTest, SelectsOnlyTheTablesThatAStatementCanAffect) {
  for (const auto& [sql, expected_tables] : kStatements) {
    // The others need an earlier statement.
    if (LocalMigration migration; migration.RunStatement(sql))
      EXPECT_EQ(migration.SelectCheckedTables(), expected_tables) << sql;
  }
}

TEST(MigrationWritesTest, SelectsEveryTableWithAViolation) {
  size_t violation_count = 0;
  EXPECT_TRUE(rc::check([&] {
    for (int repetition = 0; repetition < 20; ++repetition) {
      LocalMigration migration;
      for (Tables violating_tables;
           violating_tables.empty() && *rc::gen::resize(100, rc::gen::inRange(0, 30)) > 0;) {
        const std::string& sql =
            kStatements[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, kStatements.size()))]
                .first;
        if (!migration.RunStatement(sql)) continue;
        RC_LOG() << sql << '\n';
        violating_tables = migration.FindViolatingTables();
        violation_count += violating_tables.size();
        RC_ASSERT(std::ranges::includes(migration.SelectCheckedTables(), violating_tables));
      }
    }
  }));
  EXPECT_GT(violation_count, 100);
}

RC_GTEST_PROP(MigrationWritesProperty, AcceptsAnyText, (const std::string& suffix)) {
  const std::string sql =
      *rc::gen::elementOf(kSchema) + ';' + (*rc::gen::elementOf(kStatements)).first;
  const size_t offset = *rc::gen::inRange<size_t>(0, sql.size());
  MigrationWrites writes;
  writes.AddStatement(sql.substr(0, offset) + suffix);
  writes.AddStatement(sql.substr(offset) + suffix);
  RC_ASSERT(writes.SelectChildTables({{"users", suffix}}, {}).empty());
}

}  // namespace
}  // namespace wakedb
