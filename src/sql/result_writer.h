#pragma once

#include <string>

#include "sql/results.h"

namespace wakedb {

// Appends each event to `output`, which must outlive it, in the encoding of DecodeResults().
class ResultWriter final : public ResultVisitor {
 public:
  explicit ResultWriter(std::string& output) : output_(output) {}

  void VisitStepBegin(uint32_t step_index) override;
  void VisitColumns(std::span<const ColumnView> columns) override;
  void VisitRow(std::span<const ValueView> values) override;
  void VisitDescription(const StatementDescription& description) override;
  void VisitStepEnd(const StepSummary& summary) override;
  void VisitStepError(std::string_view code, std::string_view message) override;

 private:
  std::string& output_;
};

}  // namespace wakedb
