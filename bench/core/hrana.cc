#include "bench/core/hrana.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <simdjson.h>

namespace wakedb::bench {
namespace {

using JsonElement = simdjson::simdjson_result<simdjson::dom::element>;

void AppendJsonString(std::string& output, std::string_view text) {
  output += '"';
  for (const char character : text) {
    if (character == '"' || character == '\\' || static_cast<unsigned char>(character) < ' ') {
      output += fmt::format("\\u{:04x}", int{character});
    } else {
      output += character;
    }
  }
  output += '"';
}

void AppendStatement(std::string& output, const Query& query) {
  output += R"("stmt":{"sql":)";
  AppendJsonString(output, query.sql);
  output += R"(,"args":[)";
  for (const Value& argument : query.arguments) {
    if (output.back() != '[') output += ',';
    if (const auto* text = std::get_if<std::string>(&argument)) {
      output += R"({"type":"text","value":)";
      AppendJsonString(output, *text);
      output += '}';
    } else {
      absl::StrAppend(&output, R"({"type":"integer","value":")", std::get<int64_t>(argument),
                      "\"}");
    }
  }
  output += R"(],"want_rows":true})";
}

// Each step runs only if the previous one succeeded. Closing the stream rolls back after an error.
void AppendTransaction(std::string& output, std::span<const Query> queries) {
  output += R"("batch":{"steps":[{)";
  AppendStatement(output, {.sql = "BEGIN IMMEDIATE"});
  const Query commit{.sql = "COMMIT"};
  for (size_t step = 0; step <= queries.size(); ++step) {
    absl::StrAppend(&output, R"(},{"condition":{"type":"ok","step":)", step, "},");
    AppendStatement(output, step < queries.size() ? queries[step] : commit);
  }
  output += "}]}";
}

std::optional<Value> DecodeValue(simdjson::dom::element cell) {
  std::string_view type;
  std::string_view text;
  if (cell["type"].get(type)) return std::nullopt;
  if (type == "null") return std::monostate();
  if (double number = 0; type == "float" && !cell["value"].get(number)) return number;
  if (cell["value"].get(text)) return std::nullopt;
  if (type == "text") return std::string(text);
  int64_t integer = 0;
  if (type == "integer" && absl::SimpleAtoi({text.data(), text.size()}, &integer)) return integer;
  return std::nullopt;
}

std::optional<std::vector<Row>> DecodeRows(const JsonElement& statement_result) {
  simdjson::dom::array json_rows;
  if (statement_result["rows"].get(json_rows)) return std::nullopt;
  std::vector<Row> rows;
  for (const simdjson::dom::element json_row : json_rows) {
    simdjson::dom::array cells;
    if (json_row.get(cells)) return std::nullopt;
    rows.emplace_back().reserve(cells.size());
    for (const simdjson::dom::element cell : cells) {
      std::optional<Value> value = DecodeValue(cell);
      if (!value) return std::nullopt;
      rows.back().push_back(std::move(*value));
    }
  }
  return rows;
}

Status CheckNoError(const JsonElement& error) {
  if (!error.is_object()) return {};
  return MakeError(ErrorCode::kInternal, "SQL error {}", simdjson::minify(error.value_unsafe()));
}

std::string FormatRows(const std::vector<Row>& rows) {
  std::string text = fmt::format("{} rows", rows.size());
  for (const Row& row : rows) {
    text += " |";
    for (const Value& value : row) {
      std::visit(
          [&]<typename Content>(const Content& content) {
            if constexpr (std::is_same_v<Content, std::monostate>) {
              text += "NULL|";
            } else {
              text += fmt::format("{}|", content);
            }
          },
          value);
    }
  }
  return text;
}

HttpHeaders BuildFreshnessHeaders(const Freshness& freshness) {
  HttpHeaders headers;
  if (freshness.min_token)
    headers.emplace_back("Wakedb-Min-Token", freshness.min_token->ToString());
  if (freshness.max_staleness && (freshness.min_token || *freshness.max_staleness > 0ms))
    headers.emplace_back("Wakedb-Max-Staleness-Ms", std::to_string(*freshness.max_staleness / 1ms));
  return headers;
}

}  // namespace

std::string EncodePipeline(std::span<const Query> queries, QueryGrouping grouping,
                           const StreamControl& stream) {
  std::string output;
  output.reserve(512);
  output += '{';
  if (!stream.baton.empty()) {
    output += R"("baton":)";
    AppendJsonString(output, stream.baton);
    output += ',';
  }
  output += R"("requests":[)";
  if (queries.size() > 1 && grouping == QueryGrouping::kTransaction) {
    output += R"({"type":"batch",)";
    AppendTransaction(output, queries);
    output += "},";
  } else {
    for (const Query& query : queries) {
      output += R"({"type":"execute",)";
      AppendStatement(output, query);
      output += "},";
    }
  }
  if (stream.closes_stream) output += R"({"type":"close"},)";
  output.back() = ']';
  output += '}';
  return output;
}

std::string EncodeRequestFields(std::span<const Query> queries, const Freshness& freshness) {
  std::string output = queries.size() > 1 ? R"("type":"batch",)" : R"("type":"execute",)";
  if (queries.size() > 1) {
    AppendTransaction(output, queries);
    return output;
  }
  std::string hints;
  if (freshness.min_token) hints = " min_token=" + freshness.min_token->ToString();
  if (freshness.max_staleness && (freshness.min_token || *freshness.max_staleness > 0ms))
    absl::StrAppend(&hints, " max_staleness_ms=", *freshness.max_staleness / 1ms);
  const Query& query = queries[0];
  AppendStatement(
      output,
      {hints.empty() ? query.sql : absl::StrCat("/*+", hints, " */ ", query.sql), query.arguments});
  return output;
}

HttpRequest BuildPipelineRequest(std::string_view database, std::string_view body,
                                 const Freshness& freshness) {
  return {.method = "POST",
          .target = fmt::format("/db/{}/v2/pipeline", database),
          .headers = BuildFreshnessHeaders(freshness),
          .body = body};
}

void ReadPipelineHeaders(const HttpHeaders& headers, Outcome& outcome) {
  outcome.token = CommitToken::ParseText(FindHeader(headers, "Wakedb-Commit-Token").value_or(""))
                      .value_or(CommitToken());
  outcome.is_replica =
      FindHeader(headers, "Wakedb-Served-By").value_or("").ends_with("role=replica");
  outcome.timing.AddHeader(FindHeader(headers, "Server-Timing").value_or(""));
}

Result<std::vector<std::vector<Row>>> DecodePipelineResponse(const std::string& body,
                                                             size_t query_count,
                                                             QueryGrouping grouping) {
  // Only its buffers are reused, and this function never suspends.
  thread_local simdjson::dom::parser parser;
  const JsonElement stream_results = parser.parse(body)["results"];
  const bool is_transaction = query_count > 1 && grouping == QueryGrouping::kTransaction;
  std::vector<std::vector<Row>> answers;
  for (size_t step = 0; step < (is_transaction ? query_count + 2 : query_count); ++step) {
    const JsonElement stream_result = stream_results.at(is_transaction ? 0 : step);
    RETURN_IF_ERROR(CheckNoError(stream_result["error"]));
    const JsonElement result = stream_result["response"]["result"];
    RETURN_IF_ERROR(CheckNoError(result["step_errors"].at(step)));
    auto rows = DecodeRows(is_transaction ? result["step_results"].at(step) : result);
    if (!rows) {
      return MakeError(ErrorCode::kCorrupt,
                       "no rows of numbers, text and NULLs for step {} in {:.500}", step, body);
    }
    const bool is_begin_or_commit = is_transaction && (step == 0 || step > query_count);
    if (!is_begin_or_commit) answers.push_back(std::move(*rows));
  }
  return answers;
}

Status CheckPipelineResponse(const std::string& body, std::span<const Query> queries,
                             QueryGrouping grouping) {
  ASSIGN_OR_RETURN(const auto answers, DecodePipelineResponse(body, queries.size(), grouping));
  for (size_t index = 0; index < queries.size(); ++index) {
    const Query& query = queries[index];
    if (answers[index] == query.expected_rows) continue;
    return MakeError(ErrorCode::kCorrupt,
                     "wrong answer to {} with {:.200}: {:.500}, expected {:.500}", query.sql,
                     FormatRows({query.arguments}), FormatRows(answers[index]),
                     FormatRows(query.expected_rows));
  }
  return {};
}

}  // namespace wakedb::bench
