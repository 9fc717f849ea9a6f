#include "tests/support/result_collector.h"

namespace wakedb {
namespace {

Value CopyValue(std::string_view text) { return std::string(text); }
Value CopyValue(BlobView blob) { return Blob{std::string(blob.bytes)}; }
Value CopyValue(auto scalar) { return scalar; }

struct ResultCollector final : ResultVisitor {
  void VisitStepBegin(uint32_t step_index) override { steps.push_back({.step_index = step_index}); }

  void VisitColumns(std::span<const ColumnView> columns) override {
    for (const ColumnView& column : columns) {
      steps.back().column_names.emplace_back(column.name);
      steps.back().declared_types.emplace_back(column.declared_type);
    }
  }

  void VisitRow(std::span<const ValueView> values) override {
    Row& row = steps.back().rows.emplace_back();
    for (const ValueView& value : values) {
      row.push_back(std::visit([](auto view) { return CopyValue(view); }, value));
    }
  }

  void VisitDescription(const StatementDescription& description) override {
    steps.back().description = description;
  }

  void VisitStepEnd(const StepSummary& summary) override { steps.back().summary = summary; }

  void VisitStepError(std::string_view code, std::string_view message) override {
    steps.back().error_code = code;
    steps.back().error_message = message;
  }

  std::vector<StepResult> steps;
};

}  // namespace

Result<std::vector<StepResult>> CollectResults(std::string_view events) {
  ResultCollector collector;
  RETURN_IF_ERROR(DecodeResults(events, collector));
  return std::move(collector.steps);
}

Program MakeProgram(const std::vector<std::string>& statements) {
  Program program;
  for (const std::string& sql : statements) program.steps.push_back({.sql = sql});
  return program;
}

}  // namespace wakedb
