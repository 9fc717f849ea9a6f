#pragma once

// The results of a program are a sequence of binary events. The node that executes the program
// encodes them, and the node that holds the client's connection decodes them.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/serialization.h"
#include "base/time.h"

namespace wakedb {

struct BlobView {
  std::string_view bytes;

  WAKEDB_FIELDS(bytes)
};

// TEXT is whatever SQLite stored, so it can be invalid UTF-8.
using ValueView = std::variant<std::monostate, int64_t, double, std::string_view, BlobView>;

struct ColumnView {
  std::string_view name;
  std::optional<std::string_view> declared_type;

  WAKEDB_FIELDS(name, declared_type)
};

struct StepSummary {
  uint64_t affected_row_count = 0;
  std::optional<int64_t> last_insert_rowid;
  uint64_t rows_read = 0;
  uint64_t rows_written = 0;
  Duration duration{};
  // The connection's state after the step.
  bool is_autocommit = true;

  WAKEDB_FIELDS(affected_row_count, last_insert_rowid, rows_read, rows_written, duration,
                is_autocommit)
};

struct StatementDescription {
  std::vector<std::optional<std::string>> parameter_names;
  bool is_explain = false;
  bool is_read_only = false;

  WAKEDB_FIELDS(parameter_names, is_explain, is_read_only)
};

// A skipped step has no event. Every other step has, in order:
//   VisitStepBegin
//   VisitColumns       kExecute and kDescribe, unless the step fails first
//   VisitRow...        kExecute
//   VisitDescription   kDescribe
//   VisitStepEnd or VisitStepError; an error can follow rows
// Views are valid during the call only.
class ResultVisitor {
 public:
  virtual void VisitStepBegin(uint32_t step_index) = 0;
  virtual void VisitColumns(std::span<const ColumnView> columns) = 0;
  virtual void VisitRow(std::span<const ValueView> values) = 0;
  virtual void VisitDescription(const StatementDescription& description) = 0;
  virtual void VisitStepEnd(const StepSummary& summary) = 0;
  // `code` is a Hrana error code such as "SQLITE_CONSTRAINT".
  virtual void VisitStepError(std::string_view code, std::string_view message) = 0;

 protected:
  ~ResultVisitor() = default;
};

// Decodes a whole number of events. Fails with kCorrupt on malformed input.
Status DecodeResults(std::string_view events, ResultVisitor& visitor);

}  // namespace wakedb
