#include "server/hrana/sql_store.h"

#include "runtime/resource_ledger.h"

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

}  // namespace

Result<size_t> SqlStore::ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name) {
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
      pipeline.program.steps[reference.step_index].sql = *entry->second;
    }
  }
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
