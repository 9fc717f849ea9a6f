#include "store/store_metrics.h"

#include <mutex>

namespace wakedb {
namespace {

StoreMetrics RegisterStoreMetrics(StoreOperation operation, StorePriority priority) {
  constexpr std::array kPriorityNames = {"commit",     "query", "prefetch",
                                         "long_query", "flush", "background"};
  constexpr std::array kOutcomeNames = {"ok",      "not_found", "refused",  "overloaded",
                                        "timeout", "error",     "cancelled"};
  prometheus::Labels labels = {{"operation", std::string(GetOperationName(operation))},
                               {"priority", kPriorityNames[std::to_underlying(priority)]}};
  StoreMetrics metrics{
      .hedges = &RegisterCounter("wakedb_store_hedges_total", "Attempts sent as hedges", labels),
      .bytes = &RegisterCounter("wakedb_store_bytes_total", "Object bytes of all attempts", labels),
      .latency =
          &RegisterLatencyHistogram("wakedb_store_request_seconds",
                                    "Store request latency, with queueing and retries", labels)};
  for (size_t index = 0; index < kStoreOutcomeCount; ++index) {
    labels["outcome"] = kOutcomeNames[index];
    metrics.requests[index] =
        &RegisterCounter("wakedb_store_requests_total", "Store requests by final outcome", labels);
    metrics.attempts[index] =
        &RegisterCounter("wakedb_store_attempts_total",
                         "Attempts sent to the store, with retries and hedges", labels);
  }
  return metrics;
}

}  // namespace

const StoreMetrics& GetStoreMetrics(StoreOperation operation, StorePriority priority) {
  // Registered on first use, because most combinations never occur.
  static std::pair<std::once_flag, StoreMetrics> entries[kStoreOperationCount][kStorePriorityCount];
  auto& entry = entries[std::to_underlying(operation)][std::to_underlying(priority)];
  std::call_once(entry.first, [&] { entry.second = RegisterStoreMetrics(operation, priority); });
  return entry.second;
}

}  // namespace wakedb
