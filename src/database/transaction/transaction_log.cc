#include "database/transaction/transaction_log.h"

#include "base/checksum.h"
#include "sql/read_log.h"
#include "sql/result_writer.h"

namespace wakedb {
namespace {

size_t ComputeRecordBytes(const Program& program, const RecordedInputs& inputs) {
  size_t size_bytes = sizeof(RecordedProgram) + inputs.GetSizeBytes();
  for (const Step& step : program.steps) size_bytes += ComputeStepBytes(step);
  return size_bytes;
}

// Hashes each event by itself, so that the value does not depend on the chunks of a stream.
class EventHasher final : public ResultVisitor {
 public:
  explicit EventHasher(uint64_t& checksum) : checksum_(checksum) {}

  void VisitStepBegin(uint32_t index) override { HashEvent(&ResultWriter::VisitStepBegin, index); }
  void VisitColumns(std::span<const ColumnView> columns) override {
    HashEvent(&ResultWriter::VisitColumns, columns);
  }
  void VisitRow(std::span<const ValueView> values) override {
    HashEvent(&ResultWriter::VisitRow, values);
  }
  void VisitDescription(const StatementDescription& description) override {
    HashEvent(&ResultWriter::VisitDescription, description);
  }
  void VisitStepEnd(const StepSummary& summary) override {
    HashEvent(&ResultWriter::VisitStepEnd,
              StepSummary{.affected_row_count = summary.affected_row_count,
                          .last_insert_rowid = summary.last_insert_rowid,
                          .is_autocommit = summary.is_autocommit});
  }
  void VisitStepError(std::string_view code, std::string_view message) override {
    HashEvent(&ResultWriter::VisitStepError, code, message);
  }

 private:
  void HashEvent(auto write, const auto&... arguments) {
    event_.clear();
    (ResultWriter(event_).*write)(arguments...);
    checksum_ = ComputeChecksum(event_, checksum_);
  }

  uint64_t& checksum_;
  std::string event_;
};

}  // namespace

bool TransactionRecorder::HasCapacity(const Program& program, const RecordedInputs& inputs) const {
  return charge_.GetAmount() + ComputeRecordBytes(program, inputs) <= TransactionLog::kMaxBytes;
}

void TransactionRecorder::AddProgram(RecordedProgram recorded) {
  charge_.SetAmount(charge_.GetAmount() + ComputeRecordBytes(recorded.program, recorded.inputs));
  log_.programs.push_back(std::move(recorded));
}

void ResultChecksum::AddEvents(std::string_view events) {
  EventHasher hasher(value_);
  WAKEDB_CHECK(DecodeResults(events, hasher));  // This process has encoded them.
}

}  // namespace wakedb
