#include "server/hrana/sql_store.h"

#include "http/server.h"
#include "runtime/resource_ledger.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

Result<SharedBytes> AllocateChargedText(const std::string& sql, Resource resource,
                                        std::string_view database_name) {
  constexpr size_t kOverheadBytes = 128;
  ASSIGN_OR_RETURN(auto charge, ResourceCharge::AcquireAmount(resource, database_name,
                                                              sql.size() + kOverheadBytes));
  const auto owner =
      std::make_shared<std::pair<std::string, ResourceCharge>>(sql, std::move(charge));
  return SharedBytes(owner, &owner->first);
}

struct StepText {
  uint32_t step_index = 0;
  SharedBytes text;
};

// Leaves `program` unchanged.
bool ExpandsToRollbackOnly(Program& program, const std::vector<StepText>& step_texts) {
  if (step_texts.size() != 1) return false;
  std::string& step_sql = program.steps[step_texts.front().step_index].sql;
  std::string sql = *step_texts.front().text;
  step_sql.swap(sql);
  const bool is_rollback_only = IsRollbackOnly(program);
  step_sql.swap(sql);
  return is_rollback_only;
}

}  // namespace

Result<size_t> SqlStore::ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name,
                                         MemoryReservation& reservation) {
  std::vector<StepText> step_texts;
  size_t expanded_bytes = 0;
  for (HranaRequest& request : pipeline.requests) {
    if (request.type == RequestType::kStoreSql) {
      RETURN_IF_ERROR(AddText(*request.sql_id, *request.sql, database_name));
    } else if (request.type == RequestType::kCloseSql) {
      if (const auto entry = texts_.extract(*request.sql_id)) byte_count_ -= entry.mapped()->size();
      deferred_ids_.erase(*request.sql_id);
    }
    for (const SqlReference& reference : request.sql_references) {
      const auto entry = texts_.find(reference.sql_id);
      if (entry == texts_.end()) {
        return MakeError(ErrorCode::kInvalidArgument, "sql_id {} is not stored", reference.sql_id);
      }
      if (deferred_ids_.contains(reference.sql_id)) {
        ASSIGN_OR_RETURN(entry->second,
                         AllocateChargedText(*entry->second, Resource::kStoredSql, database_name));
        deferred_ids_.erase(reference.sql_id);
      }
      expanded_bytes += entry->second->size();
      if (expanded_bytes > kMaxExpandedBytes) {
        return MakeError(ErrorCode::kLimitExceeded,
                         "the request refers to more than {} bytes of stored SQL",
                         kMaxExpandedBytes);
      }
      step_texts.push_back({reference.step_index, entry->second});
    }
  }
  // A ROLLBACK releases resources, so an overload does not refuse it.
  if (Status reserved = ReserveRequestMemory(reservation, expanded_bytes);
      !reserved && !ExpandsToRollbackOnly(pipeline.program, step_texts)) {
    return std::unexpected(std::move(reserved).error());
  }
  for (const auto& [step_index, text] : step_texts) pipeline.program.steps[step_index].sql = *text;
  return expanded_bytes;
}

Status SqlStore::AddText(int32_t sql_id, const std::string& sql, std::string_view database_name) {
  if (texts_.contains(sql_id)) {
    return MakeError(ErrorCode::kInvalidArgument, "sql_id {} is already in use", sql_id);
  }
  if (texts_.size() >= kMaxTextCount || byte_count_ + sql.size() > kMaxBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "stored SQL is limited to {} texts and {} bytes",
                     kMaxTextCount, kMaxBytes);
  }
  Result<SharedBytes> text = database_name.empty()
                                 ? ShareBytes(sql)
                                 : AllocateChargedText(sql, Resource::kStoredSql, database_name);
  if (!text && byte_count_ + sql.size() <= max_deferring_bytes_) {
    text = AllocateChargedText(sql, Resource::kDeferredSql, database_name);
    if (text) deferred_ids_.insert(sql_id);
  }
  if (!text) return std::unexpected(std::move(text).error());
  byte_count_ += sql.size();
  texts_.emplace(sql_id, *std::move(text));
  return {};
}

}  // namespace wakedb
