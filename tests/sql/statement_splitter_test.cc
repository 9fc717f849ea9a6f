#include "sql/script/statement_splitter.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>
#include <sqlite3.h>

#include <algorithm>

namespace wakedb {
namespace {

using testing::ElementsAre;

TEST(StatementSplitterTest, FindsStatementsAndLinesForAnyChunkSize) {
  EXPECT_TRUE(rc::check([] {
    std::string script = *rc::gen::element<std::string>("\n;", "\xef\xbb\xbf\n;", ";\n ;");
    std::vector<std::pair<std::string, size_t>> expected;
    for (int count = *rc::gen::inRange(0, 10); count > 0; --count) {
      const auto prefix =
          *rc::gen::element<std::string>("", "\r\n", "-- it's;\n", "/*/ ;\n' **/", "/**/");
      const auto sql = *rc::gen::element<std::string>(
          "SELECT 1 - -2 / 3;", "SELECT ';\n''--', \";\", `;`, [;'];", "SELECT 2/**/*3 -- ;\n;",
          "CREATE TRIGGER a AFTER INSERT ON t BEGIN SELECT CASE WHEN 1 THEN 2 END;\nEND;");
      script += prefix;
      expected.emplace_back(prefix + sql, 1 + std::ranges::count(script, '\n'));
      script += sql;
    }
    script += " -- comment";

    StatementSplitter splitter;
    std::vector<std::pair<std::string, size_t>> actual;
    const auto chunk_size = *rc::gen::inRange<size_t>(1, 50);
    for (size_t offset = 0; offset < script.size(); offset += chunk_size) {
      for (const auto& statement : splitter.AppendText(script.substr(offset, chunk_size)))
        actual.emplace_back(statement.sql, statement.line_number);
    }
    RC_ASSERT(actual == expected);
    RC_ASSERT(!splitter.IsIncomplete());
  }));
}

std::vector<std::string> SplitScript(std::string_view script) {
  StatementSplitter splitter;
  std::vector<std::string> statements;
  for (const auto& statement : splitter.AppendText(script)) statements.push_back(statement.sql);
  statements.push_back(splitter.TakeRemainder().sql);
  return statements;
}

TEST(StatementSplitterTest, SkipsAByteOrderMark) {
  EXPECT_THAT(SplitScript("\xef\xbb\xbfSELECT 1;"), ElementsAre("SELECT 1;", ""));
  const std::string trigger = "CREATE TRIGGER a AFTER INSERT ON t BEGIN SELECT '\ufeff'; END;";
  EXPECT_THAT(SplitScript("SELECT 1;\n\ufeff-- a\n\ufeff\ufeff" + trigger + "\ufeff"),
              ElementsAre("SELECT 1;", "\n-- a\n" + trigger, ""));
  EXPECT_EQ(StatementSplitter().TryAppendDotCommand(" \ufeff.help\r\n"), ".help");
}

TEST(StatementSplitterTest, EndsEachStatementWhereSqliteDoes) {
  EXPECT_TRUE(rc::check([] {
    const auto tokens = *rc::gen::container<std::vector<std::string>>(rc::gen::element<std::string>(
        "CREATE TRIGGER ", "EXPLAIN ", "END ", "END;", ";", "x ", "';'", "/*;*/", "--;\n"));
    StatementSplitter splitter;
    std::string sql;
    for (const std::string& token : tokens) {
      sql += token;
      const bool is_empty = !splitter.IsIncomplete() && token == ";";
      const bool is_complete = token.ends_with(';') && sqlite3_complete(sql.c_str()) != 0;
      RC_ASSERT(splitter.AppendText(token).size() == size_t{is_complete && !is_empty});
      if (is_complete) sql.clear();
    }
  }));
}

// With quadratic time, it would exceed the test's timeout.
TEST(StatementSplitterTest, SplitsATriggerWithManySemicolons) {
  EXPECT_EQ(SplitScript("CREATE TRIGGER" + std::string(2'000'000, ';') + "END;").size(), 2);
}

TEST(StatementSplitterTest, ConvertsCrlfInStringsOnlyIfTheScriptUsesCrlf) {
  EXPECT_THAT(SplitScript("SELECT 'a\r\nb\r\r\nc\rd';\r\nSELECT 'e\r\nf'"),
              ElementsAre("SELECT 'a\nb\r\nc\rd';", "\nSELECT 'e\nf'"));
  EXPECT_THAT(SplitScript("-- it's\r\nSELECT 'a\r\nb';"),
              ElementsAre("-- it's\nSELECT 'a\nb';", ""));
  EXPECT_THAT(SplitScript("SELECT 'a\r\nb';\nSELECT\r\n'e\r\nf'"),
              ElementsAre("SELECT 'a\r\nb';", "\nSELECT\r\n'e\r\nf'"));
  EXPECT_THAT(SplitScript("SELECT 'a\r\nb';"), ElementsAre("SELECT 'a\r\nb';", ""));
}

}  // namespace
}  // namespace wakedb
