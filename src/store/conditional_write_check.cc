#include "store/conditional_write_check.h"

#include "runtime/runtime.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

std::unexpected<Error> MakeUnsupportedError(std::string_view defect, std::string_view key) {
  return MakeError(ErrorCode::kPreconditionFailed,
                   "the object store {} (key {}), so it cannot fence writers: use a store with "
                   "conditional writes, such as Amazon S3 or MinIO",
                   defect, key);
}

Status CheckKey(ObjectStore& store, const std::string& key, const StoreContext& context) {
  const auto put_object = [&](std::string bytes, const PutCondition& condition) {
    return store.PutObject(key, ShareBytes(std::move(bytes)), condition, context);
  };
  // The stored bytes decide, because a refusal that follows a transient fault is kOutcomeUnknown.
  const auto check_refusal = [&](const PutCondition& condition, std::string_view defect) -> Status {
    const Result<std::string> result = put_object("overwritten", condition);
    ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, context));
    if (result || object.bytes != "replaced") return MakeUnsupportedError(defect, key);
    if (result.HasError(ErrorCode::kPreconditionFailed) ||
        result.HasError(ErrorCode::kOutcomeUnknown)) {
      return {};
    }
    return std::unexpected(result.error());
  };

  ASSIGN_OR_RETURN(const std::string etag, put_object("created", PutCondition::RequireAbsent()));
  const Result<std::string> replaced = put_object("replaced", PutCondition::RequireEtag(etag));
  if (replaced.HasError(ErrorCode::kPreconditionFailed)) {
    return MakeUnsupportedError("refuses If-Match with the current ETag", key);
  }
  RETURN_IF_ERROR(replaced);
  RETURN_IF_ERROR(check_refusal(PutCondition::RequireAbsent(), "ignores If-None-Match"));
  return check_refusal(PutCondition::RequireEtag(etag), "ignores If-Match");
}

}  // namespace

Status CheckConditionalWrites(ObjectStore& store, TimePoint deadline) {
  const StoreContext context{deadline, StorePriority::kCommit};
  const std::string key = MakePartitionedKey("checks/" + GenerateUniqueId().ToString());
  Status status = CheckKey(store, key, context);
  // An object that is left behind costs a few bytes, which is no reason to refuse to start.
  std::ignore = store.DeleteObject(key, context);
  return status;
}

}  // namespace wakedb
