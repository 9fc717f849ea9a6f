#include "sandbox/math_fingerprint.h"

#include "sandbox/guest/abi.h"
#include "storage/database_header.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr char kLookupSql[] = "SELECT count(*) FROM t WHERE cos(x) = cos(1)";

std::string ReadFirstPage(const WriteSet& write_set) {
  ReadContext context{kNoDeadline};
  const SnapshotRef& snapshot = write_set.GetBase();
  return {snapshot->ReadPage(1, context).value().get(), snapshot->GetPageSize()};
}

uint32_t ReadFingerprint(TestDatabase& database) {
  uint32_t bytes = 0;
  ReadFirstPage(*database.BeginWrite().value())
      .copy(reinterpret_cast<char*>(&bytes), sizeof(bytes), kMathFingerprintOffset);
  return std::byteswap(bytes);
}

// Makes the file that of a node with `fingerprint`, whose cos() computes sin().
void CommitAsOtherNode(TestDatabase& database, uint32_t fingerprint) {
  const std::shared_ptr<WriteSet> write_set = database.BeginWrite().value();
  std::string page = ReadFirstPage(*write_set);
  if (const size_t offset = page.find("sin(x)"); offset != std::string::npos)
    page.replace(offset, 3, "cos");
  ++page[kChangeCounterOffset + 3];
  ++page[kSchemaCookieOffset + 3];
  const uint32_t bytes = std::byteswap(fingerprint);
  page.replace(kMathFingerprintOffset, sizeof(bytes), reinterpret_cast<const char*>(&bytes),
               sizeof(bytes));
  ASSERT_OK(write_set->WritePage(1, page));
  ASSERT_OK(database.CommitWrite(*write_set));
}

void CreateTable(TestDatabase& database, const std::string& index_sql) {
  TestSession(database).RunScript("CREATE TABLE t(x, name); INSERT INTO t(x) VALUES (1), (2);" +
                                  index_sql);
}

bool UsesIndex(TestSession& session, const std::string& sql) {
  return std::get<std::string>(session.RunSql("EXPLAIN QUERY PLAN " + sql).rows.at(0).at(3))
      .contains("INDEX");
}

SQL_TEST(MathFingerprintTest, AnIndexOfAnotherLibraryIsStaleUntilItsRebuild) {
  for (const auto& [level, fingerprint] :
       {std::pair(FormatLevel::kV4, ComputeMathFingerprint() ^ 1),
        {FormatLevel::kV3, ComputeMathFingerprint() ^ 1},
        {FormatLevel::kV4, 0}}) {
    TestDatabase database;
    database.format_level = level;
    CreateTable(database, "CREATE INDEX math ON t(sin(x)); CREATE INDEX other ON t(lower(name))");
    CommitAsOtherNode(database, fingerprint);
    TestSession reader(database);
    EXPECT_EQ(reader.QueryValue(kLookupSql), Value(1));
    EXPECT_FALSE(UsesIndex(reader, kLookupSql));
    EXPECT_TRUE(UsesIndex(reader, "SELECT 1 FROM t WHERE lower(name) = 'a'"));

    TestSession(database).RunScript("DELETE FROM t WHERE x = 2; VACUUM");
    EXPECT_EQ(ReadFingerprint(database), ComputeMathFingerprint());
    EXPECT_EQ(reader.QueryValue(kLookupSql), Value(1));
    EXPECT_TRUE(UsesIndex(reader, kLookupSql));
    EXPECT_EQ(reader.QueryValue("PRAGMA integrity_check"), Value("ok"));
  }
}

// Release 0.3.0 would keep the fingerprint while it computes entries with its own library.
SQL_TEST(MathFingerprintTest, IsRecordedOnlyFromFormatLevel4) {
  TestDatabase database;
  database.format_level = FormatLevel::kV3;
  CreateTable(database, "CREATE INDEX math ON t(cos(x))");
  TestSession session(database);
  EXPECT_EQ(ReadFingerprint(database), 0u);
  EXPECT_TRUE(UsesIndex(session, kLookupSql));

  database.format_level = FormatLevel::kV4;
  EXPECT_FALSE(UsesIndex(session, kLookupSql));
  session.RunScript("INSERT INTO t(x) VALUES (3)");
  EXPECT_EQ(ReadFingerprint(database), ComputeMathFingerprint());
  EXPECT_TRUE(UsesIndex(session, kLookupSql));
}

SQL_TEST(MathFingerprintTest, NoCommitKeepsThatOfAnotherNode) {
  TestDatabase database;
  CreateTable(database, "");
  CommitAsOtherNode(database, ComputeMathFingerprint() ^ 1);
  TestSession session(database);
  session.RunScript("INSERT INTO t(x) VALUES (3)");
  EXPECT_EQ(ReadFingerprint(database), kUnknownMathFingerprint);
  session.RunScript("CREATE INDEX math ON t(cos(x))");
  EXPECT_EQ(ReadFingerprint(database), ComputeMathFingerprint() ^ kExtensionRevision);
  EXPECT_TRUE(UsesIndex(session, kLookupSql));
}

SQL_TEST(MathFingerprintTest, CoversEveryInexactFunction) {
  for (const std::string call :
       {"acos(x)", "acosh(x)",  "asin(x)",     "asinh(x)",   "atan(x)", "atan2(x, 2)", "atanh(x)",
        "COS(x)",  "cosh(x)",   "exp(x)",      "ln(x)",      "log(x)",  "log(2, x)",   "log10(x)",
        "log2(x)", "pow(x, 2)", "power(x, 2)", "sin(x + 0)", "sinh(x)", "tan(x)",      "tanh(x)"}) {
    SCOPED_TRACE(call);
    TestDatabase database;
    CreateTable(database,
                fmt::format("ALTER TABLE t ADD COLUMN y AS ({}); CREATE INDEX math ON t(y)", call));
    TestSession session(database);
    const std::string sql = "SELECT 1 FROM t WHERE y = 1";
    EXPECT_TRUE(UsesIndex(session, sql));
    CommitAsOtherNode(database, ComputeMathFingerprint() ^ 1);
    EXPECT_FALSE(UsesIndex(session, sql));
  }
}

}  // namespace
}  // namespace wakedb
