#include "store/regional_stores.h"

#include "store/region_registry.h"

namespace wakedb {
namespace {

// The request has had no effect, and a node with the right settings can serve it.
Status ConvertToUnavailable(Status status) {
  if (!status && !IsRetryable(status.error().code)) status.error().code = ErrorCode::kUnavailable;
  return status;
}

}  // namespace

Status RegionalStores::VerifyRegion(std::string_view region, const StoreContext& context) const {
  return registry ? ConvertToUnavailable(registry->VerifyRegion(region, context)) : Status();
}

Status RegionalStores::RegisterRegion(std::string_view region, const StoreContext& context) const {
  return registry ? ConvertToUnavailable(registry->RegisterRegion(region, context)) : Status();
}

Status RegionalStores::VerifyDefaultStore(const StoreContext& context) const {
  return registry ? RegisterRegion(registry->GetLocalRegion(), context) : Status();
}

}  // namespace wakedb
