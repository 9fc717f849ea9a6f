#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// Returns the error code of the DROP TABLE, which another session sends after `concurrent_sql`.
std::string RebuildTable(std::string_view copy_type, std::string_view concurrent_sql,
                         std::string_view prefix = "") {
  TestDatabase database;
  TestSession(database).RunScript(fmt::format(R"(
      CREATE TABLE "a""?"(id, "b""?" COLLATE NOCASE, dropped);
      INSERT INTO "a""?"(id, "b""?") VALUES (1, 'text'), (2, '1.50'), (3, 0.1 + 0.2), (4, 7),
        (5, x'31'), (6, NULL), (6, NULL), (7, ' 8 '), (8, 2.0), (9, '3 apples');
      CREATE TABLE "__new_a""?"(added DEFAULT 1, "B""?" {}, id INTEGER);
      INSERT INTO "__new_a""?"(id, "b""?") SELECT id, "b""?" FROM "a""?"; {})",
                                              copy_type, concurrent_sql));
  TestSession session(database);
  session.RunScript(std::string(prefix));
  return session.RunSql(R"(DROP TABLE "a""?")").error_code;
}

SQL_TEST(RebuildGuardTest, AcceptsCurrentCopyOfAnyType) {
  for (const char* type : {"", "TEXT", "INTEGER", "REAL", "NUMERIC", "BLOB"}) {
    EXPECT_EQ(RebuildTable(type, ""), "") << type;
    EXPECT_EQ(RebuildTable(type, R"(UPDATE "a""?" SET dropped = 1)"), "") << type;
  }
}

SQL_TEST(RebuildGuardTest, RefusesAfterEachKindOfWrite) {
  for (const char* type : {"", "TEXT", "REAL"}) {
    for (const char* sql :
         {R"(INSERT INTO "a""?"(id) VALUES (6))", R"(DELETE FROM "a""?" WHERE rowid = 6)",
          R"(DELETE FROM "a""?")", R"(UPDATE "a""?" SET "b""?" = 'TEXT' WHERE id = 1)",
          R"(UPDATE "a""?" SET "b""?" = '3 pears' WHERE id = 9)",
          R"(UPDATE "a""?" SET "b""?" = 8 WHERE id = 4)"})
      EXPECT_EQ(RebuildTable(type, sql), "SQLITE_CONSTRAINT") << type << ": " << sql;
  }
}

SQL_TEST(RebuildGuardTest, DistinguishesSpellingsOfANumberThatTheCopyKeeps) {
  constexpr char kUpdateSql[] = R"(UPDATE "a""?" SET "b""?" = '01.5' WHERE id = 2)";
  for (const char* type : {"text(10)", "VARCHAR", "CLOB", "BLOB"})
    EXPECT_EQ(RebuildTable(type, kUpdateSql), "SQLITE_CONSTRAINT") << type;
  for (const char* type : {"REAL", "CHARINT"})
    EXPECT_EQ(RebuildTable(type, kUpdateSql), "") << type;
}

// Their copies can differ on purpose.
SQL_TEST(RebuildGuardTest, IgnoresTransactionsAndSessionsThatHaveWritten) {
  constexpr char kConversionSql[] = R"(UPDATE "__new_a""?" SET id = -id)";
  EXPECT_EQ(RebuildTable("", kConversionSql, "BEGIN"), "");
  EXPECT_EQ(RebuildTable("", "", kConversionSql), "");
}

// Returns the error code of the DROP TABLE. Foreign keys are on throughout.
std::string RebuildParent(std::string_view copy_sql, const std::string& prefix) {
  TestDatabase database;
  TestSession(database).RunScript(fmt::format(R"(
      CREATE TABLE parent(id INTEGER PRIMARY KEY, code UNIQUE);
      CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE, code REFERENCES Parent(CODE));
      INSERT INTO parent VALUES (1, 'a'); INSERT INTO child VALUES (1, 'a'); {})",
                                              copy_sql));
  TestSession session(database);
  session.RunScript(prefix);
  std::string error_code = session.RunSql("DROP TABLE parent").error_code;
  if (error_code.empty()) session.RunScript("ALTER TABLE __new_parent RENAME TO parent");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM child JOIN parent USING (id, code)"),
            Value(1));
  EXPECT_STEP_ERROR(session.RunSql("INSERT INTO child VALUES (2, NULL)"), "SQLITE_CONSTRAINT");
  if (!prefix.empty()) session.RunScript("COMMIT");
  return error_code;
}

SQL_TEST(RebuildGuardTest, DropsAParentWithoutActionsOnlyIfItsCopyHasEveryKey) {
  const auto make_copy = [](std::string_view columns, std::string_view values) {
    return fmt::format("CREATE TABLE __new_parent({}); INSERT INTO __new_parent VALUES ({})",
                       columns, values);
  };
  for (const char* prefix : {"", "BEGIN"}) {
    EXPECT_EQ(
        RebuildParent(make_copy("id INTEGER PRIMARY KEY, code UNIQUE, x", "1, 'a', 0"), prefix),
        "");
    for (const std::string& copy_sql : {make_copy("id INTEGER PRIMARY KEY, code UNIQUE", "2, 'a'"),
                                        make_copy("id INTEGER PRIMARY KEY", "1"),
                                        make_copy("id, code PRIMARY KEY", "1, 'a'"),
                                        {}})
      EXPECT_EQ(RebuildParent(copy_sql, prefix), "SQLITE_CONSTRAINT") << copy_sql;
  }
}

SQL_TEST(RebuildGuardTest, KeepsAParentWhoseCopyWouldNotMatchAChildRow) {
  struct Case {
    const char* original_type;
    const char* copy_type;
    const char* parent_key;
    const char* child_key;
    const char* error_code;
  };
  for (const Case& test : {Case{"TEXT COLLATE NOCASE", "TEXT", "'a'", "'A'", "SQLITE_CONSTRAINT"},
                           Case{"TEXT COLLATE NOCASE", "TEXT", "'a'", "'a'", ""},
                           Case{"TEXT", "TEXT COLLATE NOCASE", "'a'", "NULL", ""},
                           Case{"INTEGER", "TEXT", "1", "1.0", "SQLITE_CONSTRAINT"},
                           Case{"TEXT", "BLOB", "'1'", "1", "SQLITE_CONSTRAINT"},
                           Case{"INTEGER", "TEXT", "1", "1", ""}}) {
    for (const char* parent_columns : {"", "(tenant, id)"}) {
      TestDatabase database;
      TestSession(database).RunScript(fmt::format(
          R"(CREATE TABLE parent(tenant, id {}, PRIMARY KEY (tenant, id));
          CREATE TABLE __new_parent(tenant, id {}, PRIMARY KEY (tenant, id));
          CREATE TABLE child(a, b, FOREIGN KEY (a, b) REFERENCES parent {});
          INSERT INTO parent VALUES (7, {}); INSERT INTO child VALUES (7, {});
          INSERT INTO __new_parent SELECT * FROM parent)",
          test.original_type, test.copy_type, parent_columns, test.parent_key, test.child_key));
      TestSession session(database);
      EXPECT_EQ(session.RunSql("DROP TABLE parent").error_code, test.error_code)
          << test.original_type << " to " << test.copy_type << " with " << test.child_key;
      EXPECT_EQ(session.QueryValue("SELECT count(*) FROM pragma_foreign_key_check"), Value(0));
    }
  }
}

SQL_TEST(RebuildGuardTest, KeepsAParentWhoseStrictCopyWouldNotConvertAChildKey) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE parent(id ANY PRIMARY KEY); CREATE TABLE child(id REFERENCES parent);
      CREATE TABLE __new_parent(id ANY PRIMARY KEY) STRICT;
      INSERT INTO parent VALUES (1); INSERT INTO __new_parent VALUES (1);
      INSERT INTO child VALUES ('1'))");
  EXPECT_STEP_ERROR(session.RunSql("DROP TABLE parent"), "SQLITE_CONSTRAINT", "without a parent");
}

constexpr char kCopiedBlocksSql[] = R"(
    CREATE TABLE posts(id INTEGER PRIMARY KEY);
    CREATE TABLE blocks(id INTEGER PRIMARY KEY, post REFERENCES posts ON DELETE CASCADE);
    CREATE TABLE __new_blocks(id INTEGER PRIMARY KEY, post REFERENCES posts ON DELETE CASCADE);
    CREATE TABLE texts(block REFERENCES blocks ON DELETE CASCADE);
    INSERT INTO posts VALUES (1), (2);
    INSERT INTO blocks VALUES (1, 1), (2, 2);
    INSERT INTO __new_blocks SELECT * FROM blocks;
    INSERT INTO texts VALUES (1), (2))";

SQL_TEST(RebuildGuardTest, EnforcesForeignKeysBetweenTheDropAndTheRename) {
  for (const char* drop_sql : {"DROP TABLE blocks", "BEGIN; DROP TABLE blocks; COMMIT",
                               "PRAGMA legacy_alter_table = ON; DROP TABLE blocks"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(kCopiedBlocksSql);
    TestSession(database).RunScript(drop_sql);
    session.RunScript("DELETE FROM posts WHERE id = 2");
    EXPECT_STEP_ERROR(session.RunSql("INSERT INTO texts VALUES (2)"), "SQLITE_CONSTRAINT");
    TestSession(database).RunScript("ALTER TABLE __new_blocks RENAME TO blocks");
    EXPECT_EQ(session.QueryValue("SELECT sum(block) FROM texts"), Value(1)) << drop_sql;
    EXPECT_EQ(session.QueryValue(R"(SELECT "table" FROM pragma_foreign_key_list('texts'))"),
              Value("blocks"));
  }
}

SQL_TEST(RebuildGuardTest, ReferencesTheTableThatTakesTheDroppedName) {
  for (const char* sql :
       {R"(PRAGMA foreign_keys = OFF; PRAGMA legacy_alter_table = ON;
           ALTER TABLE __new_blocks RENAME TO blocks)",
        R"(PRAGMA foreign_keys = OFF; BEGIN; CREATE TABLE main."blocks"(id INTEGER PRIMARY KEY);
           INSERT INTO blocks SELECT id FROM __new_blocks; DROP TABLE __new_blocks; COMMIT)",
        R"(PRAGMA foreign_keys = OFF; DROP TABLE __new_blocks; PRAGMA foreign_keys = ON;
           CREATE TABLE IF NOT EXISTS blocks(id INTEGER PRIMARY KEY);
           INSERT INTO blocks VALUES (1), (2))",
        R"(DELETE FROM texts; CREATE TABLE other(id INTEGER PRIMARY KEY);
           ALTER TABLE other RENAME TO blocks;
           INSERT INTO blocks VALUES (1), (2); INSERT INTO texts VALUES (1), (2))"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(kCopiedBlocksSql);
    TestSession(database).RunScript("DROP TABLE blocks");
    TestSession(database).RunScript(sql);
    session.RunScript("DELETE FROM blocks WHERE id = 2");
    EXPECT_EQ(session.QueryValue("SELECT sum(block) FROM texts"), Value(1)) << sql;
    EXPECT_EQ(session.RunSql("INSERT INTO texts VALUES (1)").error_code, "") << sql;
  }
}

SQL_TEST(RebuildGuardTest, KeepsReferencesAndPragmasIfARecreationFails) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(fmt::format("{}; DROP TABLE blocks", kCopiedBlocksSql));
  EXPECT_STEP_ERROR(session.RunSql("CREATE TABLE blocks(id INTEGER PRIMARY KEY)"),
                    "SQLITE_CONSTRAINT", "without their parents");
  session.RunScript("DELETE FROM texts");
  EXPECT_STEP_ERROR(session.RunSql("CREATE TABLE blocks AS SELECT json('{')"), "SQLITE_ERROR");
  EXPECT_EQ(session.QueryValue(R"(SELECT "table" FROM pragma_foreign_key_list('texts'))"),
            Value("__NeW_blocks"));
  EXPECT_EQ(session.QueryValue("PRAGMA foreign_keys"), Value(1));
  EXPECT_EQ(session.QueryValue("PRAGMA legacy_alter_table"), Value(0));
}

SQL_TEST(RebuildGuardTest, DropKeepsTheNameOfTheCopyAndTheChangeCounts) {
  TestDatabase database;
  TestSession(database).RunScript(R"(
      CREATE TABLE item(id INTEGER PRIMARY KEY); CREATE TABLE part(id REFERENCES item);
      CREATE TABLE __new_Item(id INTEGER PRIMARY KEY AUTOINCREMENT, code UNIQUE);
      INSERT INTO item VALUES (1); INSERT INTO __new_Item VALUES (1, 1))");
  constexpr char kCopySql[] = R"(
      SELECT group_concat(name || ifnull(sql, '')) || (SELECT name FROM sqlite_sequence)
      FROM sqlite_master WHERE tbl_name = '__new_Item')";
  TestSession session(database);
  const Value expected_schema = session.QueryValue(kCopySql);
  for (const char* sql : {"DROP TABLE item", "CREATE TABLE item(id INTEGER PRIMARY KEY)"}) {
    session.RunScript(sql);
    EXPECT_EQ(session.QueryValue(kCopySql), expected_schema) << sql;
    EXPECT_EQ(session.QueryValue("SELECT changes() + total_changes()"), Value(0)) << sql;
  }
}

SQL_TEST(RebuildGuardTest, MovesOnlyTheReferencesToTheDroppedTable) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(R"(
      CREATE TABLE "i""m"(id INTEGER PRIMARY KEY); CREATE TABLE "__new_i""m"(id INTEGER PRIMARY KEY);
      CREATE TABLE part(a REFERENCES[I"M](id), b REFERENCES "__new_i""m",
        c DEFAULT 'REFERENCES "i""m"' references /* REFERENCES */ 'i"m',
        d, FOREIGN KEY (d) REFERENCES `i"m`);
      DROP TABLE "i""m")");
  constexpr char kParentsSql[] =
      R"(SELECT group_concat("table", ' ' ORDER BY "from") FROM pragma_foreign_key_list('part'))";
  EXPECT_EQ(session.QueryValue(kParentsSql), Value(R"(__NeW_i"m __new_i"m __NeW_i"m __NeW_i"m)"));
  session.RunScript(R"(BEGIN; CREATE TABLE "i""m"(id INTEGER PRIMARY KEY))");
  EXPECT_EQ(session.QueryValue(kParentsSql), Value(R"(i"m __new_i"m i"m i"m)"));
  EXPECT_EQ(session.QueryValue("SELECT dflt_value FROM pragma_table_info('part') WHERE cid = 2"),
            Value(R"('REFERENCES "i""m"')"));
  session.RunScript("ROLLBACK");
  EXPECT_EQ(session.QueryValue(kParentsSql), Value(R"(__NeW_i"m __new_i"m __NeW_i"m __NeW_i"m)"));
}

SQL_TEST(RebuildGuardTest, KeepsAParentWhoseCopyCannotBeRenamed) {
  for (const char* prefix : {"", "BEGIN"}) {
    TestDatabase database;
    TestSession session(database);
    session.RunScript(
        fmt::format("{}; CREATE VIEW ids AS SELECT id FROM blocks; {}", kCopiedBlocksSql, prefix));
    EXPECT_STEP_ERROR(session.RunSql("DROP TABLE blocks"), "SQLITE_ERROR", "error in view ids");
    EXPECT_EQ(session.QueryValue("SELECT count(*) FROM ids"), Value(2));
    EXPECT_STEP_ERROR(session.RunSql("INSERT INTO texts VALUES (3)"), "SQLITE_CONSTRAINT");
  }
}

SQL_TEST(RebuildGuardTest, DropsAParentInATransactionThatHasReadAnOlderSnapshot) {
  TestDatabase database;
  TestSession session(database);
  session.RunScript(kCopiedBlocksSql);
  session.RunScript("BEGIN");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM texts"), Value(2));
  TestSession(database).RunScript("INSERT INTO posts VALUES (3)");
  EXPECT_EQ(session.RunSql("DROP TABLE blocks").error_code, "");
  session.RunScript("ALTER TABLE __new_blocks RENAME TO blocks; COMMIT");
  EXPECT_EQ(session.QueryValue("SELECT count(*) FROM texts, posts"), Value(6));
}

}  // namespace
}  // namespace wakedb
