#include "cli/client/statement_splitter.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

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
