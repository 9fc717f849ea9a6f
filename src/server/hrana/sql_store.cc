#include "server/hrana/sql_store.h"

namespace wakedb {

Result<SharedBytes> StoredSqlBudget::AllocateText(std::string sql) {
  constexpr size_t kOverheadBytes = 128;
  const size_t size = sql.size() + kOverheadBytes;
  if (used_bytes_.fetch_add(size) + size > max_bytes_) {
    used_bytes_ -= size;
    return MakeError(ErrorCode::kOverloaded,
                     "stored SQL on this node exceeds max_stored_sql_bytes={}", max_bytes_);
  }
  return SharedBytes(new std::string(std::move(sql)), [this, size](const std::string* text) {
    used_bytes_ -= size;
    delete text;
  });
}

Result<size_t> SqlStore::ResolveSqlTexts(Pipeline& pipeline, StoredSqlBudget* budget) {
  size_t expanded_bytes = 0;
  for (HranaRequest& request : pipeline.requests) {
    if (request.type == RequestType::kStoreSql) {
      RETURN_IF_ERROR(AddText(*request.sql_id, std::move(*request.sql), budget));
    } else if (request.type == RequestType::kCloseSql) {
      if (const auto entry = texts_.extract(*request.sql_id)) byte_count_ -= entry.mapped()->size();
    }
    for (const SqlReference& reference : request.sql_references) {
      const auto entry = texts_.find(reference.sql_id);
      if (entry == texts_.end()) {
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

Status SqlStore::AddText(int32_t sql_id, std::string sql, StoredSqlBudget* budget) {
  if (texts_.contains(sql_id)) {
    return MakeError(ErrorCode::kInvalidArgument, "sql_id {} is already in use", sql_id);
  }
  if (texts_.size() >= kMaxTextCount || byte_count_ + sql.size() > kMaxBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "stored SQL is limited to {} texts and {} bytes",
                     kMaxTextCount, kMaxBytes);
  }
  ASSIGN_OR_RETURN(SharedBytes text,
                   budget ? budget->AllocateText(std::move(sql)) : ShareBytes(std::move(sql)));
  byte_count_ += text->size();
  texts_.emplace(sql_id, std::move(text));
  return {};
}

}  // namespace wakedb
