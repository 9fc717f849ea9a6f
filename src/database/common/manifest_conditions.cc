#include "database/common/manifest_conditions.h"

namespace wakedb {

Status CheckSelector(const std::string& name, const Manifest& manifest,
                     const RequestConditions& conditions) {
  const std::optional<DatabaseSelector>& selector = conditions.selector;
  if (!selector || selector->Matches(name, manifest.primary_region, manifest.policy.labels))
    return {};
  return MakeError(ErrorCode::kNotFound, "database {} no longer matches the selector", name);
}

Status CheckMayDelete(const std::string& name, const Manifest& manifest,
                      const RequestConditions& conditions) {
  RETURN_IF_ERROR(CheckSelector(name, manifest, conditions));
  const DatabasePolicy& policy = manifest.policy;
  if (policy.has_delete_protection) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "database {} has delete_protection: set that to false first", name);
  }
  if (!conditions.expiry_time ||
      (policy.expiry_time && policy.expiry_time <= conditions.expiry_time)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "database {} has not expired", name);
}

}  // namespace wakedb
