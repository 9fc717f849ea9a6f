#include "sql/read_log.h"

#include <algorithm>

#include "base/checksum.h"
#include "sql/statement_values.h"

namespace wakedb {
namespace {

constexpr size_t kMaxLogBytes = 256 * kKiB;

size_t GetValueBytes(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return sizeof(value) + text->size();
  if (const auto* blob = std::get_if<Blob>(&value)) return sizeof(value) + blob->bytes.size();
  return sizeof(value);
}

SqlResult<uint64_t> ComputeResultChecksum(Instance& instance, const Step& step) {
  GuestBuffer arguments;  // Outlives the statement.
  ASSIGN_OR_RETURN(const CompiledStatement statement, CompileStatement(instance, step.sql));
  ASSIGN_OR_RETURN(arguments, BindArguments(statement, step));
  std::string event;
  ResultWriter writer(event);
  RETURN_IF_ERROR(WriteColumns(statement, writer));
  uint64_t checksum = ComputeChecksum(event);
  RETURN_IF_ERROR(VisitRows(statement, [&](std::span<const ValueView> values) {
    event.clear();
    writer.VisitRow(values);
    checksum = ComputeChecksum(event, checksum);
  }));
  return checksum;
}

}  // namespace

size_t ComputeStepBytes(const Step& step) {
  size_t size_bytes =
      sizeof(step) + step.sql.size() + step.condition.size() * sizeof(ConditionTerm);
  for (const Value& value : step.positional_arguments) size_bytes += GetValueBytes(value);
  for (const auto& [name, value] : step.named_arguments)
    size_bytes += sizeof(std::string) + name.size() + GetValueBytes(value);
  return size_bytes;
}

void ReadLog::AddQuery(const Step& step, uint64_t result_checksum, uint32_t stale_dependencies) {
  size_bytes_ += ComputeStepBytes(step);
  if (size_bytes_ > kMaxLogBytes) MarkIncomplete();
  if (!is_complete_) return;
  entries_.push_back({{step.kind, step.sql, step.positional_arguments, step.named_arguments},
                      result_checksum,
                      stale_dependencies});
}

void ReadLog::MarkIncomplete() {
  is_complete_ = false;
  entries_.clear();
}

bool ReadLog::VerifyResults(Instance& instance, SharedState& guest) const {
  return is_complete_ && std::ranges::all_of(entries_, [&](const Entry& entry) {
           // An index that has been rebuilt since would return the rows in another order.
           guest.ignored_dependencies = entry.stale_dependencies;
           const SqlResult<uint64_t> checksum = ComputeResultChecksum(instance, entry.step);
           guest.ignored_dependencies = 0;
           return checksum == entry.result_checksum;
         });
}

}  // namespace wakedb
