#include "server/hrana/request_decoder.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <simdjson.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/bytes.h"
#include "base/decimal.h"
#include "server/json_writer.h"
#include "server/text.h"

// simdjson's On Demand parser reports errors by exception, and so do the functions here, up to
// ParseDocument(). Its DOM parser is no alternative: it rejects 100000000000000000000, which is
// how JavaScript prints the float 1e20.

namespace wakedb {
namespace {

using JsonObject = simdjson::ondemand::object;
using JsonValue = simdjson::ondemand::value;
using JsonType = simdjson::ondemand::json_type;

static_assert(kJsonPadding >= simdjson::SIMDJSON_PADDING);

[[noreturn]] void ThrowInvalid(std::string_view reason) {
  throw Error{ErrorCode::kInvalidArgument, fmt::format("invalid Hrana request: {}", reason)};
}

[[noreturn]] void ThrowUnknownType(std::string_view structure, std::string_view type) {
  if (type.empty()) ThrowInvalid(fmt::format("{} lacks the field \"type\"", structure));
  ThrowInvalid(fmt::format("unknown {} type {}", structure, QuoteExcerpt(type)));
}

void RequireField(bool is_present, std::string_view structure, std::string_view name) {
  if (!is_present) ThrowInvalid(fmt::format("{} lacks the field \"{}\"", structure, name));
}

// Calls `visit(key, value)` for each field. Hrana treats null like an absent field.
template <typename Visitor>
void VisitFields(JsonObject object, Visitor visit) {
  for (simdjson::ondemand::field field : object) {
    const std::string_view key = field.unescaped_key();
    try {
      if (field.value().type() != JsonType::null) visit(key, field.value());
    } catch (const simdjson::simdjson_error& error) {
      ThrowInvalid(fmt::format("field {}: {}", QuoteExcerpt(key), error.what()));
    }
  }
}

template <std::integral T>
T DecodeInteger(std::string_view key, JsonValue json) {
  const int64_t number = json.get_int64();
  if (!std::in_range<T>(number)) ThrowInvalid(fmt::format("{} {} is out of range", key, number));
  return static_cast<T>(number);
}

// Unlike get_double(), this reads 1e999 as infinity.
double DecodeDouble(JsonValue json) {
  const std::string_view token = json.raw_json_token();
  double number = 0;
  if (!absl::SimpleAtod(ToAbslView(token), &number) || std::isnan(number)) {
    ThrowInvalid(fmt::format("malformed number {}", QuoteExcerpt(token)));
  }
  return number;
}

Value DecodeValue(JsonObject object) {
  std::string_view type;
  std::optional<std::string_view> text;
  std::optional<std::string_view> base64;
  std::optional<double> number;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    if (key == "type") {
      type = json.get_string();
    } else if (key == "value" && json.type() == JsonType::number) {
      number = DecodeDouble(json);
    } else if (key == "value") {
      text = json.get_string().value();
    } else if (key == "base64") {
      base64 = json.get_string().value();
    }
  });
  if (type == "integer") {
    if (const auto integer = ParseDecimal<int64_t>(text.value_or(""))) return *integer;
    ThrowInvalid("the \"value\" of an integer must be a string with a signed 64-bit number");
  }
  if (type == "text") {
    if (text) return std::string(*text);
    ThrowInvalid("the \"value\" of a text must be a string");
  }
  if (type == "float") {
    if (number) return *number;
    ThrowInvalid("the \"value\" of a float must be a number");
  }
  if (type == "blob") {
    Blob blob;
    if (base64 && absl::Base64Unescape(ToAbslView(*base64), &blob.bytes)) return blob;
    ThrowInvalid("the \"base64\" of a blob must be a base64 string");
  }
  if (type != "null") ThrowUnknownType("value", type);
  return {};
}

std::pair<std::string, Value> DecodeNamedArgument(JsonObject object) {
  std::optional<std::string> name;
  std::optional<Value> value;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    if (key == "name") name = json.get_string().value();
    if (key == "value") value = DecodeValue(json);
  });
  RequireField(name.has_value(), "named argument", "name");
  RequireField(value.has_value(), "named argument", "value");
  return {std::move(*name), std::move(*value)};
}

// The steps of the current batch that precede the step being decoded.
struct PrecedingSteps {
  uint32_t first_index = 0;
  uint32_t count = 0;
};

void DecodeCondition(JsonObject object, PrecedingSteps preceding, size_t depth,
                     std::vector<ConditionTerm>& terms) {
  using Kind = ConditionTerm::Kind;
  if (depth > kMaxConditionDepth) {
    ThrowInvalid(fmt::format("condition is nested deeper than {} levels", kMaxConditionDepth));
  }
  std::string_view type;
  std::optional<uint32_t> step;
  uint32_t operand_count = 0;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    const auto decode_operand = [&](JsonObject operand) {
      DecodeCondition(operand, preceding, depth + 1, terms);
      ++operand_count;
    };
    if (key == "type") type = json.get_string();
    if (key == "step") step = DecodeInteger<uint32_t>(key, json);
    if (key == "cond") decode_operand(json);
    if (key == "conds") {
      for (const JsonObject operand : json.get_array()) decode_operand(operand);
    }
  });
  if (type == "and" || type == "or") {
    terms.push_back({type == "and" ? Kind::kAnd : Kind::kOr, operand_count});
    return;
  }
  if (type == "ok" || type == "error") {
    RequireField(step.has_value(), "condition", "step");
    if (*step >= preceding.count) {
      ThrowInvalid(
          fmt::format("the condition of step {} refers to step {}, which does not precede it",
                      preceding.count, *step));
    }
    terms.push_back(
        {type == "ok" ? Kind::kStepSucceeded : Kind::kStepFailed, preceding.first_index + *step});
  } else if (type == "not" || type == "is_autocommit") {
    terms.push_back({type == "not" ? Kind::kNot : Kind::kIsAutocommit});
  } else {
    ThrowUnknownType("condition", type);
  }
  if (operand_count != (type == "not" ? 1 : 0)) {
    ThrowInvalid(fmt::format("condition \"{}\" cannot have {} operands", type, operand_count));
  }
}

void CheckPipelineLength(size_t count, std::string_view unit) {
  if (count < kMaxPipelineLength) return;
  throw Error{ErrorCode::kLimitExceeded,
              fmt::format("the pipeline has more than {} {}", kMaxPipelineLength, unit)};
}

// Decodes one request into the end of a pipeline. Fields may come in any order.
class RequestDecoder {
 public:
  explicit RequestDecoder(Pipeline& pipeline)
      : steps_(pipeline.program.steps), request_(pipeline.requests.emplace_back()) {
    request_.first_step_index = steps_.size();
  }

  void DecodeRequest(JsonObject object, bool is_websocket) {
    std::string_view type;
    VisitFields(object, [&](std::string_view key, JsonValue json) {
      if (key == "type") type = json.get_string();
      if (key == "stmt" || key == "batch") DecodePayload(key, json);
      if (key == "sql") request_.sql = json.get_string().value();
      if (key == "sql_id") request_.sql_id = DecodeInteger<int32_t>(key, json);
      if (key == "stream_id") request_.stream_id = DecodeInteger<int32_t>(key, json);
      if (key == "cursor_id") request_.cursor_id = DecodeInteger<int32_t>(key, json);
      if (key == "max_count") request_.max_count = DecodeInteger<uint32_t>(key, json);
    });
    const auto* const name = std::ranges::find(kRequestTypeNames, type);
    request_.type = static_cast<RequestType>(name - kRequestTypeNames);
    const bool is_supported = is_websocket ? request_.type != RequestType::kClose
                                           : request_.type < RequestType::kOpenStream;
    if (name == std::end(kRequestTypeNames) || !is_supported) ThrowUnknownType("request", type);
    CheckFields(type, is_websocket);
    if (request_.type == RequestType::kSequence) {
      AddSqlStep({.kind = Step::Kind::kSequence}, std::exchange(request_.sql, {}), request_.sql_id);
    } else if (request_.type == RequestType::kDescribe) {
      AddSqlStep({.kind = Step::Kind::kDescribe}, std::exchange(request_.sql, {}), request_.sql_id);
    } else if (request_.type == RequestType::kGetAutocommit) {
      AddStep({.kind = Step::Kind::kGetAutocommit});
    }
  }

  // `key` is "stmt" or "batch".
  void DecodePayload(std::string_view key, JsonObject object) {
    if (!payload_key_.empty()) ThrowInvalid("request has more than one \"stmt\" or \"batch\"");
    payload_key_ = key;
    key == "stmt" ? DecodeStatement(object) : DecodeBatch(object);
  }

 private:
  void CheckFields(std::string_view name, bool is_websocket) const {
    using enum RequestType;
    const auto is_any_of = [&](auto... types) { return ((request_.type == types) || ...); };
    const std::string_view expected_key = is_any_of(kExecute)              ? "stmt"
                                          : is_any_of(kBatch, kOpenCursor) ? "batch"
                                                                           : "";
    if (payload_key_ != expected_key) {
      RequireField(expected_key.empty(), name, expected_key);
      ThrowInvalid(fmt::format("{} cannot have the field \"{}\"", name, payload_key_));
    }
    if (is_any_of(kStoreSql)) RequireField(request_.sql.has_value(), name, "sql");
    if (is_any_of(kStoreSql, kCloseSql)) RequireField(request_.sql_id.has_value(), name, "sql_id");
    if (is_any_of(kFetchCursor)) RequireField(request_.max_count.has_value(), name, "max_count");
    if (is_any_of(kOpenCursor, kFetchCursor, kCloseCursor)) {
      RequireField(request_.cursor_id.has_value(), name, "cursor_id");
    }
    if (is_websocket && !is_any_of(kStoreSql, kCloseSql, kFetchCursor, kCloseCursor)) {
      RequireField(request_.stream_id.has_value(), name, "stream_id");
    }
  }

  void DecodeBatch(JsonObject object) {
    bool has_steps = false;
    VisitFields(object, [&](std::string_view key, JsonValue json) {
      if (key != "steps") return;
      has_steps = true;
      for (const JsonObject step : json.get_array()) DecodeBatchStep(step);
    });
    RequireField(has_steps, "batch", "steps");
  }

  void DecodeBatchStep(JsonObject object) {
    const PrecedingSteps preceding{request_.first_step_index, request_.step_count};
    std::vector<ConditionTerm> condition;
    VisitFields(object, [&](std::string_view key, JsonValue json) {
      if (key == "stmt") DecodeStatement(json);
      if (key == "condition") {
        condition.clear();
        DecodeCondition(json, preceding, 1, condition);
      }
    });
    if (request_.step_count != preceding.count + 1) ThrowInvalid("batch step needs one \"stmt\"");
    steps_.back().condition = std::move(condition);
  }

  void DecodeStatement(JsonObject object) {
    Step step;
    std::optional<std::string> sql;
    std::optional<int32_t> sql_id;
    VisitFields(object, [&](std::string_view key, JsonValue json) {
      if (key == "sql") sql = json.get_string().value();
      if (key == "sql_id") sql_id = DecodeInteger<int32_t>(key, json);
      if (key == "want_rows") step.returns_rows = json.get_bool();
      if (key == "args") {
        for (const JsonObject argument : json.get_array()) {
          step.positional_arguments.push_back(DecodeValue(argument));
        }
      }
      if (key == "named_args") {
        for (const JsonObject argument : json.get_array()) {
          step.named_arguments.push_back(DecodeNamedArgument(argument));
        }
      }
    });
    AddSqlStep(std::move(step), std::move(sql), sql_id);
  }

  void AddSqlStep(Step&& step, std::optional<std::string>&& sql, std::optional<int32_t> sql_id) {
    if (sql.has_value() == sql_id.has_value()) {
      ThrowInvalid("exactly one of \"sql\" and \"sql_id\" is required");
    }
    if (sql) step.sql = std::move(*sql);
    if (sql_id) request_.sql_references.push_back({static_cast<uint32_t>(steps_.size()), *sql_id});
    AddStep(std::move(step));
  }

  void AddStep(Step&& step) {
    CheckPipelineLength(steps_.size(), "statements");
    steps_.push_back(std::move(step));
    ++request_.step_count;
  }

  std::vector<Step>& steps_;
  HranaRequest& request_;
  std::string_view payload_key_;
};

template <typename T>
Result<T> ParseDocument(std::string_view json, T (*decode)(JsonObject)) {
  // A parser keeps buffers of several times its largest input, so large inputs get their own.
  constexpr size_t kMaxReusedParserInput = 256 * kKiB;
  thread_local simdjson::ondemand::parser reused_parser;
  simdjson::ondemand::parser temporary_parser;
  auto& parser = json.size() <= kMaxReusedParserInput ? reused_parser : temporary_parser;
  try {
    simdjson::ondemand::document document = parser.iterate(json, json.size() + kJsonPadding);
    T decoded = decode(document.get_object());
    if (document.current_location().error() != simdjson::OUT_OF_BOUNDS) {
      ThrowInvalid("text follows the JSON object");
    }
    return decoded;
  } catch (const simdjson::simdjson_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "the request is not a JSON object: {}",
                     error.what());
  } catch (const Error& error) {
    return std::unexpected(error);
  }
}

// Returns the UTF-16 code unit of the \uXXXX escape that starts `text`, or 0.
uint16_t ParseUnicodeEscape(std::string_view text) {
  uint16_t code_unit = 0;
  if (text.size() >= 6 && text.starts_with("\\u"))
    std::from_chars(text.data() + 2, text.data() + 6, code_unit, 16);
  return code_unit;
}

// Returns a padded copy of `json` with U+FFFD for each escaped unpaired surrogate, if it has one.
std::optional<std::string> ReplaceUnpairedSurrogates(std::string_view json) {
  constexpr std::string_view kReplacement = "\\ufffd";
  const auto is_low_surrogate = [](uint16_t code_unit) { return (code_unit & 0xfc00) == 0xdc00; };
  std::optional<std::string> copy;
  // Each step skips the escaped character, which can be a backslash.
  for (size_t index = json.find('\\'); index != json.npos; index = json.find('\\', index + 2)) {
    const uint16_t code_unit = ParseUnicodeEscape(json.substr(index));
    if ((code_unit & 0xf800) != 0xd800) continue;
    const size_t next_index = index + kReplacement.size();
    if (!is_low_surrogate(code_unit) &&
        is_low_surrogate(ParseUnicodeEscape(json.substr(next_index)))) {
      index = next_index;
      continue;
    }
    if (!copy) {
      copy.emplace().reserve(json.size() + kJsonPadding);
      copy->append(json);
    }
    copy->replace(index, kReplacement.size(), kReplacement);
  }
  return copy;
}

// A JavaScript string can have an unpaired surrogate, which simdjson rejects.
template <typename T>
Result<T> DecodeDocument(std::string_view json, T (*decode)(JsonObject)) {
  Result<T> decoded = ParseDocument(json, decode);
  if (decoded) return decoded;
  if (const auto replaced = ReplaceUnpairedSurrogates(json))
    decoded = ParseDocument(*replaced, decode);
  return decoded;
}

Pipeline DecodePipelineObject(JsonObject object) {
  Pipeline pipeline;
  pipeline.requests.reserve(2);  // Typically a statement and a close.
  bool has_requests = false;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    if (key == "baton") pipeline.baton = json.get_string().value();
    if (key != "requests") return;
    has_requests = true;
    for (const JsonObject request : json.get_array()) {
      if (pipeline.EndsWithClose()) ThrowInvalid("a request follows \"close\"");
      CheckPipelineLength(pipeline.requests.size(), "requests");
      RequestDecoder(pipeline).DecodeRequest(request, /*is_websocket=*/false);
    }
  });
  RequireField(has_requests, "pipeline", "requests");
  return pipeline;
}

Pipeline DecodeCursorObject(JsonObject object) {
  Pipeline pipeline;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    if (key == "baton") pipeline.baton = json.get_string().value();
    if (key == "batch") RequestDecoder(pipeline).DecodePayload(key, json);
  });
  if (pipeline.requests.size() != 1) ThrowInvalid("cursor needs one \"batch\"");
  pipeline.requests[0].type = RequestType::kBatch;
  return pipeline;
}

template <RequestType kType>
Pipeline DecodeVersion1Object(JsonObject object) {
  constexpr std::string_view kKey = kType == RequestType::kBatch ? "batch" : "stmt";
  Pipeline pipeline;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    if (key == kKey) RequestDecoder(pipeline).DecodePayload(key, json);
  });
  if (pipeline.requests.size() != 1) ThrowInvalid(fmt::format("request needs one \"{}\"", kKey));
  pipeline.requests[0].type = kType;
  pipeline.requests.push_back({.type = RequestType::kClose});
  return pipeline;
}

ClientMessage DecodeMessageObject(JsonObject object) {
  ClientMessage message;
  std::string_view type;
  std::optional<int32_t> request_id;
  VisitFields(object, [&](std::string_view key, JsonValue json) {
    if (key == "type") type = json.get_string();
    if (key == "jwt") message.jwt = json.get_string().value();
    if (key == "request_id") request_id = DecodeInteger<int32_t>(key, json);
    if (key == "request") {
      RequestDecoder(message.pipeline).DecodeRequest(json, /*is_websocket=*/true);
    }
  });
  message.is_hello = type == "hello";
  if (message.is_hello) return message;
  if (type != "request") ThrowUnknownType("message", type);
  RequireField(request_id.has_value(), "message", "request_id");
  if (message.pipeline.requests.size() != 1) ThrowInvalid("message needs one \"request\"");
  message.request_id = *request_id;
  return message;
}

}  // namespace

Result<Pipeline> DecodePipelineBody(std::string_view json) {
  return DecodeDocument(json, DecodePipelineObject);
}

Result<Pipeline> DecodeCursorBody(std::string_view json) {
  return DecodeDocument(json, DecodeCursorObject);
}

Result<Pipeline> DecodeVersion1Execute(std::string_view json) {
  return DecodeDocument(json, DecodeVersion1Object<RequestType::kExecute>);
}

Result<Pipeline> DecodeVersion1Batch(std::string_view json) {
  return DecodeDocument(json, DecodeVersion1Object<RequestType::kBatch>);
}

Result<ClientMessage> DecodeClientMessage(std::string_view json) {
  return DecodeDocument(json, DecodeMessageObject);
}

}  // namespace wakedb
