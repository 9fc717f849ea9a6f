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

}  // namespace
}  // namespace wakedb
