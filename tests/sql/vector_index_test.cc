// tests/e2e/libsql_functions.test.js compares the results with libSQL's.

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr char kSchemaSql[] = R"(
    CREATE TABLE item (id INTEGER PRIMARY KEY, kind, v F32_BLOB(2));
    CREATE INDEX near ON item (libsql_vector_idx(v, 'metric=l2'));
    INSERT INTO item VALUES (1, 'a', vector('[3, 0]')), (2, 'b', '[1, 0]'), (3, 'a', NULL),
                            (4, 'a', vector('[2, 0]')))";

// What libSQL's dump has for the graph of an index.
constexpr char kGraphSql[] = R"(
    CREATE TABLE IF NOT EXISTS libsql_vector_meta_shadow (name TEXT PRIMARY KEY, metadata BLOB);
    INSERT INTO libsql_vector_meta_shadow VALUES ('{0}', x'00');
    CREATE TABLE {0}_shadow (index_key INTEGER PRIMARY KEY, data BLOB);
    INSERT INTO {0}_shadow VALUES (1, zeroblob(9000));)";

Value SearchIndex(TestSession& session, std::string_view name = "near",
                  std::string_view vector = "[0, 0]") {
  return session.QueryValue(
      fmt::format("SELECT group_concat(id) FROM vector_top_k('{}', '{}', 9)", name, vector));
}

SQL_TEST(VectorIndexTest, AnInsertionSearchesTheEarlierState) {
  for (const char* source :
       {"SELECT id, upload.v FROM upload, vector_top_k('near', upload.v, 1)",
        "SELECT (SELECT id FROM vector_top_k('near', v, 1)), v FROM upload",
        "SELECT * FROM nearest",
        "VALUES (1, '[8, 0]'), ((SELECT id FROM vector_top_k('near', '[9, 0]', 1)), '[9, 0]')"}) {
    SCOPED_TRACE(source);
    TestDatabase database;
    TestSession session(database);
    session.RunScript(kSchemaSql);
    session.RunScript(R"(CREATE TABLE upload (v); INSERT INTO upload VALUES ('[8, 0]'), ('[9, 0]');
        CREATE VIEW nearest AS SELECT id, v FROM upload, vector_top_k('near', v, 1))");
    session.RunScript(fmt::format("INSERT INTO item (kind, v) {}", source));
    EXPECT_EQ(session.QueryValue("SELECT group_concat(kind) FROM item WHERE id > 4"), Value("1,1"));
  }
}

SQL_TEST(VectorIndexTest, ARightJoinReturnsEveryMatchIfKeysHaveMixedTypes) {
  for (const char* key : {"'b'", "x'62'", "2.5"}) {
    SCOPED_TRACE(key);
    TestDatabase database;
    TestSession session(database);
    session.RunScript(fmt::format(R"(
        CREATE TABLE item (key PRIMARY KEY, v F32_BLOB(2)) WITHOUT ROWID;
        CREATE INDEX near ON item (libsql_vector_idx(v));
        INSERT INTO item VALUES (1, '[1, 0]'), ({0}, '[1, 1]');
        CREATE TABLE favorite AS SELECT {0} AS key)",
                                  key));
    for (const char* kind : {"RIGHT", "FULL"}) {
      EXPECT_EQ(session.QueryValue(fmt::format("SELECT count(id) FROM favorite {} JOIN "
                                               "vector_top_k('near', '[1, 0]', 2) ON id = key",
                                               kind)),
                Value(int64_t{2}));
    }
  }
}

SQL_TEST(VectorIndexTest, DropsAGraphWhoseMetadataATriggerRestores) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchemaSql);
  session.RunScript(R"(CREATE TABLE libsql_vector_meta_shadow (name, metadata);
      INSERT INTO libsql_vector_meta_shadow VALUES ('near', 0);
      CREATE TRIGGER restore AFTER DELETE ON libsql_vector_meta_shadow BEGIN
        SELECT raise(ABORT, 'the deletion is repeated') WHERE old.metadata = 100;
        INSERT INTO libsql_vector_meta_shadow VALUES (old.name, old.metadata + 1);
      END;
      CREATE TABLE near_shadow (index_key, data))");
  session.RunScript("DELETE FROM item WHERE id = 1");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM sqlite_schema WHERE name = 'near_shadow'"),
            Value(int64_t{0}));
}

SQL_TEST(VectorIndexTest, FollowsWritesAndSchemaChanges) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kSchemaSql);
  const std::pair<const char*, const char*> steps[] = {
      {"ANALYZE; REINDEX; VACUUM", "2,4,1"},
      {"UPDATE item SET v = '[0.5, 0]' WHERE id = 3", "3,2,4,1"},
      {"DELETE FROM item WHERE id = 2", "3,4,1"},
      {"REPLACE INTO item VALUES (3, 'a', '[2, 0]')", "3,4,1"},
      {"UPDATE item SET id = 7 WHERE id = 3", "4,7,1"},
      {"BEGIN; DELETE FROM item WHERE id = 4", "7,1"},
      {"ROLLBACK", "4,7,1"},
      {R"(ALTER TABLE item RENAME COLUMN v TO "the ""vector")", "4,7,1"},
      {"ALTER TABLE item DROP COLUMN kind; ALTER TABLE item RENAME TO other", "4,7,1"}};
  for (const auto& [script, expected] : steps) {
    SCOPED_TRACE(script);
    session.RunScript(script);
    EXPECT_EQ(SearchIndex(session), Value(expected));
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM other"), Value(int64_t{3}));
  EXPECT_EQ(session.QueryValue("SELECT sum(ncell) FROM dbstat WHERE name = 'near'"),
            Value(int64_t{0}));
  EXPECT_EQ(session.QueryValue("SELECT partial FROM pragma_index_list('other')"),
            Value(int64_t{0}));
  session.RunScript("DROP INDEX near");
  EXPECT_STEP_ERROR(session.RunSql("SELECT * FROM vector_top_k('near', '[0, 0]', 1)"),
                    "SQLITE_ERROR", "no such vector index: near");
}

SQL_TEST(VectorIndexTest, RefusesEveryWriteOfAnInvalidVector) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(fmt::format(R"({};
      CREATE TABLE source (id INTEGER PRIMARY KEY, kind, v F32_BLOB(2));
      INSERT INTO source VALUES (8, 'a', '[0, 0]'), (9, 'a', '[0]'); BEGIN)",
                                kSchemaSql));
  for (const char* sql :
       {"INSERT INTO item (v) VALUES ('[0, 0]'), ('[0]')", "INSERT INTO item SELECT * FROM source",
        "UPDATE item SET v = iif(id = 4, '[0]', '[9, 9]')",
        "INSERT INTO item (id) VALUES (1) ON CONFLICT DO UPDATE SET v = vector8('[0, 0]')",
        "CREATE INDEX other ON source (libsql_vector_idx(v))",
        "ALTER TABLE item ALTER COLUMN v TO v F32_BLOB(3)"}) {
    EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR",
                      "invalid value for the vector index on v")
        << sql;
    EXPECT_EQ(SearchIndex(session), Value("2,4,1"));
  }
  for (const char* sql : {"ALTER TABLE item ALTER COLUMN v TO v TEXT",
                          "CREATE UNIQUE INDEX other ON item (libsql_vector_idx(v))"}) {
    EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR", "invalid vector index") << sql;
    EXPECT_EQ(SearchIndex(session), Value("2,4,1"));
  }
}

SQL_TEST(VectorIndexTest, SupportsConditionsAndEveryKindOfKey) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(fmt::format(R"({};
      CREATE INDEX "some" ON item (libsql_vector_idx(v, 'metric=l2')) /* WHERE */
        WHERE item.kind = 'a' -- A comment.
      ;
      CREATE TEMP TABLE named (name TEXT PRIMARY KEY DESC, v FLOAT32(2)) WITHOUT ROWID;
      CREATE INDEX by_name ON named (libsql_vector_idx(v));
      INSERT INTO named VALUES ('a', '[0, 0]'), ('b', '[1, 1]'), ('c', '[1, 1]'), ('d', '[1, 0]');
      CREATE TABLE hidden (rowid, v FLOAT32(2));
      CREATE INDEX by_oid ON hidden (libsql_vector_idx(v));
      INSERT INTO hidden VALUES (50, '[1, 1]'))",
                                kSchemaSql));
  EXPECT_EQ(SearchIndex(session, "some"), Value("4,1"));
  // Equal distances are in key order, and the undefined one of the zero vector is last.
  EXPECT_EQ(SearchIndex(session, "temp.by_name", "[1, 0]"), Value("d,b,c,a"));
  EXPECT_EQ(SearchIndex(session, "by_oid"), Value("1"));
  session.RunScript("PRAGMA reverse_unordered_selects = ON");
  EXPECT_EQ(SearchIndex(session, "temp.by_name", "[1, 0]"), Value("d,b,c,a"));
}

SQL_TEST(VectorIndexTest, JoinsScanOncePerQueryVector) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(fmt::format("{}; CREATE INDEX by_kind ON item (kind)", kSchemaSql));
  EXPECT_EQ(session.QueryValue("SELECT group_concat(item.id) FROM item JOIN vector_top_k('near', "
                               "'[0, 0]', 9) top ON top.rowid = item.rowid WHERE kind = 'a'"),
            Value("4,1"));
  EXPECT_EQ(session.QueryValue("SELECT group_concat(top.id) FROM vector_top_k('near', v, 1) top, "
                               "item WHERE v IS NOT NULL"),
            Value("1,2,4"));
  const StepResult result = session.RunSql(
      "SELECT count(*) FROM generate_series(1, 50) CROSS JOIN vector_top_k('near', '[0, 0]', 2)");
  EXPECT_EQ(result.rows, std::vector<Row>{{int64_t{100}}});
  EXPECT_EQ(result.summary.rows_read, 4);
}

SQL_TEST(VectorIndexTest, AColdSearchFetchesTheTableInFewRounds) {
  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  TestSession(database).RunScript(R"(
      CREATE TABLE item (v F32_BLOB(256));
      CREATE INDEX near ON item (libsql_vector_idx(v, 'metric=l2'));
      INSERT INTO item SELECT vector('[' || value || replace(hex(zeroblob(255)), '00', ',1') || ']')
      FROM generate_series(1, 600))");
  ASSERT_OK(database.FlushTail());
  database.DropCache();
  const TimePoint start_time = GetTime();
  EXPECT_EQ(TestSession(database).QueryValue("SELECT group_concat(id) FROM vector_top_k('near', "
                                             "(SELECT v FROM item WHERE rowid = 500), 3)"),
            Value("500,499,501"));
  // The table has 200 leaves.
  EXPECT_LT(GetTime() - start_time, 12 * TestDatabase::kReadLatency);
}

SQL_TEST(VectorIndexTest, NeedsFormatLevel4) {
  TestDatabase database;
  database.format_level = FormatLevel::kV3;
  TestSession session(database);
  session.RunScript("CREATE TABLE item (v F32_BLOB(2))");
  const std::string sql = "CREATE INDEX near ON item (libsql_vector_idx(v))";
  EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR", "needs format level 4");
  database.format_level = FormatLevel::kV4;
  session.RunScript(sql);
}

SQL_TEST(VectorIndexTest, TheNextWriteDropsTheGraphOfAnIndex) {
  for (const char* write :
       {"DELETE FROM item", "DROP INDEX second", "BEGIN IMMEDIATE; DELETE FROM item; COMMIT"}) {
    SCOPED_TRACE(write);
    TestDatabase database;
    TestSession session(database);
    session.RunScript(fmt::format(R"(
        CREATE TABLE item (v F32_BLOB(2)); CREATE TABLE first_other_shadow (index_key, data); {} {}
        CREATE INDEX first ON item (libsql_vector_idx(v));
        CREATE INDEX second_shadow_idx ON second_shadow (index_key);
        CREATE INDEX second ON item (libsql_vector_idx(v)))",
                                  fmt::format(kGraphSql, "first"),
                                  fmt::format(kGraphSql, "second")));
    const std::string list_tables =
        "SELECT group_concat(name) FROM sqlite_schema WHERE type = 'table'";
    // The statements of a background rebuild of stale indexes.
    session.RunScript("BEGIN IMMEDIATE; COMMIT");
    EXPECT_EQ(session.QueryValue(list_tables),
              Value("item,first_other_shadow,libsql_vector_meta_shadow,second_shadow"));
    const Value change_count = session.QueryValue("SELECT total_changes()");
    session.RunScript(write);
    EXPECT_EQ(session.QueryValue(list_tables), Value("item,first_other_shadow"));
    EXPECT_EQ(session.QueryValue("SELECT total_changes()"), change_count);
  }
}

}  // namespace
}  // namespace wakedb
