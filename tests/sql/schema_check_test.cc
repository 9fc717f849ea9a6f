#include "sql/schema_check.h"

#include "sql/result_writer.h"
#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

// Runs `script`, and then replaces `known_text` by `new_text` in the stored schema.
Status CheckEditedFile(const std::string& script, std::string_view known_text,
                       std::string_view new_text,
                       absl::FunctionRef<Status(ProgramExecutor)> check) {
  ReferenceDatabase reference;
  const std::string sql = fmt::format(
      "CREATE TABLE t(a, b); {}; PRAGMA writable_schema = ON; UPDATE sqlite_master SET sql = "
      "replace(sql, '{}', '{}')",
      script, known_text, new_text);
  EXPECT_EQ(reference.ExecuteProgram({{{Step::Kind::kSequence, sql}}}).at(0).error_message, "");
  TestDatabase database(reference.SerializeFile());
  TestSession session(database, {.compares_indexes = true});
  const auto execute = [&](const Program& program) -> Result<std::string> {
    ReadContext read_context;
    std::string results;
    ExecutionContext context{database, read_context, session.state,
                             results,  nullptr,      /*is_read_only=*/true};
    RETURN_IF_ERROR(session.connection->ExecuteProgram(program, context));
    return results;
  };
  return check(execute);
}

Status CheckEditedSchema(const std::string& script, std::string_view known_text,
                         SchemaCheckScope scope) {
  return CheckEditedFile(script, known_text, "absent", [&](ProgramExecutor execute) {
    return CheckSchemaIsSupported(execute, scope);
  });
}

struct Case {
  const char* script;
  const char* known_text;
  const char* expected_object;
};

SQL_TEST(SchemaCheckTest, ComparesComputedIndexesWithTheirTables) {
  // The script, its replaced text, and the replacement that invalidates index x.
  const std::array<const char*, 3> cases[] = {
      {"CREATE INDEX x ON t(upper(a))", "upper", "lower"},
      {"CREATE INDEX x ON t(a COLLATE rtrim, b DESC)", "rtrim", "nocase"},
      {"CREATE INDEX x ON t(b * 1.5)", "1.5", "1.6"},
      {"CREATE INDEX x ON t(b) WHERE b < 2", "< 2", "< 3"},
      {"CREATE INDEX x ON t(b) WHERE b < 3", "< 3", "< 2"},
      {"CREATE INDEX x ON t(b) WHERE b < 0", "< 0", "< 2"},
      {"CREATE INDEX x ON t(b) WHERE b < 2", "< 2", "< 0"},
      {"CREATE INDEX x ON t(abs(b))", "CREATE INDEX", "CREATE UNIQUE INDEX"},
      {"ALTER TABLE t ADD c REAL AS (b + 1); CREATE INDEX x ON t(c)", "+ 1", "+ 2"},
      {"CREATE TABLE u(a, b, PRIMARY KEY(a DESC)) WITHOUT ROWID; INSERT INTO u SELECT * FROM t "
       "WHERE a NOTNULL; CREATE INDEX x ON u(abs(b))",
       "abs(b)", "sign(b)"}};
  for (const auto& [index_sql, known_text, new_text] : cases) {
    SCOPED_TRACE(index_sql);
    const std::string script = fmt::format(
        "INSERT INTO t VALUES ('a', 1), ('B', 1), ('c', 2), (NULL, NULL), (NULL, NULL); {}",
        index_sql);
    EXPECT_OK(CheckEditedFile(script, known_text, known_text, CheckComputedIndexes));
    EXPECT_ERROR(CheckEditedFile(script, known_text, new_text, CheckComputedIndexes),
                 ErrorCode::kInvalidArgument, "index \"x\"");
  }
  const std::string table_sql = R"(CREATE TABLE u(a COLLATE rtrim PRIMARY KEY, b) WITHOUT ROWID;
                                   INSERT INTO u VALUES ('a', 1), ('B', 2);
                                   ALTER TABLE u ADD c DEFAULT 1)";
  EXPECT_OK(CheckEditedFile(table_sql, "rtrim", "rtrim", CheckComputedIndexes));
  EXPECT_ERROR(CheckEditedFile(table_sql, "rtrim", "nocase", CheckComputedIndexes),
               ErrorCode::kInvalidArgument, "table \"u\"");
}

SQL_TEST(SchemaCheckTest, ChecksOnlyWhatAnIndexNeeds) {
  EXPECT_OK(CheckEditedFile(R"(
      CREATE TABLE pragma_index_list(a);
      CREATE TABLE u(a COLLATE nocase UNIQUE, b NULL, c REAL UNIQUE);
      CREATE INDEX x ON u(c, lower(a));
      INSERT INTO u VALUES ('a', NULL, 1), (NULL, '', 1.5), (NULL, '', NULL);
      ALTER TABLE u ADD d TEXT AS (b ->> 'x');
      ALTER TABLE u ADD e DEFAULT 5;
      CREATE INDEX y ON u(e, lower(a)))",
                            "b NULL", "b NOT NULL", CheckComputedIndexes));
}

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
