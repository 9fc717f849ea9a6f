#include "sql/schema_check.h"

#include "sql/result_writer.h"
#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

// Runs `script`, and then replaces `known_text` by "absent" in the stored schema.
Status CheckEditedSchema(const std::string& script, std::string_view known_text,
                         SchemaCheckScope scope) {
  ReferenceDatabase reference;
  const std::string sql = fmt::format(
      "CREATE TABLE t(a, b); {}; PRAGMA writable_schema = ON; UPDATE sqlite_master SET sql = "
      "replace(sql, '{}', 'absent')",
      script, known_text);
  EXPECT_EQ(reference.ExecuteProgram({{{Step::Kind::kSequence, sql}}}).at(0).error_message, "");
  TestDatabase database(reference.SerializeFile());
  TestSession session(database);
  const auto execute = [&](const Program& program) -> Result<std::string> {
    ReadContext read_context;
    std::string results;
    ExecutionContext context{database, read_context, session.state,
                             results,  nullptr,      /*is_read_only=*/true};
    RETURN_IF_ERROR(session.connection->ExecuteProgram(program, context));
    return results;
  };
  return CheckSchemaIsSupported(execute, scope);
}

struct Case {
  const char* script;
  const char* known_text;
  const char* expected_object;
};

SQL_TEST(SchemaCheckTest, NamesAnUnreadableTableOrIndex) {
  const Case cases[] = {
      {"CREATE INDEX x ON t(abs(a))", "abs", "index \"x\""},
      {"CREATE INDEX x ON t(a) WHERE abs(b)", "abs", "index \"x\""},
      {"CREATE INDEX x ON t(a COLLATE rtrim)", "rtrim", "index \"x\""},
      {"CREATE TABLE x(a, b COLLATE rtrim)", "rtrim", "table \"x\""},
      {"CREATE TABLE x(a, UNIQUE (a COLLATE rtrim))", "rtrim", "sqlite_autoindex_x_1"},
      {"CREATE TABLE x(a, PRIMARY KEY (a COLLATE rtrim)) WITHOUT ROWID", "rtrim", "table \"x\""},
      {"CREATE TABLE x(a, b AS (abs(a)))", "abs", "table \"x\""},
      {"CREATE TABLE x(a INT) STRICT", "STRICT", "schema (x)"},
      {"CREATE VIRTUAL TABLE x USING rtree(id, low, high)", "rtree", "virtual table \"x\""},
      {"CREATE VIRTUAL TABLE x USING fts4(a, tokenize=porter)", "porter", "virtual table \"x\""},
      {"CREATE VIRTUAL TABLE x USING fts5(a, tokenize=porter)", "porter", "virtual table \"x\""},
      {"CREATE VIRTUAL TABLE x USING fts5(a, tokenize='porter ascii')", "ascii",
       "virtual table \"x\""},
      {"CREATE VIRTUAL TABLE x USING fts5(a, columnsize=0)", "columnsize", "virtual table \"x\""},
  };
  for (const auto& [script, known_text, expected_object] : cases) {
    SCOPED_TRACE(script);
    for (const auto scope : {SchemaCheckScope::kStoredData, SchemaCheckScope::kAllObjects}) {
      EXPECT_ERROR(CheckEditedSchema(script, known_text, scope), ErrorCode::kInvalidArgument,
                   expected_object);
    }
  }
}

SQL_TEST(SchemaCheckTest, NamesOtherObjectsOnlyInTheFullScope) {
  const Case cases[] = {
      {"CREATE TABLE x(a REFERENCES missing, b CHECK (abs(b)))", "abs", "table \"x\""},
      {"CREATE TABLE x(a DEFAULT (abs(1)))", "abs", "table \"x\""},
      {"CREATE TABLE x(a, b AS (abs(a)) STORED)", "abs", "table \"x\""},
      {"CREATE VIEW x AS SELECT abs(a) FROM t", "abs", "view \"x\""},
      {"CREATE TRIGGER x AFTER INSERT ON t BEGIN SELECT abs(1); END", "abs", "trigger \"x\""},
      {"CREATE TRIGGER x AFTER UPDATE OF b ON t BEGIN SELECT abs(1); END", "abs", "trigger \"x\""},
      {"CREATE TRIGGER x AFTER UPDATE OF rowid ON t BEGIN SELECT abs(1); END", "abs",
       "trigger \"x\""},
      {"CREATE VIEW x AS SELECT 1 FROM t, json_each (a)", "json_each", "view \"x\""},
      {"CREATE TRIGGER x AFTER DELETE ON t WHEN abs(1) BEGIN SELECT 1; END", "abs",
       "trigger \"x\""},
  };
  for (const auto& [script, known_text, expected_object] : cases) {
    SCOPED_TRACE(script);
    EXPECT_OK(CheckEditedSchema(script, known_text, SchemaCheckScope::kStoredData));
    EXPECT_ERROR(CheckEditedSchema(script, known_text, SchemaCheckScope::kAllObjects),
                 ErrorCode::kInvalidArgument, expected_object);
  }
}

SQL_TEST(SchemaCheckTest, AcceptsBuiltInFeaturesAndReferencesToDroppedTables) {
  EXPECT_OK(CheckEditedSchema(R"(
      CREATE TABLE "a""b"(id INTEGER PRIMARY KEY AUTOINCREMENT, c COLLATE NOCASE UNIQUE,
                          d REFERENCES dropped, e AS (lower(c)));
      CREATE INDEX expression ON t(json_extract(a, '$.a')) WHERE b;
      CREATE VIRTUAL TABLE text5 USING fts5(a, tokenize=trigram);
      CREATE VIRTUAL TABLE text4 USING fts4(a);
      CREATE VIRTUAL TABLE contentless USING fts5(a, content='', detail=none);
      CREATE VIRTUAL TABLE external USING fts5(a, content=dropped);
      INSERT INTO external(rowid, a) VALUES (1, 'a');
      CREATE VIRTUAL TABLE terms USING fts5vocab(dropped, row);
      CREATE VIRTUAL TABLE low USING rtree(id, low, high);
      INSERT INTO low VALUES (1, 2, 3);
      CREATE TABLE dropped(a);
      CREATE VIRTUAL TABLE external4 USING fts4(content=dropped);
      DROP TABLE dropped;
      CREATE VIEW stale_view AS SELECT * FROM dropped;
      CREATE TRIGGER stale_trigger AFTER INSERT ON t BEGIN DELETE FROM dropped; END;
      CREATE TRIGGER stale_insert AFTER DELETE ON t BEGIN INSERT INTO dropped(a) VALUES (1); END;
      ANALYZE)",
                              "", SchemaCheckScope::kAllObjects));
}

TEST(SchemaCheckTest, AcceptsRowsWithoutColumnsFromAHostileGuest) {
  const auto execute = [](const Program&) -> Result<std::string> {
    std::string results;
    ResultWriter(results).VisitRow({});
    return results;
  };
  EXPECT_OK(CheckSchemaIsSupported(execute, SchemaCheckScope::kAllObjects));
}

}  // namespace
}  // namespace wakedb
