#include "bench/core/hrana.h"
#include "bench/scenarios/wake_report.h"
#include "tests/support/assertions.h"

namespace wakedb::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Query kQuery{.sql = "SELECT ?, ?", .arguments = {7, "a"}, .expected_rows = {{7, "a"}}};
const std::string kRow = R"([{"type":"integer","value":"7"},{"type":"text","value":"a"}])";

std::string WrapResult(const std::string& result) {
  return R"({"results":[{"type":"ok","response":{"result":)" + result + "}}]}";
}

Status CheckRows(const std::string& rows) {
  return CheckPipelineResponse(WrapResult(R"({"rows":[)" + rows + "]}"), {&kQuery, 1});
}

TEST(CheckerTest, AcceptsOnlyTheExactRows) {
  EXPECT_OK(CheckRows(kRow));
  for (const std::string& rows : std::vector<std::string>{
           "",
           fmt::format("{0},{0}", kRow),
           R"([{"type":"integer","value":"7"}])",
           R"([{"type":"integer","value":"8"},{"type":"text","value":"a"}])",
           R"([{"type":"integer","value":"7"},{"type":"text","value":"b"}])",
           R"([{"type":"text","value":"7"},{"type":"text","value":"a"}])",
           R"([{"type":"integer","value":"7"},{"type":"null"}])",
           "[",
       }) {
    EXPECT_ERROR(CheckRows(rows), ErrorCode::kCorrupt) << rows;
  }
}

TEST(CheckerTest, ReportsASqlError) {
  EXPECT_ERROR(CheckPipelineResponse(R"({"results":[{"type":"error","error":{"message":"busy"}}]})",
                                     {&kQuery, 1}),
               ErrorCode::kInternal, "busy");
}

TEST(CheckerTest, TransactionNeedsItsCommit) {
  const auto check_commit = [](std::string_view result, std::string_view error) {
    return CheckPipelineResponse(
        WrapResult(fmt::format(
            R"({{"step_results":[{0},{{"rows":[{1}]}},{0},{2}],"step_errors":[null,null,null,{3}]}})",
            R"({"rows":[]})", kRow, result, error)),
        std::vector<Query>{kQuery, {}});
  };
  EXPECT_OK(check_commit(R"({"rows":[]})", "null"));
  EXPECT_ERROR(check_commit("null", "null"), ErrorCode::kCorrupt);
  EXPECT_ERROR(check_commit("null", R"({"message":"full"})"), ErrorCode::kInternal, "full");
}

TEST(HranaTest, EncodesATransactionWithEscapedText) {
  const std::string text = "\"\\\n\x01é";
  const Json steps = Json::parse(EncodePipeline(
      std::vector<Query>{kQuery, {"SELECT ?", {text}}}))["requests"][0]["batch"]["steps"];
  ASSERT_EQ(steps.size(), 4);
  EXPECT_EQ(steps[1]["stmt"]["args"], Json::parse(kRow));
  EXPECT_EQ(steps[2]["stmt"]["args"][0]["value"], text);
  EXPECT_EQ(steps[3]["stmt"]["sql"], "COMMIT");
  EXPECT_EQ(steps[3]["condition"]["step"], 2);
}

TEST(ServerTimingTest, SumsHeaders) {
  ServerTiming timing;
  timing.AddHeader("wake;dur=25.5, pages;dur=3, rounds;desc=2, gets;desc=4");
  timing.AddHeader("other;dur=9, gets;desc=1");
  EXPECT_EQ(timing.wake_ms, 25.5);
  EXPECT_EQ(timing.commit_ms, 0);
  EXPECT_EQ(timing.round_count, 2);
  EXPECT_EQ(timing.get_count, 5);
}

// Reports a storm of one wake.
Report BuildStormReport(const Outcome& outcome, double store_get_count) {
  Cluster cluster;
  const auto dataset = CreateDataset({});
  Report report;
  ScenarioContext context{cluster, **dataset, report, "source", "standard"};
  EXPECT_OK(ReportWakeStorm({{{0, outcome}}, 1, {.get_count = store_get_count}}, context));
  return report;
}

TEST(WakeReportTest, WrongAnswersFailuresAndWarmWakesAreViolations) {
  const ServerTiming cold{.get_count = 3};
  EXPECT_THAT(BuildStormReport({.timing = cold}, 3).violations, IsEmpty());
  EXPECT_THAT(BuildStormReport({.timing = cold}, 2).violations, ElementsAre(HasSubstr("not cold")));
  EXPECT_THAT(BuildStormReport({}, 3).violations, ElementsAre(HasSubstr("not cold")));
  EXPECT_THAT(BuildStormReport({.status = CheckRows("")}, 3).violations,
              testing::Contains(HasSubstr("1 wrong answers")));
  EXPECT_THAT(BuildStormReport({.status = MakeError(ErrorCode::kTimeout, "timeout")}, 3).violations,
              testing::Contains(HasSubstr("1 failures")));
}

TEST(WakeReportTest, RooflineOfAnIndexLookupIsThreeGets) {
  const Json row = BuildStormReport({}, 0).sections["headline"]["W1_index"];
  EXPECT_EQ(row["minimal_rounds"], 3);
  // The median of the sum of three lognormal delays with p50 25 ms and p99 100 ms.
  EXPECT_NEAR(row["roofline_p50_ms"].get<double>(), 84, 3);
}

}  // namespace
}  // namespace wakedb::bench
