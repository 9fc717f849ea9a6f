#include "server/hrana/result_encoder.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include "runtime/time_slicer.h"
#include "server/json_writer.h"
#include "server/text.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

// A larger copy costs a page fault for each 4 KiB (journal/hrana-pipeline.md).
constexpr size_t kMaxCopiedStepBytes = 256 * kKiB;
// Bytes of JSON per byte of events. A NULL takes the most.
constexpr size_t kTypicalJsonExpansion = 4;
constexpr size_t kMaxJsonExpansion = 16;
constexpr size_t kMaxSmallResultBytes = kExemptResponseBytes / 2 / kMaxJsonExpansion;

template <typename Range, typename AppendElement>
void AppendArray(auto& output, const Range& elements, AppendElement append_element) {
  output += '[';
  bool is_first = true;
  for (const auto& element : elements) {
    if (!std::exchange(is_first, false)) output += ',';
    append_element(element);
  }
  output += ']';
}

void AppendNullableString(JsonAppender& output, std::optional<std::string_view> text) {
  if (text) {
    output.AppendString(*text);
  } else {
    output += "null";
  }
}

void AppendQuotedInteger(JsonAppender& output, int64_t value) {
  output += '"';
  output.AppendInteger(value);
  output += '"';
}

void AppendBase64(JsonAppender& output, std::string_view bytes, TextSlicer& slicer) {
  // Only the last slice may need padding.
  constexpr size_t kSliceBytes = kTextSliceBytes / 3 * 3;
  for (size_t offset = 0; offset < bytes.size(); offset += kSliceBytes) {
    const std::string_view slice = bytes.substr(offset, kSliceBytes);
    output += absl::Base64Escape(ToAbslView(slice));
    slicer.CountBytes(slice.size());
  }
}

void AppendValue(JsonAppender& output, const ValueView& value, TextSlicer& slicer) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    output += R"({"type":"integer","value":)";
    AppendQuotedInteger(output, *integer);
  } else if (const auto* text = std::get_if<std::string_view>(&value)) {
    output += R"({"type":"text","value":)";
    output.AppendString(*text);
    slicer.CountBytes(text->size());
  } else if (const auto* real = std::get_if<double>(&value)) {
    output += R"({"type":"float","value":)";
    AppendJsonDouble(output.FlushBuffer(), *real);
  } else if (const auto* blob = std::get_if<BlobView>(&value)) {
    output += R"({"type":"blob","base64":")";
    AppendBase64(output, blob->bytes, slicer);
    output += '"';
  } else {
    output += R"({"type":"null")";
  }
  output += '}';
}

void AppendRow(std::string& json, std::span<const ValueView> values) {
  JsonAppender output(json);
  TextSlicer slicer;
  AppendArray(output, values, [&](const ValueView& value) { AppendValue(output, value, slicer); });
}

void AppendColumns(std::string& json, std::span<const ColumnView> columns) {
  JsonAppender output(json);
  output += R"("cols":)";
  TextSlicer slicer;
  AppendArray(output, columns, [&](const ColumnView& column) {
    slicer.CountBytes(column.name.size() + column.declared_type.value_or("").size());
    output += R"({"name":)";
    output.AppendString(column.name);
    output += R"(,"decltype":)";
    AppendNullableString(output, column.declared_type);
    output += '}';
  });
}

void AppendSummary(std::string& json, const StepSummary& summary) {
  JsonAppender output(json);
  output += R"(,"affected_row_count":)";
  output.AppendInteger(summary.affected_row_count);
  output += R"(,"last_insert_rowid":)";
  if (summary.last_insert_rowid) {
    AppendQuotedInteger(output, *summary.last_insert_rowid);
  } else {
    output += "null";
  }
  output += R"(,"rows_read":)";
  output.AppendInteger(summary.rows_read);
  output += R"(,"rows_written":)";
  output.AppendInteger(summary.rows_written);
  output += R"(,"query_duration_ms":)";
  AppendJsonDouble(output.FlushBuffer(), ToMilliseconds(summary.duration));
}

}  // namespace

void StepErrorEncoder::AppendStepError(std::string& output, std::string_view code,
                                       std::string_view message) const {
  // The events have only the primary code. SQLite's message for a primary key has UNIQUE too.
  static constexpr std::pair<std::string_view, std::string_view> kCodesByPrefix[] = {
      {"UNIQUE constraint failed", "SQLITE_CONSTRAINT_UNIQUE"},
      {"NOT NULL constraint failed", "SQLITE_CONSTRAINT_NOTNULL"},
      {"FOREIGN KEY constraint failed", "SQLITE_CONSTRAINT_FOREIGNKEY"},
      {"CHECK constraint failed", "SQLITE_CONSTRAINT_CHECK"}};
  if (has_extended_codes_ && code == "SQLITE_CONSTRAINT") {
    for (const auto& [prefix, extended_code] : kCodesByPrefix) {
      if (message.starts_with(prefix)) code = extended_code;
    }
  }
  AppendJsonError(output, code, message);
}

Status ResponseEncoder::EncodeEvents(std::string_view events, size_t step_count) {
  steps_.resize(step_count);
  return DecodeResults(events, *this);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): it frees `events`.
Status ResponseEncoder::EncodeResults(std::string events, const Program& program) {
  // For the baton, the token, and the responses of requests without results.
  const size_t envelope_bytes = 2 * kKiB + 64 * program.steps.size();
  // The JSON of small results needs no reservation, so its size only selects a capacity.
  const bool is_small = events.size() <= kMaxSmallResultBytes;
  const size_t json_bytes =
      (is_small ? kTypicalJsonExpansion * events.size() : EstimateJsonBytes(events)) +
      envelope_bytes;
  // BuildMessage() copies all steps but one.
  const size_t copy_count = program.steps.size() > 1 ? 2 : 1;
  RETURN_IF_ERROR(ReserveResponseMemory(reservation_, copy_count * json_bytes, program));
  json_.reserve(json_bytes);
  return EncodeEvents(events, program.steps.size());
}

std::optional<std::string_view> ResponseEncoder::FindError(const HranaRequest& request) const {
  if (request.type == RequestType::kClose) return close_error_;
  const bool is_batch =
      request.type == RequestType::kBatch || request.type == RequestType::kOpenCursor;
  if (is_batch || request.step_count == 0) return std::nullopt;
  const Outcome outcome = steps_[request.first_step_index].outcome;
  if (outcome == Outcome::kSucceeded) return std::nullopt;
  if (outcome == Outcome::kFailed) return GetStepJson(request.first_step_index);
  return R"({"code":"INTERNAL","message":"the statement was not executed"})";
}

bool ResponseEncoder::HasAutocommitStep() const {
  return std::ranges::any_of(steps_, [](const EncodedStep& step) {
    return step.outcome == Outcome::kSucceeded && step.is_autocommit;
  });
}

void ResponseEncoder::SetStepError(size_t step_index, std::string_view code,
                                   std::string_view message) {
  if (steps_[step_index].outcome == Outcome::kSkipped) return;
  VisitStepBegin(step_index);
  VisitStepError(code, message);
}

std::optional<std::string_view> ResponseEncoder::FindStepError(const HranaRequest& request) const {
  const uint32_t end_index = request.first_step_index + request.step_count;
  for (uint32_t index = request.first_step_index; index < end_index; ++index) {
    if (steps_[index].outcome == Outcome::kFailed) return GetStepJson(index);
  }
  return std::nullopt;
}

std::string ResponseEncoder::BuildMessage(absl::FunctionRef<void(std::string&)> append_message) {
  std::string message;
  message.reserve(json_.size() + 384 + 64 * steps_.size());
  append_message(message);
  reservation_.MarkResident();
  if (omitted_step_ == nullptr) return message;
  json_.resize(omitted_step_->offset + omitted_step_->size);
  json_.replace(0, omitted_step_->offset, message, 0, omitted_offset_);
  json_.append(message, omitted_offset_);
  return std::move(json_);
}

void ResponseEncoder::AppendStepJson(std::string& output, size_t step_index) {
  if (steps_[step_index].size > kMaxCopiedStepBytes && omitted_step_ == nullptr) {
    omitted_step_ = &steps_[step_index];
    omitted_offset_ = output.size();
  } else {
    output += GetStepJson(step_index);
  }
}

void ResponseEncoder::AppendResultField(std::string& output, const HranaRequest& request) {
  output += R"("result":)";
  if (request.type != RequestType::kBatch) return AppendStepJson(output, request.first_step_index);
  output += R"({"step_results":)";
  AppendBatchArray(output, request, Outcome::kSucceeded);
  output += R"(,"step_errors":)";
  AppendBatchArray(output, request, Outcome::kFailed);
  output += '}';
}

void ResponseEncoder::AppendResponse(std::string& output, const HranaRequest& request) {
  output += R"({"type":")";
  output += kRequestTypeNames[std::to_underlying(request.type)];
  output += '"';
  if (request.type == RequestType::kExecute || request.type == RequestType::kDescribe ||
      request.type == RequestType::kBatch) {
    output += ',';
    AppendResultField(output, request);
  } else if (request.type == RequestType::kGetAutocommit) {
    output += fmt::format(R"(,"is_autocommit":{})", IsAutocommit(request));
  }
  output += '}';
}

std::string ResponseEncoder::FormatPipelineBody(std::span<const HranaRequest> requests,
                                                const StreamHandle& handle) {
  return BuildMessage([&](std::string& body) {
    body += '{';
    AppendBatonFields(body, handle);
    body += R"(,"results":)";
    AppendArray(body, requests, [&](const HranaRequest& request) {
      if (const auto error = FindError(request)) {
        body += R"({"type":"error","error":)";
        body += *error;
      } else {
        body += R"({"type":"ok","response":)";
        AppendResponse(body, request);
      }
      body += '}';
    });
    body += '}';
  });
}

void ResponseEncoder::VisitStepBegin(uint32_t step_index) {
  step_index_ = step_index;
  has_description_ = false;
}

void ResponseEncoder::VisitColumns(std::span<const ColumnView> columns) {
  json_ += '{';
  AppendColumns(json_, columns);
  json_ += R"(,"rows":[)";
}

void ResponseEncoder::VisitRow(std::span<const ValueView> values) {
  if (json_.ends_with(']')) json_ += ',';
  const size_t previous_size = json_.size();
  AppendRow(json_, values);
  reservation_.MarkResident(json_.size());
  slicer_.CountBytes(json_.size() - previous_size);
}

void ResponseEncoder::VisitDescription(const StatementDescription& description) {
  if (json_.size() == step_offset_) VisitColumns({});
  has_description_ = true;
  json_.resize(json_.rfind(','));  // A description has no "rows".
  json_ += R"(,"params":)";
  AppendArray(json_, description.parameter_names, [&](const std::optional<std::string>& name) {
    JsonAppender output(json_);
    output += R"({"name":)";
    AppendNullableString(output, name);
    output += '}';
  });
  json_ += fmt::format(R"(,"is_explain":{},"is_readonly":{})", description.is_explain,
                       description.is_read_only);
}

void ResponseEncoder::VisitStepEnd(const StepSummary& summary) {
  if (json_.size() == step_offset_) VisitColumns({});
  if (!has_description_) {
    json_ += ']';
    AppendSummary(json_, summary);
  }
  json_ += '}';
  FinishStep(Outcome::kSucceeded, summary.is_autocommit);
}

void ResponseEncoder::VisitStepError(std::string_view code, std::string_view message) {
  json_.resize(step_offset_);
  AppendStepError(json_, code, message);
  FinishStep(Outcome::kFailed, /*is_autocommit=*/false);
}

void ResponseEncoder::FinishStep(Outcome outcome, bool is_autocommit) {
  if (step_index_ < steps_.size()) {
    steps_[step_index_] = {outcome, is_autocommit, step_offset_, json_.size() - step_offset_};
  }
  slicer_.CountBytes(json_.size() - step_offset_);
  step_offset_ = json_.size();
}

std::string_view ResponseEncoder::GetStepJson(size_t step_index) const {
  return std::string_view(json_).substr(steps_[step_index].offset, steps_[step_index].size);
}

void ResponseEncoder::AppendBatchArray(std::string& output, const HranaRequest& request,
                                       Outcome outcome) {
  const uint32_t end_index = request.first_step_index + request.step_count;
  output += '[';
  for (uint32_t index = request.first_step_index; index < end_index; ++index) {
    if (index != request.first_step_index) output += ',';
    if (steps_[index].outcome == outcome) {
      AppendStepJson(output, index);
    } else {
      output += "null";
    }
  }
  output += ']';
}

void CursorEncoder::EncodeError(const Error& error) {
  output_ += R"({"type":"error","error":)";
  AppendJsonError(output_, error);
  output_ += "}\n";
}

void CursorEncoder::VisitStepBegin(uint32_t step_index) {
  step_index_ = step_index;
  has_columns_ = false;
  step_offset_ = output_.size();
}

void CursorEncoder::VisitColumns(std::span<const ColumnView> columns) {
  has_columns_ = true;
  output_ += R"({"type":"step_begin","step":)";
  AppendJsonInteger(output_, step_index_);
  output_ += ',';
  AppendColumns(output_, columns);
  output_ += "}\n";
}

void CursorEncoder::VisitRow(std::span<const ValueView> values) {
  output_ += R"({"type":"row","row":)";
  AppendRow(output_, values);
  output_ += "}\n";
}

void CursorEncoder::VisitStepEnd(const StepSummary& summary) {
  if (!has_columns_) VisitColumns({});
  is_autocommit_ = summary.is_autocommit;
  output_ += R"({"type":"step_end")";
  AppendSummary(output_, summary);
  output_ += "}\n";
}

void CursorEncoder::VisitStepError(std::string_view code, std::string_view message) {
  is_autocommit_ = false;
  has_failed_step_ = true;
  if (program_ != nullptr && step_index_ < program_->steps.size() &&
      IsWrite(ClassifyStatement(program_->steps[step_index_].sql))) {
    output_.resize(step_offset_);
  }
  output_ += R"({"type":"step_error","step":)";
  AppendJsonInteger(output_, step_index_);
  output_ += R"(,"error":)";
  AppendStepError(output_, code, message);
  output_ += "}\n";
}

void AppendBatonFields(std::string& output, const StreamHandle& handle) {
  JsonAppender appender(output);
  appender += R"("baton":)";
  AppendNullableString(appender, handle.baton);
  appender += R"(,"base_url":)";
  AppendNullableString(appender, handle.base_url);
}

void AppendTokenFields(std::string& output, const QueryResponse& response) {
  if (!response.HasToken()) return;
  output += R"(,"commit_token":)";
  AppendJsonString(output, response.token.ToString());
  output += R"(,"served_by":)";
  AppendJsonString(output, FormatServedBy(response));
}

std::string FormatServedBy(const QueryResponse& response) {
  return absl::StrCat("node=", response.node_id, "; region=", response.region,
                      response.is_replica ? "; role=replica" : "; role=primary");
}

}  // namespace wakedb
