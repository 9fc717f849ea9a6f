#include "sandbox/guest/abi.h"
#include "storage/database_header.h"
#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

// Returns a file whose writer had a lower() that computes upper(). `script` calls it as upper().
// Likewise, its NOCASE was what `script` calls RTRIM.
std::string MakeForeignFile(std::string_view script) {
  ReferenceDatabase reference;
  const std::string sql = fmt::format(R"(
      CREATE TABLE t(name TEXT, padding TEXT, folded AS (upper(name)));
      CREATE TABLE other(x);
      INSERT INTO t(name) VALUES ('a'), ('b');
      {};
      PRAGMA writable_schema = ON;
      UPDATE sqlite_master SET sql = replace(replace(replace(
        sql, 'upper', 'lower'), 'soundex', 'absent'), 'RTRIM', 'NOCASE'))",
                                      script);
  EXPECT_EQ(reference.ExecuteProgram({{{Step::Kind::kSequence, sql}}}).at(0).error_message, "");
  return reference.SerializeFile();
}

// Such a commit clears the function revision.
void CommitAsEarlierRelease(TestDatabase& database) {
  const std::shared_ptr<WriteSet> write_set = database.BeginWrite().value();
  ReadContext context{kNoDeadline};
  std::string page(write_set->ReadPage(1, context).value().get(),
                   write_set->GetBase()->GetPageSize());
  ++page[kChangeCounterOffset + 3];
  page[kFunctionRevisionOffset] = 0;
  ASSERT_OK(write_set->WritePage(1, page));
  ASSERT_OK(database.CommitWrite(*write_set));
}

bool UsesIndex(TestSession& session, const std::string& sql, const std::string& name = "computed") {
  const StepResult plan = session.RunSql("EXPLAIN QUERY PLAN " + sql);
  return std::ranges::any_of(plan.rows, [&](const auto& row) {
    return std::get<std::string>(row.at(3)).contains("INDEX " + name);
  });
}

constexpr char kIndexSql[] = "CREATE UNIQUE INDEX computed ON t(upper(name))";
constexpr char kLookupSql[] = "SELECT count(*) FROM t WHERE lower(name) = 'a'";

SQL_TEST(StaleIndexesTest, QueriesIgnoreAnIndexUntilAWriteRebuildsIt) {
  const std::pair<const char*, const char*> cases[] = {
      {kIndexSql, kLookupSql},
      {kIndexSql, "SELECT count(*) FROM t INDEXED BY computed WHERE lower(name) = 'a'"},
      {"CREATE INDEX computed ON t(name) WHERE upper(name) = 'a'", kLookupSql},
      {"CREATE UNIQUE INDEX computed ON t(folded)", "SELECT count(*) FROM t WHERE folded = 'a'"},
      {"CREATE INDEX computed ON t(folded)", "SELECT 'a' IN (SELECT folded FROM t)"},
  };
  for (const auto& [script, query] : cases) {
    SCOPED_TRACE(fmt::format("{}; {}", script, query));
    TestDatabase database(MakeForeignFile(script));
    TestSession reader(database);
    EXPECT_EQ(reader.QueryValue(query), Value(1));
    EXPECT_FALSE(UsesIndex(reader, query));
    TestSession(database).RunScript("INSERT INTO other VALUES (1); VACUUM");
    EXPECT_EQ(reader.QueryValue(query), Value(1));
    EXPECT_TRUE(UsesIndex(reader, query));
    EXPECT_EQ(reader.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(StaleIndexesTest, RollbackMakesTheIndexStaleAgain) {
  for (const char* rollback : {"ROLLBACK", "ROLLBACK TO start"}) {
    TestDatabase database(MakeForeignFile(kIndexSql));
    TestSession session(database);
    session.RunScript("SAVEPOINT start; INSERT INTO other VALUES (1)");
    EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
    session.RunScript(rollback);
    EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
    EXPECT_THAT(session.RunSql("INSERT INTO t(name) VALUES ('A')").error_message,
                testing::HasSubstr("UNIQUE"));
  }
}

SQL_TEST(StaleIndexesTest, DuplicateKeysCanBeReadAndDeleted) {
  for (const char* constraint : {"", "NOT NULL"}) {
    for (const int deleted_id : {1, 2}) {
      TestDatabase database(MakeForeignFile(fmt::format(R"(
          CREATE TABLE u(name, is_first AS (upper(name) = 'A') {}, UNIQUE(is_first));
          INSERT INTO u VALUES ('a'), ('b');
          CREATE INDEX computed ON t(upper(name)))",
                                                        constraint)));
      TestSession session(database);
      session.RunScript("INSERT INTO other VALUES (1); VACUUM");
      const std::string sql = "SELECT count(*) FROM u WHERE is_first = 0";
      EXPECT_EQ(session.QueryValue(sql), Value(2));
      EXPECT_TRUE(UsesIndex(session, kLookupSql));
      EXPECT_STEP_ERROR(session.RunSql("INSERT INTO u VALUES ('c')"), "SQLITE_CONSTRAINT");
      EXPECT_STEP_ERROR(session.RunSql("REINDEX u"), "SQLITE_CONSTRAINT");
      EXPECT_EQ(session.QueryValue(sql), Value(2));

      session.RunScript(fmt::format("DELETE FROM u WHERE rowid = {}", deleted_id));
      EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
      EXPECT_FALSE(UsesIndex(session, sql, "sqlite_autoindex_u_1"));
      session.RunScript("REINDEX u");
      EXPECT_TRUE(UsesIndex(session, sql, "sqlite_autoindex_u_1"));
      EXPECT_EQ(session.QueryValue(sql), Value(1));
    }
  }
}

SQL_TEST(StaleIndexesTest, AFailingExpressionDoesNotStopWrites) {
  TestDatabase database(MakeForeignFile(R"(
      CREATE INDEX computed ON t(upper(name), json(iif(upper(name) = name, name, '1'))))"));
  TestSession session(database);
  session.RunScript("INSERT INTO other VALUES (1); CREATE INDEX second ON other(abs(x)); VACUUM");
  EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
  session.RunScript("DROP INDEX computed; REINDEX other");
  EXPECT_TRUE(UsesIndex(session, "SELECT x FROM other WHERE abs(x) = 1", "second"));
}

SQL_TEST(StaleIndexesTest, TheRebuildIgnoresThePageLimitOfItsStream) {
  TestDatabase database(MakeForeignFile(R"(
      WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
      INSERT INTO t(name) SELECT 'a' || i FROM n;
      CREATE INDEX computed ON t(name) WHERE upper(name) >= 'a')"));
  TestSession session(database);
  session.RunScript("PRAGMA max_page_count = 1");
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO other VALUES (zeroblob(100000))"), "SQLITE_FULL");
  EXPECT_THAT(database.rebuild_failures, testing::IsEmpty());
  EXPECT_TRUE(UsesIndex(session, "SELECT name FROM t WHERE lower(name) >= 'a'"));
}

SQL_TEST(StaleIndexesTest, TheRebuildReachesTheSizeLimit) {
  for (const bool is_unique : {false, true}) {
    const std::string file = MakeForeignFile(fmt::format(R"(
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
        INSERT INTO t(name) SELECT 'a' || i FROM n;
        CREATE {} INDEX computed ON t(name) WHERE upper(name) = name)",
                                                         is_unique ? "UNIQUE" : ""));
    TestDatabase database(file);
    TestSession(database, {}, file.size()).RunScript("DELETE FROM t WHERE rowid = 1");
    EXPECT_THAT(database.rebuild_failures, testing::ElementsAre("computed SQLITE_FULL"));
    TestSession session(database);
    session.RunScript("DELETE FROM t WHERE rowid <= 2");
    EXPECT_EQ(session.QueryValue("SELECT count(name) FROM t WHERE lower(name) = name"),
              Value(5000));
    if (is_unique) {
      EXPECT_STEP_ERROR(session.RunSql("INSERT INTO t(name) VALUES ('a7')"), "SQLITE_ERROR",
                        "REINDEX");
    }
    session.RunScript("REINDEX other");
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(StaleIndexesTest, NoConstraintSearchesAnUnbuiltIndex) {
  TestDatabase database(MakeForeignFile(R"(
      CREATE TABLE u(name COLLATE RTRIM PRIMARY KEY, x) WITHOUT ROWID;
      CREATE TABLE child(name REFERENCES u);
      INSERT INTO u VALUES ('A', 1), ('B', 1), ('C', 1), ('a', 1), ('aa', 1);
      INSERT INTO child VALUES ('aa'))"));
  TestSession session(database);
  for (const char* begin : {"", "BEGIN"}) {
    session.RunScript(begin);
    for (const char* sql :
         {"INSERT INTO u VALUES ('aa', 2)", "INSERT OR IGNORE INTO u VALUES ('aa', 2)",
          "REPLACE INTO u VALUES ('aa', 2)",
          "INSERT INTO u VALUES ('aa', 2) ON CONFLICT DO NOTHING", "UPDATE u SET x = 2",
          "DELETE FROM u WHERE name = 'aa'", "INSERT INTO child VALUES (NULL), ('aa')",
          "PRAGMA foreign_key_check"}) {
      SCOPED_TRACE(sql);
      EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR",
                        "cannot use index sqlite_autoindex_u_1");
    }
  }
  session.RunScript("COMMIT");
  EXPECT_STEP_ERROR(session.RunSql("VACUUM"), "SQLITE_ERROR", "cannot use index");
  EXPECT_EQ(session.QueryValue("SELECT sum(x) FROM u"), Value(5));
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM child"), Value(1));
  session.RunScript(R"(
      CREATE TABLE copy AS SELECT * FROM u; DROP TABLE child; DROP TABLE u; REINDEX;
      CREATE TABLE u(name COLLATE NOCASE PRIMARY KEY, x) WITHOUT ROWID;
      INSERT OR IGNORE INTO u SELECT * FROM copy)");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM u"), Value(4));
}

SQL_TEST(StaleIndexesTest, AnUnbuiltUniqueIndexAffectsOnlyTheConstraintsOfItsTable) {
  const std::string file = MakeForeignFile(R"(
      WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
      INSERT INTO t(name) SELECT 'a' || i FROM n;
      CREATE UNIQUE INDEX computed ON t(name) WHERE upper(name) = name;
      CREATE TABLE u(name COLLATE RTRIM UNIQUE))");
  TestDatabase database(file);
  TestSession(database, {}, file.size()).RunScript("INSERT INTO u VALUES ('a')");
  EXPECT_THAT(database.rebuild_failures, testing::ElementsAre("computed SQLITE_FULL"));
  for (const char* write : {"INSERT INTO u VALUES ('b')", "VACUUM"}) {
    TestSession(database).RunScript(write);
    TestSession session(database);
    EXPECT_STEP_ERROR(session.RunSql("INSERT INTO u VALUES ('A')"), "SQLITE_CONSTRAINT");
    for (const char* sql : {"ALTER TABLE t RENAME TO renamed", "INSERT INTO t(name) VALUES ('a7')"})
      EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR", "cannot use index computed");
  }
  TestSession(database).RunScript("REINDEX; ALTER TABLE t RENAME TO renamed");
}

SQL_TEST(StaleIndexesTest, NoJoinIdentifiesRowsByAStaleKey) {
  TestDatabase database(MakeForeignFile(R"(
      CREATE TABLE u(name COLLATE RTRIM, id, team, PRIMARY KEY(team, name)) WITHOUT ROWID;
      INSERT INTO u VALUES ('A', 1, 5), ('a', 2, 5);
      INSERT INTO other VALUES (1))"));
  TestSession session(database);
  for (const char* write : {"", "BEGIN IMMEDIATE; COMMIT"}) {
    session.RunScript(write);
    for (const char* sql : {"SELECT id FROM other RIGHT JOIN u ON x = id",
                            "SELECT id FROM other FULL JOIN u ON x = id"})
      EXPECT_STEP_ERROR(session.RunSql(sql), "SQLITE_ERROR", "cannot use index");
    EXPECT_EQ(session.QueryValue("SELECT sum(team) FROM t LEFT JOIN u ON u.name = t.name"),
              Value(10));
  }
}

SQL_TEST(StaleIndexesTest, VacuumKeepsTheEntriesOfDuplicateKeys) {
  TestDatabase database(MakeForeignFile(R"(
      CREATE TABLE u(name COLLATE RTRIM NOT NULL UNIQUE, x, y, PRIMARY KEY(x, y)) WITHOUT ROWID;
      INSERT INTO u VALUES ('a', 5, 2), ('A', 5, 3))"));
  TestSession session(database);
  session.RunScript("VACUUM; DELETE FROM u WHERE y = 3");
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(StaleIndexesTest, TheComparisonDistinguishesIntegerAndReal) {
  TestDatabase database(
      MakeForeignFile("CREATE INDEX computed ON t(iif(upper(name) = name, 5.0, 5))"));
  TestSession session(database);
  session.RunScript("BEGIN IMMEDIATE; COMMIT");
  EXPECT_EQ(session.QueryValue(
                "SELECT iif(lower(name) = name, 5.0, 5) / 2 FROM t INDEXED BY computed LIMIT 1"),
            Value(2.5));
}

SQL_TEST(StaleIndexesTest, TheComparisonAcceptsARealThatSqliteStoresAsAnInteger) {
  TestDatabase database;
  TestSession(database).RunScript(R"(
      CREATE TABLE t(price REAL, copy AS (+price), rounded REAL AS (round(price)));
      INSERT INTO t VALUES (1), (1);
      ALTER TABLE t ADD large REAL DEFAULT 9223372036854775807;
      CREATE INDEX computed ON t(large, price, copy, rounded, +rounded, +price);
      INSERT INTO t VALUES (2, 1e18))");
  EXPECT_EQ(TestSession(database, {.compares_indexes = true})
                .QueryValue("PRAGMA integrity_check(computed)"),
            Value("ok"));
}

SQL_TEST(StaleIndexesTest, TheRebuildRetainsNoEarlierJsonDocument) {
  TestDatabase database;
  const SqlOptions options{.max_connection_memory_bytes = 32 * kMiB};
  TestSession(database).RunScript("CREATE TABLE t(body); CREATE INDEX computed ON t(body ->> 0)");
  for (int count = 0; count < 6; ++count) {
    TestSession(database, options)
        .RunScript("INSERT INTO t VALUES (json_array(random(), printf('%.*c', 4000000, 'x')))");
  }
  CommitAsEarlierRelease(database);
  TestSession(database, options).RunScript("REINDEX");
  EXPECT_THAT(database.rebuild_failures, testing::IsEmpty());
}

SQL_TEST(StaleIndexesTest, ACopyOfATableChecksItsDuplicateKeys) {
  TestDatabase database(MakeForeignFile(
      "CREATE TABLE u(name COLLATE RTRIM UNIQUE); INSERT INTO u VALUES ('A'), ('a')"));
  TestSession session(database);
  session.RunScript("CREATE TEMP TABLE copy(name COLLATE NOCASE UNIQUE)");
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO copy SELECT * FROM u"), "SQLITE_CONSTRAINT");
  EXPECT_THAT(database.rebuild_failures,
              testing::ElementsAre("sqlite_autoindex_u_1 SQLITE_CONSTRAINT_UNIQUE"));
}

SQL_TEST(StaleIndexesTest, ForeignKeysWaitForTheRebuild) {
  const std::string file = MakeForeignFile(R"(
      CREATE TABLE u(name COLLATE RTRIM UNIQUE, parent REFERENCES u(name) DEFAULT 'a');
      INSERT INTO u(name) VALUES ('B'), ('C'), ('D'), ('a'))");
  for (const char* write : {"INSERT INTO u(name) VALUES ('e')", "DROP TABLE u"}) {
    TestDatabase database(file);
    TestSession session(database);
    EXPECT_STEP_ERROR(session.RunSql("PRAGMA foreign_key_check"), "SQLITE_ERROR",
                      "has not finished");
    EXPECT_EQ(database.stale_index_report_count, 1);
    session.RunScript(write);
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM pragma_foreign_key_check"), Value(0));
  }
}

SQL_TEST(StaleIndexesTest, AValidIndexIsNotWrittenAgain) {
  TestDatabase database;
  TestSession(database).RunScript(
      "CREATE TABLE t(name COLLATE NOCASE UNIQUE); INSERT INTO t VALUES ('a'), (NULL), (NULL), "
      "(2.0)");
  CommitAsEarlierRelease(database);
  const Lsn lsn = database.GetHeadLsn();
  TestSession(database).RunScript("BEGIN IMMEDIATE; COMMIT");
  EXPECT_EQ(database.GetHeadLsn(), lsn + 1);
  EXPECT_TRUE(database.GetPages().GetHeadSnapshot()->FindDifference(lsn, /*max_page_count=*/1));
}

SQL_TEST(StaleIndexesTest, APrefixSearchFindsNoBlobBelowFormatLevel3) {
  TestDatabase database;
  database.format_level = FormatLevel::kV2;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(name TEXT UNIQUE);
      INSERT INTO t VALUES ('ab'), (CAST('ac' AS BLOB));
      PRAGMA case_sensitive_like = ON)");
  for (const char* condition : {"GLOB 'a*'", "LIKE 'a%'"}) {
    const std::string sql = fmt::format("SELECT count(*) FROM t WHERE name {}", condition);
    database.format_level = FormatLevel::kV2;
    EXPECT_EQ(session.QueryValue(sql), Value(1));
    database.format_level = FormatLevel::kV3;
    EXPECT_EQ(session.QueryValue(sql), Value(2));
  }
}

SQL_TEST(StaleIndexesTest, FormatLevel3ExpiresATemporaryIndexWithLike) {
  TestDatabase database;
  database.format_level = FormatLevel::kV2;
  TestSession affected(database);
  TestSession unaffected(database);
  affected.RunScript("CREATE TEMP TABLE t(a); CREATE INDEX i ON t(a) WHERE a LIKE 'a%'");
  unaffected.RunScript("CREATE TEMP TABLE t(a); CREATE INDEX i ON t(lower(a))");
  database.format_level = FormatLevel::kV3;
  EXPECT_ERROR(affected.TryProgram({{{.sql = "SELECT * FROM t"}}}), ErrorCode::kStreamExpired,
               "temporary index");
  EXPECT_EQ(unaffected.QueryValue("SELECT count(*) FROM t"), Value(0));
}

SQL_TEST(StaleIndexesTest, TheRebuildOutlastsTheStatementTimeout) {
  TestDatabase database(MakeForeignFile(R"(
      WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100000)
      INSERT INTO t(name) SELECT i FROM n;
      CREATE INDEX computed ON t(upper(name)))"));
  TestSession session(database, {.write_statement_timeout = 5ms});
  session.RunScript("INSERT INTO other VALUES (1)");
  EXPECT_TRUE(UsesIndex(session, kLookupSql));
  EXPECT_STEP_ERROR(session.RunSql("REINDEX computed"), "SQLITE_INTERRUPT");
}

SQL_TEST(StaleIndexesTest, ADeferredTransactionContinuesAfterAnotherRebuild) {
  TestDatabase database(MakeForeignFile(kIndexSql));
  TestSession session(database);
  session.RunScript("BEGIN");
  EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
  TestSession(database).RunScript("BEGIN IMMEDIATE; COMMIT");
  EXPECT_EQ(session.RunSql("INSERT INTO t(name) VALUES ('c')").error_message, "");
  session.RunScript("COMMIT");
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(StaleIndexesTest, ADeferredTransactionRepeatsItsQueriesWithoutARebuiltIndex) {
  for (const bool has_conflict : {false, true}) {
    TestDatabase database(MakeForeignFile("CREATE INDEX computed ON t(upper(name) DESC)"));
    TestSession session(database);
    const std::string sql = "SELECT group_concat(name) FROM t WHERE lower(name) > ''";
    session.RunScript("BEGIN");
    EXPECT_EQ(session.QueryValue(sql), Value("a,b"));
    TestSession(database).RunScript(fmt::format("DELETE FROM t WHERE {}", has_conflict));
    EXPECT_EQ(session.RunSql("INSERT INTO other VALUES (1)").error_code,
              has_conflict ? "SQLITE_BUSY_SNAPSHOT" : "");
    EXPECT_EQ(session.QueryValue(sql), Value(has_conflict ? "a,b" : "b,a"));
  }
}

SQL_TEST(StaleIndexesTest, OnlyAQueryThatNeedsTheIndexReportsIt) {
  TestDatabase database(MakeForeignFile(kIndexSql));
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM t WHERE padding IS NULL"), Value(2));
  EXPECT_EQ(database.stale_index_report_count, 0);
  EXPECT_EQ(session.QueryValue(kLookupSql), Value(1));
  EXPECT_EQ(database.stale_index_report_count, 1);
}

SQL_TEST(StaleIndexesTest, AnImportedIndexMayHaveAnotherCollation) {
  for (const char* script :
       {"CREATE TABLE u(name COLLATE RTRIM); CREATE INDEX computed ON u(name)",
        "CREATE TABLE u(name COLLATE RTRIM UNIQUE)",
        "CREATE TABLE u(name COLLATE RTRIM); CREATE INDEX computed ON u(1) WHERE name = 'a'"}) {
    SCOPED_TRACE(script);
    TestDatabase database(MakeForeignFile(
        fmt::format("{}; INSERT INTO u VALUES ('A'), ('B'), ('C'), ('D'), ('a ')", script)));
    TestSession session(database);
    for (const char* write : {"", "INSERT INTO other VALUES (1)"}) {
      session.RunScript(write);
      EXPECT_EQ(session.QueryValue("SELECT group_concat(name) FROM u WHERE name = 'a'"),
                Value("A"));
      EXPECT_EQ(session.QueryValue("SELECT count(*) FROM u WHERE name = 'a '"), Value(1));
    }
    EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

SQL_TEST(StaleIndexesTest, TheRebuildSortsATableWithoutRowid) {
  TestDatabase database(MakeForeignFile(R"(
      CREATE TABLE u(name COLLATE RTRIM PRIMARY KEY, x) WITHOUT ROWID;
      CREATE INDEX computed ON u(x);
      INSERT INTO u VALUES ('B', 1), ('C', 1), ('D', 1), ('a', 1))"));
  TestSession session(database);
  for (const char* write : {"", "BEGIN IMMEDIATE; COMMIT"}) {
    session.RunScript(write);
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM u WHERE name = 'a'"), Value(1));
    EXPECT_EQ(session.QueryValue("SELECT name FROM u ORDER BY name LIMIT 1"), Value("a"));
    EXPECT_EQ(session.QueryValue("SELECT min(name) FROM u"), Value("a"));
    EXPECT_EQ(session.QueryValue("SELECT 'a' IN (SELECT name FROM u)"), Value(1));
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM u"), Value(4));
  }
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(StaleIndexesTest, ACommitOfAnEarlierReleaseMakesComputedIndexesStale) {
  const std::pair<const char*, bool> cases[] = {{"lower(name)", true},
                                                {"name COLLATE NOCASE", true},
                                                {"substr(trim(name), -2)", true},
                                                {"name || 'x'", false},
                                                {"coalesce(price, 0)", true},
                                                {"folded", true},
                                                {"price * 2", false},
                                                {"lower(price)", true},
                                                {"name || price", true},
                                                {"round(price, 1)", true},
                                                {"(name < price * 2)", true},
                                                {"substr(name, 2, 4294967297)", true},
                                                {"lower(12345678901234567890)", true},
                                                {"replace(5, '', name)", true},
                                                {"CAST(price AS TEXT)", true},
                                                {"(name LIKE 'a%')", true},
                                                {"name ->> '$.a'", true},
                                                {"lower(ifnull(price, ''))", true}};
  for (const auto& [key, is_stale] : cases) {
    SCOPED_TRACE(key);
    TestDatabase database;
    TestSession(database).RunScript(fmt::format(R"(
        CREATE TABLE t(name TEXT, price REAL, folded AS (lower(name)));
        CREATE INDEX computed ON t({}))",
                                                key));
    CommitAsEarlierRelease(database);
    TestSession session(database);
    EXPECT_EQ(UsesIndex(session, fmt::format("SELECT * FROM t WHERE {} = ?", key)), !is_stale);
  }
}

SQL_TEST(StaleIndexesTest, LikeMatchesBlobsFromFormatLevel3) {
  TestDatabase database;
  database.format_level = FormatLevel::kV2;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE t(name TEXT COLLATE NOCASE UNIQUE);
      CREATE INDEX computed ON t(1) WHERE name LIKE '%a';
      INSERT INTO t VALUES ('a'), (CAST('aa' AS BLOB)); VACUUM)");
  const std::string sql = "SELECT count(*) FROM t WHERE name LIKE '%a'";
  const std::string prefix_sql = "SELECT count(*) FROM t WHERE name LIKE 'a%'";
  EXPECT_EQ(session.QueryValue(sql), Value(1));
  EXPECT_EQ(session.QueryValue(prefix_sql), Value(1));
  EXPECT_TRUE(UsesIndex(session, sql));

  session.RunScript("BEGIN; INSERT INTO t VALUES (CAST('ba' AS BLOB))");
  database.format_level = FormatLevel::kV3;
  EXPECT_EQ(session.QueryValue(sql), Value(1));
  session.RunScript("COMMIT");
  EXPECT_EQ(session.QueryValue(sql), Value(3));
  EXPECT_TRUE(UsesIndex(session, "SELECT * FROM t WHERE name = 'a'", "sqlite_autoindex_t_1"));
  session.RunScript("INSERT INTO t VALUES ('ca')");

  // A node that has not seen the new level yet follows the file.
  database.format_level = FormatLevel::kV2;
  TestSession other_session(database);
  EXPECT_TRUE(UsesIndex(other_session, sql));
  EXPECT_EQ(other_session.QueryValue(sql), Value(4));
  EXPECT_EQ(other_session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

SQL_TEST(StaleIndexesTest, AnIndexWithAnUnknownFunctionStaysUnused) {
  TestDatabase database(MakeForeignFile("CREATE INDEX computed_elsewhere ON t(soundex(name))"));
  TestSession session(database);
  session.RunScript("INSERT INTO other VALUES (1); CREATE INDEX computed ON other(abs(x))");
  EXPECT_FALSE(UsesIndex(session, "SELECT count(*) FROM t"));
  session.RunScript("INSERT INTO other VALUES (2)");
  EXPECT_TRUE(UsesIndex(session, "SELECT x FROM other WHERE abs(x) = 1"));
  EXPECT_FALSE(UsesIndex(session, "SELECT count(*) FROM t"));
}

SQL_TEST(StaleIndexesTest, ANewIndexIsUsedAtOnce) {
  for (const std::string& file : {std::string(), MakeForeignFile("")}) {
    TestDatabase database(file);
    TestSession session(database);
    session.RunScript(
        "CREATE TABLE IF NOT EXISTS t(name); CREATE INDEX computed ON t(lower(name))");
    EXPECT_TRUE(UsesIndex(session, kLookupSql));
  }
}

}  // namespace
}  // namespace wakedb
