#include "sql/transaction_control.h"

#include <gtest/gtest.h>
#include <sqlite3.h>

#include <random>

namespace wakedb {
namespace {

// Returns whether SQLite compiles the first statement of `sql`.
bool CompilesInSqlite(sqlite3* database, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(database, sql.c_str(), -1, &statement, nullptr);
  const bool has_statement = statement != nullptr;
  sqlite3_finalize(statement);
  return has_statement;
}

TEST(TransactionControl, IsWellFormedIfSqliteCompilesIt) {
  const std::vector<std::string> keywords = {"BEGIN",    "COMMIT",    "end",
                                             "ROLLBACK", "SAVEPOINT", "RELEASE"};
  const std::vector<std::string> separators = {"",     " ", "\v",   " \v",    "\f",
                                               "/**/", ";", "--\n", "--\n\v", "\xef\xbb\xbf"};
  const std::vector<std::string> words = {" TRANSACTION", " TO", " SAVEPOINT", " IMMEDIATE", " a",
                                          " SELECT",      " 1",  " 'a''b'",    " \"a",       " [a]",
                                          "/*",           "/* ", "/*/",        "--",         "!"};
  sqlite3* database = nullptr;
  ASSERT_EQ(sqlite3_open(":memory:", &database), SQLITE_OK);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> owner(database, sqlite3_close);
  std::mt19937 generator(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  const auto draw_text = [&](const std::vector<std::string>& texts) {
    return texts[generator() % texts.size()];
  };
  size_t well_formed_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    std::string sql = draw_text(separators);
    sql += draw_text(keywords);
    for (size_t count = generator() % 5; count > 0; --count)
      sql += draw_text(generator() % 3 == 0 ? separators : words);
    const bool is_well_formed = ParseTransactionControl(sql).is_well_formed;
    ASSERT_EQ(is_well_formed, CompilesInSqlite(database, sql)) << testing::PrintToString(sql);
    well_formed_count += is_well_formed;
  }
  EXPECT_GT(well_formed_count, 10'000);
}

}  // namespace
}  // namespace wakedb
