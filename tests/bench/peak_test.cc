#include <set>

#include "bench/peak/peak_plan.h"
#include "bench/peak/peak_report.h"
#include "tests/support/assertions.h"

namespace wakedb::bench {
namespace {

TEST(PeakPlanTest, GeneratorsWakeEachDatabaseOnceAndAddUpToTheFleetRates) {
  const std::shared_ptr<const Dataset> dataset = *CreateDataset({});
  PeakOptions options{.database_count = 100003, .reads_per_request = 5, .generator_count = 7};
  std::set<std::string> names;
  double local_request_rate = 0;
  double remote_request_rate = 0;
  double write_rate = 0;
  for (; options.generator_index < options.generator_count; ++options.generator_index) {
    const PeakPlan plan(options, {dataset}, 12, 1);
    for (size_t index = 0; index < plan.GetOwnDatabaseCount(); ++index) {
      const PeriodPlan period = plan.PlanPeriod(index);
      ASSERT_TRUE(names.insert(period.database).second);
      ASSERT_TRUE(period.remote_read_rate == 0 || period.remote_region != period.home_region);
      local_request_rate += period.local_read_rate;
      remote_request_rate += period.remote_read_rate;
      write_rate += period.write_rate;
    }
  }
  EXPECT_EQ(names.size(), options.database_count);
  const double busy_share = options.wakes_per_minute / 60 * options.burst_seconds / names.size();
  EXPECT_NEAR(local_request_rate * busy_share, 270000, 5000);
  EXPECT_NEAR(remote_request_rate * busy_share, 30000, 1000);
  EXPECT_NEAR(write_rate * busy_share, 40000, 800);
}

TEST(PeakPlanTest, ColdReadsHaveTheReadMixAndRarelyRepeatAKey) {
  const PeakPlan plan({.read_weights = {70, 20, 10}}, {*CreateDataset({.scale = 100000})}, 1, 1);
  const PeriodPlan period = plan.PlanPeriod(0);
  for (const bool is_cold : {false, true}) {
    std::set<Row> keys;
    int list_count = 0;
    int join_count = 0;
    for (uint64_t index = 0; index < 2000; ++index) {
      const uint64_t bits = HashNumber(1, index);
      const Query query = (is_cold ? plan.BuildColdReads(period, bits)
                                   : plan.BuildReads(period, plan.SelectReadKey(bits)))[0];
      keys.insert(query.arguments);
      if (query.expected_rows.size() > 1) ++(query.sql.contains("JOIN") ? join_count : list_count);
    }
    EXPECT_NEAR(list_count, 400, 60);
    EXPECT_NEAR(join_count, 200, 45);
    EXPECT_NEAR(keys.size(), is_cold ? 2000 : plan.GetWorkingSetSize(), 10);
  }
}

PeakResult CreateResult(uint64_t generator_index) {
  PeakResult result{.configuration = R"({"generators":2,"window_seconds":10})",
                    .generator_indexes = {generator_index},
                    .windows = {{.read_count = 500}}};
  result.windows[0].RecordOutcome(PeakClass::kCommit, {.latency = (generator_index + 1) * 50ms});
  if (generator_index == 0) {
    result.samples = {{{{"us-1", std::vector<double>(std::size(kNodeCounters), 5)}},
                       {R"({"put_count":1000,"kinds":{}})"}},
                      {{{"us-1", std::vector<double>(std::size(kNodeCounters), 25)}},
                       {R"({"put_count":11000,"kinds":{}})"}}};
  }
  return result;
}

Result<Report> MergeWithFirstGenerator(const PeakResult& other, bool allows_failures = false) {
  PeakResult total = CreateResult(0);
  ASSIGN_OR_RETURN(const auto decoded, DecodeObject<PeakResult>(EncodeObject(other), "result"));
  RETURN_IF_ERROR(total.MergeFrom(decoded));
  return BuildPeakReport(total, {.allows_failures = allows_failures});
}

TEST(PeakReportTest, AttributesTheTimeOfTypicalAndSlowWakes) {
  ServerTiming timing;
  timing.AddHeader("total;dur=90, cpu;dur=3, wake;dur=20, pages;dur=5, commit;dur=60");
  PeakResult result = CreateResult(1);
  std::vector<WakeSample>& samples = result.windows[0].wake_samples;
  samples.assign(2, {{"node a"}, 100, 1, 1, timing});
  samples.resize(4, {{"node a"}, 30});
  samples.resize(200, {{"node b"}, 30});
  auto report = MergeWithFirstGenerator(result);
  ASSERT_TRUE(report);
  EXPECT_NEAR(report->sections["wake_time"]["up_to_p90"]["ms"].get<double>(), 30, 1e-6);
  EXPECT_EQ(report->sections["wake_time"]["from_p99"], Json::parse(R"({
      "ms": 100, "generator": 1, "network_and_retries": 9, "open": 20, "pages": 5, "cpu": 3,
      "commit": 60, "other_in_node": 2, "rounds": 0, "retried_percent": 100})"));
  EXPECT_EQ(report->sections["slowest_wakes"],
            Json::parse(R"({"node a": {"percent_of_slowest": 100, "percent_of_all": 2}})"));
}

TEST(PeakReportTest, CombinesGenerators) {
  auto report = MergeWithFirstGenerator(CreateResult(1));
  ASSERT_TRUE(report);
  EXPECT_TRUE(report->violations.empty());
  EXPECT_EQ(report->sections["headline"]["reads_per_second"], 100);
  EXPECT_EQ(report->sections["headline"]["node_cores"], 2);
  EXPECT_DOUBLE_EQ(report->sections["headline"]["dollars_per_hour"], 18);
  EXPECT_NEAR(report->sections["latency"]["commit"]["p50_ms"], 50, 1);
  EXPECT_NEAR(report->sections["latency"]["commit"]["p99_ms"], 100, 2);
}

TEST(PeakReportTest, RefusesMissingRepeatedAndForeignResults) {
  EXPECT_FALSE(BuildPeakReport(CreateResult(0), {}));
  EXPECT_FALSE(MergeWithFirstGenerator(CreateResult(0)));
  PeakResult foreign = CreateResult(1);
  foreign.configuration = R"({"generators":2,"window_seconds":5})";
  EXPECT_FALSE(MergeWithFirstGenerator(foreign));
}

TEST(PeakReportTest, AllowingFailuresStillReportsWrongAnswersAndLostWrites) {
  PeakResult result = CreateResult(1);
  result.ramp.RecordOutcome(PeakClass::kLocalRead, {MakeError(ErrorCode::kTimeout, "timeout")});
  EXPECT_EQ(MergeWithFirstGenerator(result)->violations.size(), 1);
  EXPECT_EQ(MergeWithFirstGenerator(result, true)->violations.size(), 0);
  result.ramp.RecordOutcome(PeakClass::kLocalRead, {MakeError(ErrorCode::kCorrupt, "stale")});
  result.acknowledged_write_count = 1;
  EXPECT_EQ(MergeWithFirstGenerator(result, true)->violations.size(), 2);
}

}  // namespace
}  // namespace wakedb::bench
