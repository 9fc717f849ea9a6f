#include "server/hrana/request_decoder.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "runtime/simulation/simulation.h"
#include "server/hrana/sql_store.h"
#include "sql/program_analysis.h"
#include "tests/server/hrana_json.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

Result<Pipeline> DecodePipelineText(std::string text) {
  const size_t size = text.size();
  text.append(kJsonPadding, '\0');
  return DecodePipelineBody({text.data(), size});
}

Result<Pipeline> DecodeRequests(const std::vector<Json>& requests) {
  return DecodePipelineText(MakePipeline(requests).dump());
}

Result<Value> DecodeArgument(const std::string& json) {
  ASSIGN_OR_RETURN(
      const Pipeline pipeline,
      DecodePipelineText(R"({"requests":[{"type":"execute","stmt":{"sql":"","args":[)" + json +
                         "]}}]}"));
  return pipeline.program.steps.at(0).positional_arguments.at(0);
}

// Returns a batch of three steps whose last has `condition`.
Json MakeConditionalBatch(const Json& condition) {
  Json batch = MakeBatch({"A", "B", "C"});
  batch["steps"][2]["condition"] = condition;
  return {{"type", "batch"}, {"batch", batch}};
}

TEST(RequestDecoderTest, DecodesExactValues) {
  const std::pair<std::string, Value> cases[] = {
      {R"({"type":"null"})", Value()},
      {R"({"type":"integer","value":"-9223372036854775808"})", INT64_MIN},
      {R"({"value":"9223372036854775807","type":"integer"})", INT64_MAX},
      {R"({"type":"float","value":3 })", 3.0},
      {R"({"type":"float","value":100000000000000000000})", 1e20},
      {R"({"type":"float","value":5e-324})", 5e-324},
      {R"({"type":"float","value":1e999})", HUGE_VAL},
      {R"({"type":"float","value":-1e999})", -HUGE_VAL},
      {R"({"t\u0079pe":"text","value":"a\u0000\ud83d\ude00"})", std::string("a\0\U0001F600", 6)},
      {R"({"type":"text","value":"a\ud83d"})", "a\uFFFD"},
      {R"({"type":"text","value":"\uDE00\uD83D\u0041"})", "\uFFFD\uFFFDA"},
      {R"({"type":"text","value":"\ud83d\u0041"})", "\uFFFDA"},
      {R"({"type":"text","value":"\ud83d\ud83d\ude00\ude00"})", "\uFFFD\U0001F600\uFFFD"},
      {R"({"type":"text","value":"\\ud83d\ude00\\\ud83d\n"})", "\\ud83d\uFFFD\\\uFFFD\n"},
      {R"({"type":"blob","base64":"/w=="})", Blob{"\xff"}},
      {R"({"type":"blob","base64":"/w"})", Blob{"\xff"}},
      {R"({"type":"blob","base64":"","unknown":{"value":[1]}})", Blob{}}};
  for (const auto& [json, expected] : cases) {
    ASSERT_OK_AND_ASSIGN(const Value value, DecodeArgument(json));
    EXPECT_TRUE(value == expected) << json;
  }
}

TEST(RequestDecoderTest, RejectsMalformedValues) {
  for (const char* json : {R"({"type":"integer","value":"9223372036854775808"})",
                           R"({"type":"integer","value":1})", R"({"type":"integer","value":"1.5"})",
                           R"({"type":"float","value":"1"})", R"({"type":"float","value":1x})",
                           R"({"type":"text"})", "{\"type\":\"text\",\"value\":\"\xff\"}",
                           R"({"type":"blob","base64":"*"})", R"({"type":"date"})", "{}", "1"}) {
    EXPECT_ERROR(DecodeArgument(json), ErrorCode::kInvalidArgument) << json;
  }
}

TEST(RequestDecoderTest, ErrorsNameTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "not a JSON object"},
      {"[]", "not a JSON object"},
      {"{}", "\"requests\""},
      {R"({"requests":[]} {})", "text follows"},
      {R"({"baton":7,"requests":[]})", "\"baton\""},
      {R"({"requests":[{"type":"exec"}]})", "\"exec\""},
      {R"({"requests":[{"type":"open_stream","stream_id":1}]})", "\"open_stream\""},
      {R"({"requests":[{"type":"execute"}]})", "\"stmt\""},
      {R"({"requests":[{"type":"execute","stmt":{"sql":"","sql_id":1}}]})", "exactly one"},
      {R"({"requests":[{"type":"close","stmt":{"sql":"DROP TABLE t"}}]})", "cannot have"},
      {R"({"requests":[{"type":"store_sql","sql":""}]})", "\"sql_id\""},
      {R"({"requests":[{"type":"close_sql","sql_id":2147483648}]})", "out of range"},
      {R"({"requests":[{"type":"close"},{"type":"close"}]})", "follows \"close\""}};
  for (const auto& [json, expected] : cases) {
    EXPECT_ERROR(DecodePipelineText(json), ErrorCode::kInvalidArgument, expected) << json;
  }
}

TEST(RequestDecoderTest, EnforcesLimits) {
  Json condition = {{"type", "is_autocommit"}};
  for (size_t depth = 1; depth <= kMaxConditionDepth; ++depth) {
    ASSERT_OK(DecodeRequests({MakeConditionalBatch(condition)}));
    condition = {{"type", "not"}, {"cond", condition}};
  }
  EXPECT_ERROR(DecodeRequests({MakeConditionalBatch(condition)}), ErrorCode::kInvalidArgument,
               "nested deeper");
  EXPECT_ERROR(DecodeRequests({MakeConditionalBatch({{"type", "ok"}, {"step", 2}})}),
               ErrorCode::kInvalidArgument, "does not precede");
  EXPECT_ERROR(DecodeRequests(std::vector(kMaxPipelineLength + 1, MakeExecuteStored(1))),
               ErrorCode::kLimitExceeded);
}

// Returns a random condition, and its value if step 0 succeeded and step 1 failed in autocommit.
std::pair<Json, bool> GenerateCondition(int depth) {
  const int choice = *rc::gen::resize(100, rc::gen::inRange(0, depth == 0 ? 3 : 6));
  if (choice == 2) return {{{"type", "is_autocommit"}}, true};
  if (choice < 2) {
    const int step = *rc::gen::element(0, 1);
    return {{{"type", choice == 0 ? "ok" : "error"}, {"step", step}}, step == choice};
  }
  if (choice == 3) {
    const auto [operand, value] = GenerateCondition(depth - 1);
    return {{{"type", "not"}, {"cond", operand}}, !value};
  }
  const bool is_and = choice == 4;
  Json operands = Json::array();
  bool result = is_and;
  for (int count = *rc::gen::element(0, 1, 2, 3); count > 0; --count) {
    const auto [operand, value] = GenerateCondition(depth - 1);
    operands.push_back(operand);
    result = is_and ? result && value : result || value;
  }
  return {{{"type", is_and ? "and" : "or"}, {"conds", operands}}, result};
}

RC_GTEST_PROP(RequestDecoderTest, ConditionKeepsItsValueBehindOtherRequests, ()) {
  const auto [condition, expected] = GenerateCondition(4);
  const Pipeline pipeline =
      DecodeRequests({MakeExecute(""), MakeConditionalBatch(condition)}).value();
  const StepOutcome outcomes[] = {StepOutcome::kSkipped, StepOutcome::kSucceeded,
                                  StepOutcome::kFailed};
  RC_ASSERT(EvaluateCondition(pipeline.program.steps.at(3).condition, outcomes, true).value() ==
            expected);
}

RC_GTEST_PROP(RequestDecoderTest, MutatedInputFailsOrIsConsistent, ()) {
  std::string text =
      MakePipeline({MakeStoreSql(1, "A"), MakeExecuteStored(1), MakeExecute("B", {MakeInteger(1)}),
                    MakeConditionalBatch(GenerateCondition(2).first), MakeClose()})
          .dump();
  for (int count = *rc::gen::element(1, 2, 4); count > 0; --count) {
    text.replace(
        *rc::gen::resize(100, rc::gen::inRange<size_t>(0, text.size())), *rc::gen::element(0, 1, 8),
        *rc::gen::element<std::string>("", "{", "}", "[", "]", "\"", ",", ":", "\\", "null", "9"));
  }
  const Result<Pipeline> pipeline = DecodePipelineText(text);
  if (pipeline.HasError(ErrorCode::kInvalidArgument)) return;
  size_t step_count = 0;
  for (const HranaRequest& request : pipeline.value().requests) {
    RC_ASSERT(request.first_step_index == step_count);
    step_count += request.step_count;
  }
  RC_ASSERT(step_count == pipeline->program.steps.size());
}

Result<Pipeline> ResolveRequests(SqlStore& store, const std::vector<Json>& requests) {
  ASSIGN_OR_RETURN(Pipeline pipeline, DecodeRequests(requests));
  MemoryReservation reservation;
  RETURN_IF_ERROR(store.ResolveSqlTexts(pipeline, /*database_name=*/"", reservation));
  return pipeline;
}

TEST(SqlStoreTest, AppliesRequestsInOrder) {
  SqlStore store;
  const Json close_sql = {{"type", "close_sql"}, {"sql_id", 1}};
  ASSERT_OK_AND_ASSIGN(
      const Pipeline pipeline,
      ResolveRequests(store, {MakeStoreSql(1, "A"), MakeExecuteStored(1), close_sql,
                              MakeStoreSql(1, "B"), MakeExecuteStored(1)}));
  EXPECT_EQ(pipeline.program.steps[0].sql, "A");
  EXPECT_EQ(pipeline.program.steps[1].sql, "B");
  EXPECT_ERROR(ResolveRequests(store, {MakeStoreSql(1, "C")}), ErrorCode::kInvalidArgument,
               "in use");
  EXPECT_ERROR(ResolveRequests(store, {MakeExecuteStored(2)}), ErrorCode::kInvalidArgument,
               "not stored");
}

TEST(SqlStoreTest, BoundsStoredAndExpandedBytes) {
  SqlStore store;
  ASSERT_OK(ResolveRequests(store, {MakeStoreSql(1, std::string(SqlStore::kMaxBytes, ' '))}));
  EXPECT_ERROR(ResolveRequests(store, {MakeStoreSql(2, "A")}), ErrorCode::kLimitExceeded);
  EXPECT_ERROR(ResolveRequests(store, std::vector(1000, MakeExecuteStored(1))),
               ErrorCode::kLimitExceeded);
}

TEST(SqlStoreTest, OverloadRefusesExpansionExceptOfRollback) {
  RunSimulation(1, [](Simulation&) {
    GetRuntime().GetMemoryBudget().SetLimit(256 * kMiB);
    GetRuntime().GetMemoryBudget().SetResidentBytes(250 * kMiB);
    SqlStore store;
    const std::string padding(kMiB, ' ');
    ASSERT_OK(
        ResolveRequests(store, {MakeStoreSql(1, "COMMIT" + padding),
                                MakeStoreSql(2, "ROLLBACK" + padding), MakeStoreSql(3, "COMMIT")}));
    EXPECT_ERROR(ResolveRequests(store, {MakeExecuteStored(1)}), ErrorCode::kOverloaded, "memory");
    ASSERT_OK_AND_ASSIGN(const Pipeline pipeline,
                         ResolveRequests(store, {MakeExecuteStored(2), MakeClose()}));
    EXPECT_TRUE(pipeline.program.steps[0].sql.starts_with("ROLLBACK"));
    ASSERT_OK(ResolveRequests(store, {MakeExecuteStored(3)}));
    ASSERT_OK(ResolveRequests(store, {MakeClose()}));
  });
}

}  // namespace
}  // namespace wakedb
