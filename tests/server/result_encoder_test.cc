#include "server/hrana/result_encoder.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "server/json_writer.h"
#include "sql/result_writer.h"
#include "tests/server/hrana_json.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

std::string RoundTripString(std::string_view text) {
  std::string json;
  AppendJsonString(json, text);
  return Json::parse(json);
}

RC_GTEST_PROP(JsonWriterTest, ValidTextRoundTrips, ()) {
  const auto characters = rc::gen::element<std::string>(
      "a", " ", "\"", "\\", "\n", "\x1f", "\x7f", std::string(1, '\0'), "é", "€", "\U0001F600");
  std::string text;
  for (const auto& character : *rc::gen::container<std::vector<std::string>>(characters))
    text += character;
  RC_ASSERT(RoundTripString(text) == text);
}

RC_GTEST_PROP(JsonWriterTest, ArbitraryBytesKeepTheirAsciiCharacters, (std::string bytes)) {
  std::string decoded = RoundTripString(bytes);
  for (std::string* text : {&bytes, &decoded})
    std::erase_if(*text, [](char byte) { return (byte & 0x80) != 0; });
  RC_ASSERT(decoded == bytes);
}

TEST(JsonWriterTest, ReplacesInvalidUtf8) {
  EXPECT_EQ(RoundTripString("é\xff€\xe2\x82"), "é\uFFFD€\uFFFD\uFFFD");
}

RC_GTEST_PROP(JsonWriterTest, FiniteDoublesRoundTripBitForBit, ()) {
  const double value =
      *rc::gen::oneOf(rc::gen::element(-0.0, 1e20, 3.0),
                      rc::gen::map(rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()),
                                   [](uint64_t bits) { return std::bit_cast<double>(bits); }));
  RC_PRE(std::isfinite(value));
  std::string json;
  AppendJsonDouble(json, value);
  RC_ASSERT(std::bit_cast<uint64_t>(Json::parse(json).get<double>()) ==
            std::bit_cast<uint64_t>(value));
}

// Step 0 fails after a row, step 1 is skipped, and step 2 returns two rows.
std::string MakeBatchEvents() {
  std::string events;
  ResultWriter writer(events);
  const ColumnView columns[] = {{"n", "INT"}};
  const ValueView row[] = {int64_t{7}};
  writer.VisitStepBegin(0);
  writer.VisitColumns(columns);
  writer.VisitRow(row);
  writer.VisitStepError("SQLITE_ERROR", "two\nlines");
  writer.VisitStepBegin(2);
  writer.VisitColumns(columns);
  writer.VisitRow(row);
  writer.VisitRow(row);
  writer.VisitStepEnd({.last_insert_rowid = INT64_MAX, .rows_read = 2, .duration = 1500us});
  return events;
}

TEST(ResultEncoderTest, EncodesBatch) {
  ResponseEncoder encoder;
  ASSERT_OK(encoder.EncodeEvents(MakeBatchEvents(), 3));
  std::string response;
  encoder.AppendResponse(response, {.type = RequestType::kBatch, .step_count = 3});
  EXPECT_EQ(Json::parse(response), Json::parse(R"({"type": "batch", "result": {
    "step_results": [null, null, {
      "cols": [{"name": "n", "decltype": "INT"}],
      "rows": [[{"type": "integer", "value": "7"}], [{"type": "integer", "value": "7"}]],
      "affected_row_count": 0, "last_insert_rowid": "9223372036854775807",
      "rows_read": 2, "rows_written": 0, "query_duration_ms": 1.5}],
    "step_errors": [{"code": "SQLITE_ERROR", "message": "two\nlines"}, null, null]}})"));
}

TEST(ResultEncoderTest, EncodesOneCursorEntryPerLine) {
  std::string output;
  ASSERT_OK(CursorEncoder(output).EncodeEvents(MakeBatchEvents()));
  std::istringstream lines(output);
  std::vector<std::string> types;
  for (std::string line; std::getline(lines, line);) types.push_back(Json::parse(line)["type"]);
  EXPECT_THAT(types, testing::ElementsAre("step_begin", "row", "step_error", "step_begin", "row",
                                          "row", "step_end"));
}

}  // namespace
}  // namespace wakedb
