#include "server/freshness_hints.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "server/hrana/session_watermark.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

CommitToken MakeToken(Lsn lsn, uint64_t database_number = 1) { return {{0, database_number}, lsn}; }

std::string MakeTokenQuery(const CommitToken& token) {
  return "/*+ min_token=" + token.ToString() + " */ SELECT 1";
}

Result<Freshness> ComputeForStatements(const std::vector<std::string>& statements,
                                       const FreshnessHints& defaults = {}) {
  Program program;
  for (const std::string& sql : statements) program.steps.push_back({.sql = sql});
  return ComputeFreshness(program, defaults);
}

TEST(FreshnessHintsTest, CommentCannotLowerAHeader) {
  const FreshnessHints defaults{100ms, MakeToken(9)};
  Freshness freshness =
      ComputeForStatements({"-- a\n/* b */ /*+max_staleness_ms=500*/ SELECT 1"}, defaults).value();
  EXPECT_EQ(freshness.max_staleness, 100ms);
  EXPECT_EQ(freshness.min_token, MakeToken(9));
  freshness = ComputeForStatements({MakeTokenQuery(MakeToken(3))}, defaults).value();
  EXPECT_EQ(freshness.max_staleness, 100ms);
  EXPECT_EQ(freshness.min_token, MakeToken(9));
}

TEST(FreshnessHintsTest, TransactionControlIsNeutral) {
  const std::string query = "/*+ max_staleness_ms=500 */ SELECT 1";
  EXPECT_EQ(ComputeForStatements({"begin", query, "COMMIT;", " Rollback"})->max_staleness, 500ms);
  EXPECT_EQ(ComputeForStatements({"BEGIN"})->max_staleness, 0ms);
  EXPECT_EQ(ComputeForStatements({"BEGIN"}, {.max_staleness = 7ms})->max_staleness, 7ms);
  const Program program{
      {{.sql = query}, {.kind = Step::Kind::kSequence, .sql = "BEGIN; SELECT 1"}}};
  EXPECT_EQ(ComputeFreshness(program, {})->max_staleness, 0ms);
}

TEST(FreshnessHintsTest, FindsAHintAfterAnythingThatSqliteSkips) {
  for (const std::string prefix : {";", "/* a */ ;\n", "\xef\xbb\xbf", " \v"}) {
    EXPECT_EQ(
        ComputeForStatements({prefix + "/*+ max_staleness_ms=0 */ SELECT 1"}, {1h})->max_staleness,
        0ms)
        << prefix;
  }
}

TEST(FreshnessHintsTest, ForwardsTheBoundOfTheHeaderForTheSnapshot) {
  const std::string hinted = "/*+ max_staleness_ms=100 */ SELECT 1";
  const std::pair<std::string, std::optional<Duration>> cases[] = {
      {"SELECT 1", std::nullopt},
      {"SELECT 1", 900ms},
      {hinted, std::nullopt},
      {hinted, 0ms},
      {hinted, 900ms},
      {"/*+ max_staleness_ms=0 */ SELECT 1", 900ms},
      {MakeTokenQuery(MakeToken(3)), std::nullopt}};
  for (const auto& [sql, header_bound] : cases) {
    const Duration expected_age = header_bound.value_or(0ms);
    Freshness freshness = ComputeForStatements({"COMMIT", sql}, {header_bound}).value();
    EXPECT_EQ(freshness.GetMaxSnapshotAge(), expected_age) << sql;
    freshness.LowerMaxStaleness(0ms);
    const auto forwarded = DeserializeValue<Freshness>(SerializeValue(freshness), "freshness");
    EXPECT_EQ(forwarded.value().GetMaxSnapshotAge(), expected_age);
    EXPECT_EQ(SerializeValue(freshness, FormatLevel::kV2),
              SerializeValue(Freshness{0ms, freshness.min_token}));
  }
}

TEST(FreshnessHintsTest, IgnoresHintsThatDoNotLead) {
  for (const char* sql :
       {"SELECT '/*+ max_staleness_ms=5 */'", "-- /*+ max_staleness_ms=5 */", "/**/", "/*/",
        "/*+*/", "/*+---+ box +---+*/ SELECT 1", "/*+ INDEX(t i) */ SELECT 1"}) {
    EXPECT_EQ(ComputeForStatements({sql}).value().max_staleness, 0ms) << sql;
  }
}

TEST(FreshnessHintsTest, RejectsMalformedHints) {
  for (const char* sql :
       {"/*+ max_staleness_ms=-1 */", "/*+ max_staleness_ms=1s */", "/*+ max_staleness_ms */",
        "/*+ max_staleness=1 */", "/*+ min_token=7 */", "/*+ max_staleness_ms=1",
        "/*+ max_staleness_ms=1 max_staleness_ms=2 */"}) {
    EXPECT_ERROR(ComputeForStatements({sql}), ErrorCode::kInvalidArgument) << sql;
  }
  const HttpHeaderView headers[] = {{"wakedb-max-staleness-ms", "1.5"}};
  EXPECT_ERROR(ParseFreshnessHeaders(headers), ErrorCode::kInvalidArgument,
               "wakedb-max-staleness-ms");
}

TEST(FreshnessHintsTest, KeepsTheLatestSendTimeOfAnyClock) {
  const auto compute_send_time = [](const char* first, const char* second) -> Result<WallTime> {
    const HttpHeaderView headers[] = {{"wakedb-request-time-ms", first}, {kSendTimeHeader, second}};
    ASSIGN_OR_RETURN(const FreshnessHints hints, ParseFreshnessHeaders(headers));
    return ComputeForStatements({"SELECT 1"}, hints).value().send_time;
  };
  EXPECT_EQ(compute_send_time("2000", "1000").value(), WallTime(2s));
  EXPECT_EQ(compute_send_time("-5", "1000").value(), WallTime(1s));
  EXPECT_GT(compute_send_time("9223372036854775807", "1").value(), WallTime(24h * 365 * 9999));
  EXPECT_ERROR(compute_send_time("1.5", "1"), ErrorCode::kInvalidArgument, "Wakedb-Request-Time");
}

TEST(FreshnessHintsTest, RejectsTokensOfTwoDatabases) {
  const std::string query = MakeTokenQuery(MakeToken(1, 2));
  EXPECT_ERROR(ComputeForStatements({query, MakeTokenQuery(MakeToken(1))}),
               ErrorCode::kInvalidArgument, "different databases");
  EXPECT_ERROR(ComputeForStatements({query}, {.min_token = MakeToken(1)}),
               ErrorCode::kInvalidArgument, "different databases");
}

using StatementHints = std::pair<rc::Maybe<uint16_t>, rc::Maybe<uint16_t>>;

RC_GTEST_PROP(FreshnessHintsTest, ProgramGetsStrictestRequirement, ()) {
  std::vector<std::string> statements;
  std::set<Duration> bounds;
  std::set<Lsn> lsns;
  for (const auto& [milliseconds, lsn] :
       *rc::gen::nonEmpty(rc::gen::scale(0.1, rc::gen::arbitrary<std::vector<StatementHints>>()))) {
    statements.push_back(
        (milliseconds ? fmt::format("/*+ max_staleness_ms={} */", *milliseconds) : "") +
        (lsn ? MakeTokenQuery(MakeToken(*lsn)) : "SELECT 1"));
    if (milliseconds) bounds.insert(*milliseconds * 1ms);
    if (lsn) lsns.insert(*lsn);
    if (!milliseconds && !lsn) bounds.insert(0ms);
  }
  const Freshness freshness = ComputeForStatements(statements).value();
  RC_ASSERT(
      (bounds.empty() ? !freshness.max_staleness : freshness.max_staleness == *bounds.begin()));
  RC_ASSERT(
      (lsns.empty() ? !freshness.min_token : freshness.min_token == MakeToken(*lsns.rbegin())));
}

TEST(SessionWatermarkTest, CursorRowsForceLinearizableReadsUntilOneCoversThem) {
  SessionWatermark watermark;
  const auto execute_read = [&](Lsn lsn, bool is_in_transaction) {
    QueryRequest query{.freshness = {.max_staleness = 1h}};
    watermark.RecordResponse(MakeToken(lsn), watermark.RaiseFreshness(query, is_in_transaction));
    return Freshness{query.freshness.max_staleness, query.observed_token};
  };
  EXPECT_EQ(execute_read(5, false).max_staleness, 1h);
  watermark.RecordCursorChunk();
  EXPECT_EQ(execute_read(4, true).min_token, MakeToken(5));
  EXPECT_EQ(execute_read(8, false).max_staleness, 0ms);
  const Freshness freshness = execute_read(8, false);
  EXPECT_EQ(freshness.max_staleness, 1h);
  EXPECT_EQ(freshness.min_token, MakeToken(8));
}

TEST(FreshnessHintsTest, UsesTheStricterBoundOfTwoComments) {
  for (const char* sql : {"/*+ max_staleness_ms=5 */ /*+ max_staleness_ms=9 */ SELECT 1",
                          "/*+ max_staleness_ms=9 */ /*+ max_staleness_ms=5 */ SELECT 1"}) {
    EXPECT_EQ(ComputeForStatements({sql}, {}).value().max_staleness, 5ms);
  }
}

TEST(FreshnessHintsTest, DefaultBoundAppliesOnlyToStatementsWithoutAField) {
  const std::tuple<std::string, FreshnessHints, std::optional<Duration>> cases[] = {
      {"SELECT 1", {}, 500ms},
      {"SELECT 1", {0ms}, 0ms},
      {"SELECT 1", {900ms}, 900ms},
      {"SELECT 1", {.min_token = MakeToken(3)}, std::nullopt},
      {"/*+ max_staleness_ms=900 */ SELECT 1", {}, 900ms},
      {"/*+ max_staleness_ms=900 */ SELECT 1; SELECT 2", {}, 500ms},
      {"SELECT 1; /*+ max_staleness_ms=0 */ SELECT 2", {}, 0ms}};
  for (const auto& [sql, headers, expected_bound] : cases) {
    const Program program{{{.kind = Step::Kind::kSequence, .sql = sql}}};
    const Freshness freshness = ComputeFreshness(program, headers, false, 500ms).value();
    EXPECT_EQ(freshness.max_staleness, expected_bound) << sql;
    EXPECT_EQ(freshness.GetMaxSnapshotAge(), headers.max_staleness.value_or(0ms)) << sql;
  }
}

}  // namespace
}  // namespace wakedb
