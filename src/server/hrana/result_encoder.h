#pragma once

// Translates result events (sql/results.h) to Hrana's JSON encoding, for HTTP and WebSocket.

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "database/api/session.h"
#include "runtime/time_slicer.h"
#include "server/hrana/request.h"
#include "server/hrana/response_memory.h"
#include "sql/results.h"

namespace wakedb {

// What the client of an HTTP stream uses for its next request.
struct StreamHandle {
  std::optional<std::string> baton;
  std::optional<std::string> base_url;
};

// Encodes the errors of steps.
class StepErrorEncoder {
 public:
  // See UrlOptions::has_extended_error_codes.
  void SetExtendedErrorCodes(bool is_enabled) { has_extended_codes_ = is_enabled; }

 protected:
  void AppendStepError(std::string& output, std::string_view code, std::string_view message) const;

 private:
  bool has_extended_codes_ = false;
};

// Encodes the responses to the requests of one pipeline.
class ResponseEncoder final : private ResultVisitor, public StepErrorEncoder {
 public:
  // Call it once, with all the events of the pipeline's program.
  Status EncodeEvents(std::string_view events, size_t step_count);
  // The same, but it frees `events`, and first reserves memory for the message until destruction.
  // Fails like ReserveResponseMemory().
  Status EncodeResults(std::string events, const Program& program);

  // Returns the JSON error if the request failed. A batch reports its errors inside its response.
  std::optional<std::string_view> FindError(const HranaRequest& request) const;
  // Returns the JSON error of the first failed step of `request`.
  std::optional<std::string_view> FindStepError(const HranaRequest& request) const;
  // Returns the result of a get_autocommit request.
  bool IsAutocommit(const HranaRequest& request) const {
    return steps_[request.first_step_index].is_autocommit;
  }
  void SetAutocommit(const HranaRequest& request) {
    steps_[request.first_step_index].is_autocommit = true;
  }
  // Whether a step has succeeded and left no transaction open.
  bool HasAutocommitStep() const;
  // Replaces the outcome of a step by an error, unless it was skipped.
  void SetStepError(size_t step_index, std::string_view code, std::string_view message);
  // Makes the close request fail with the JSON `error`.
  void SetCloseError(std::string error) { close_error_ = std::move(error); }

  // Returns what `append_message` appends to an empty string, with some spare capacity. Call this
  // or FormatPipelineBody() once, last: a large result gives up its buffer instead of being copied.
  std::string BuildMessage(absl::FunctionRef<void(std::string&)> append_message);
  // Within BuildMessage(), appends the response to a request that did not fail.
  void AppendResponse(std::string& output, const HranaRequest& request);
  // Likewise, only the field "result" of an execute, describe or batch request.
  void AppendResultField(std::string& output, const HranaRequest& request);

  std::string FormatPipelineBody(std::span<const HranaRequest> requests,
                                 const StreamHandle& handle);

 private:
  enum class Outcome : uint8_t { kSkipped, kSucceeded, kFailed };

  struct EncodedStep {
    Outcome outcome = Outcome::kSkipped;
    bool is_autocommit = true;
    // The step's result or error in `json_`.
    size_t offset = 0;
    size_t size = 0;
  };

  void VisitStepBegin(uint32_t step_index) override;
  void VisitColumns(std::span<const ColumnView> columns) override;
  void VisitRow(std::span<const ValueView> values) override;
  void VisitDescription(const StatementDescription& description) override;
  void VisitStepEnd(const StepSummary& summary) override;
  void VisitStepError(std::string_view code, std::string_view message) override;

  void FinishStep(Outcome outcome, bool is_autocommit);
  std::string_view GetStepJson(size_t step_index) const;
  void AppendStepJson(std::string& output, size_t step_index);
  // Appends an array with the JSON of each step that has `outcome`, and null for the others.
  void AppendBatchArray(std::string& output, const HranaRequest& request, Outcome outcome);

  MemoryReservation reservation_{kExemptResponseBytes};
  std::string json_;
  TextSlicer slicer_;
  std::optional<std::string> close_error_;
  absl::InlinedVector<EncodedStep, 8> steps_;
  // The large step that AppendStepJson() left out, and its offset in the message.
  const EncodedStep* omitted_step_ = nullptr;
  size_t omitted_offset_ = 0;
  // The step being visited.
  uint32_t step_index_ = 0;
  size_t step_offset_ = 0;
  bool has_description_ = false;
};

// Encodes cursor entries, each followed by a newline. An entry contains no other newline. It can
// yield within an entry, so no other fiber may use `output`.
class CursorEncoder final : private ResultVisitor, public StepErrorEncoder {
 public:
  explicit CursorEncoder(std::string& output) : output_(output) {}

  // Call it for each chunk of events, in order.
  Status EncodeEvents(std::string_view events) { return DecodeResults(events, *this); }

  // While `program` is not null, the output must only grow, and the entries of a write step that
  // fails are removed from it.
  void DiscardFailedWrites(const Program* program) { program_ = program; }

  // The step of the latest event.
  size_t GetStepIndex() const { return step_index_; }
  // Whether that step's statement has started to return results.
  bool HasColumns() const { return has_columns_; }
  // Whether the latest finished step has succeeded and left no transaction open.
  bool IsAutocommit() const { return is_autocommit_; }
  bool HasFailedStep() const { return has_failed_step_; }

  // Appends the entry that ends a cursor whose program failed.
  void EncodeError(const Error& error);

 private:
  void VisitStepBegin(uint32_t step_index) override;
  void VisitColumns(std::span<const ColumnView> columns) override;
  void VisitRow(std::span<const ValueView> values) override;
  void VisitDescription(const StatementDescription&) override {}
  void VisitStepEnd(const StepSummary& summary) override;
  void VisitStepError(std::string_view code, std::string_view message) override;

  std::string& output_;
  uint32_t step_index_ = 0;
  bool has_columns_ = false;
  bool is_autocommit_ = false;
  bool has_failed_step_ = false;
  const Program* program_ = nullptr;
  size_t step_offset_ = 0;
};

// Appends the "baton" and "base_url" fields of an HTTP response.
void AppendBatonFields(std::string& output, const StreamHandle& handle);

// Appends a comma and the "commit_token" and "served_by" fields, which replace the response
// headers where those cannot be sent.
void AppendTokenFields(std::string& output, const QueryResponse& response);

// Returns the value of the Wakedb-Served-By header.
std::string FormatServedBy(const QueryResponse& response);

}  // namespace wakedb
