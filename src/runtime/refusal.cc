#include "runtime/refusal.h"

#include <spdlog/spdlog.h>

#include "runtime/runtime.h"

namespace wakedb {

RefusalReporter::RefusalReporter(const char* resource_label)
    : resource_label_(resource_label),
      counter_(RegisterCounter("wakedb_refusals_total", "Requests refused for lack of a resource.",
                               {{"resource", resource_label}})) {}

std::unexpected<Error> RefusalReporter::RefuseRequest(std::string_view database_name,
                                                      std::string message) {
  counter_.Increment();
  if (const auto suppressed_count = log_limiter_.AdmitLine(database_name, GetTime())) {
    spdlog::warn("request_refused database={:?} resource={} suppressed={} error={:?}",
                 database_name, resource_label_, *suppressed_count, message);
  }
  return std::unexpected(Error{ErrorCode::kOverloaded, std::move(message)});
}

}  // namespace wakedb
