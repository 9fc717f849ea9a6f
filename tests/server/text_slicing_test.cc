// A client's large texts must not keep a worker from its other fibers.

#include <absl/strings/escaping.h>

#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "server/freshness_hints.h"
#include "server/hrana/result_encoder.h"
#include "server/json_writer.h"
#include "sql/program_effects.h"
#include "sql/result_writer.h"
#include "tests/server/hrana_json.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

constexpr size_t kSliceCount = 32;
constexpr size_t kTextBytes = kSliceCount * kTextSliceBytes;

// The simulation selects among ready fibers at random, so not each yield runs the other one.
bool YieldsRepeatedly(const std::function<void()>& process_text) {
  size_t run_count = 0;
  RunSimulation(1, [&](Simulation&) {
    SpawnFiber([&] {
      for (;; ++run_count) YieldFiber();
    });
    process_text();
  });
  return run_count >= kSliceCount / 4;
}

Json EncodeRow(const std::vector<ValueView>& values) {
  std::string events;
  ResultWriter(events).VisitRow(values);
  std::string entry;
  EXPECT_TRUE(YieldsRepeatedly([&] { EXPECT_OK(CursorEncoder(entry).EncodeEvents(events)); }));
  return Json::parse(entry).at("row");
}

TEST(TextSlicingTest, SlicesSplitNoCharacter) {
  for (size_t shift = 0; shift < 8; ++shift) {
    const std::string prefix(kTextSliceBytes - shift, 'x');
    std::string json;
    RunSimulation(
        1, [&](Simulation&) { AppendJsonString(json, prefix + "\U0001F600\x80\x80\x80\x80€\n"); });
    EXPECT_TRUE(Json::parse(json) == prefix + "\U0001F600\uFFFD\uFFFD\uFFFD\uFFFD€\n") << shift;
  }
}

TEST(TextSlicingTest, EncoderYieldsWithinARow) {
  const std::string bytes(kTextBytes, '\xff');
  EXPECT_EQ(EncodeRow({std::string_view(bytes)})[0]["value"].get<std::string>().size(),
            3 * kTextBytes);
  EXPECT_TRUE(EncodeRow({BlobView{bytes}})[0]["base64"] == absl::Base64Escape(bytes));
  const std::vector<ValueView> values(1000, std::string_view(bytes).substr(0, kTextBytes / 1000));
  EXPECT_EQ(EncodeRow(values).size(), values.size());
}

TEST(TextSlicingTest, EncoderYieldsBetweenErrors) {
  constexpr size_t kStepCount = 1000;
  std::string events;
  for (size_t index = 0; index < kStepCount; ++index) {
    ResultWriter(events).VisitStepBegin(index);
    ResultWriter(events).VisitStepError("SQLITE_ERROR", std::string(kTextBytes / kStepCount, 'x'));
  }
  EXPECT_TRUE(
      YieldsRepeatedly([&] { EXPECT_OK(ResponseEncoder().EncodeEvents(events, kStepCount)); }));
}

TEST(TextSlicingTest, AnalysisYieldsWithinAndBetweenSteps) {
  for (const size_t step_count : {1, 1000}) {
    const Step step{.kind = Step::Kind::kSequence,
                    .sql = std::string(kTextBytes / step_count, ';')};
    const Program program{std::vector(step_count, step)};
    EXPECT_TRUE(YieldsRepeatedly([&] { EXPECT_OK(ComputeFreshness(program, {})); }));
    EXPECT_TRUE(YieldsRepeatedly([&] { EXPECT_TRUE(IsStatelessRead(program)); }));
    EXPECT_TRUE(
        YieldsRepeatedly([&] { EXPECT_FALSE(AnalyzeEffects(program).may_end_transaction); }));
  }
}

TEST(TextSlicingTest, SmallTextsNeverYield) {
  const Program program{{{.sql = std::string(kTextSliceBytes - 1, ';')}}};
  EXPECT_FALSE(YieldsRepeatedly([&] {
    for (size_t index = 0; index < kSliceCount; ++index) EXPECT_TRUE(IsStatelessRead(program));
  }));
}

}  // namespace
}  // namespace wakedb
