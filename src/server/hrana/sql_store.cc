#include "server/hrana/sql_store.h"

#include "runtime/resource_ledger.h"

namespace wakedb {
namespace {

Result<SharedBytes> AllocateChargedText(std::string sql, std::string_view database_name) {
  constexpr size_t kOverheadBytes = 128;
  ASSIGN_OR_RETURN(auto charge, ResourceCharge::AcquireAmount(Resource::kStoredSql, database_name,
                                                              sql.size() + kOverheadBytes));
  const auto owner =
      std::make_shared<std::pair<std::string, ResourceCharge>>(std::move(sql), std::move(charge));
  return SharedBytes(owner, &owner->first);
}

}  // namespace

Result<size_t> SqlStore::ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name) {
  size_t expanded_bytes = 0;
  for (HranaRequest& request : pipeline.requests) {
    if (request.type == RequestType::kStoreSql) {
      const Status added = AddText(*request.sql_id, std::move(*request.sql), database_name);
      has_refused_text_ |= added.HasError(ErrorCode::kOverloaded);
      RETURN_IF_ERROR(added);
    } else if (request.type == RequestType::kCloseSql) {
      if (const auto entry = texts_.extract(*request.sql_id)) byte_count_ -= entry.mapped()->size();
    }
    for (const SqlReference& reference : request.sql_references) {
      const auto entry = texts_.find(reference.sql_id);
      if (entry == texts_.end()) {
        if (has_refused_text_) {
          return MakeError(
              ErrorCode::kOverloaded,
              "sql_id {} is not stored, and an overload has refused a store_sql request",
              reference.sql_id);
        }
        return MakeError(ErrorCode::kInvalidArgument, "sql_id {} is not stored", reference.sql_id);
      }
      expanded_bytes += entry->second->size();
      if (expanded_bytes > kMaxExpandedBytes) {
        return MakeError(ErrorCode::kLimitExceeded,
                         "the request refers to more than {} bytes of stored SQL",
                         kMaxExpandedBytes);
      }
      pipeline.program.steps[reference.step_index].sql = *entry->second;
    }
  }
  return expanded_bytes;
}

Status SqlStore::AddText(int32_t sql_id, std::string sql, std::string_view database_name) {
  if (texts_.contains(sql_id)) {
    return MakeError(ErrorCode::kInvalidArgument, "sql_id {} is already in use", sql_id);
  }
  if (texts_.size() >= kMaxTextCount || byte_count_ + sql.size() > kMaxBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "stored SQL is limited to {} texts and {} bytes",
                     kMaxTextCount, kMaxBytes);
  }
  ASSIGN_OR_RETURN(SharedBytes text, database_name.empty()
                                         ? ShareBytes(std::move(sql))
                                         : AllocateChargedText(std::move(sql), database_name));
  byte_count_ += text->size();
  texts_.emplace(sql_id, std::move(text));
  return {};
}

}  // namespace wakedb
