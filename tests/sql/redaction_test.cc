#include "sql/redaction.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace wakedb {
namespace {

TEST(RedactionTest, KeepsOnlyKeywordsIdentifiersAndOperators) {
  EXPECT_EQ(RedactSql("/* a */ SELECT t1.x,\"b\".[c] -- d\n FROM t1 WHERE x=?12 OR x=:e", 100),
            "SELECT t1.x,\"b\".[c] FROM t1 WHERE x=? OR x=:e");
  EXPECT_EQ(RedactSql("VALUES (1.5e-3,.5,1.e7,1.,0xfe,1_000,X'00','it''s',1-2,'unterminated", 100),
            "VALUES (?,?,?,?,?,?,?,?,?-?,?");
  EXPECT_EQ(RedactSql(R"(DELETE FROM "t" WHERE "t"."x" = "a" OR x IS DISTINCT FROM "b")", 100),
            R"(DELETE FROM "t" WHERE "t"."x" = ? OR x IS DISTINCT FROM ?)");
  EXPECT_EQ(RedactSql("SELECT identifier", 9), "SELECT id");
}

RC_GTEST_PROP(RedactionTest, DoesNotDependOnValues, (const std::string& text, double number)) {
  const std::string sql = fmt::format("SELECT '{}', {} FROM t",
                                      absl::StrReplaceAll(text, {{"'", "''"}}), std::abs(number));
  RC_ASSERT(RedactSql(sql, 100) == "SELECT ?, ? FROM t");
  RC_ASSERT(RedactSql(text, 5).size() <= 5U);
}

}  // namespace
}  // namespace wakedb
