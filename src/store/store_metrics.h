#pragma once

#include <array>

#include "base/metrics.h"
#include "store/object_store.h"

namespace wakedb {

enum class StoreOutcome : uint8_t {
  kOk,
  kNotFound,
  kRefused,
  kOverloaded,
  kTimeout,
  kError,
  kCancelled
};
inline constexpr size_t kStoreOutcomeCount = 7;

template <typename T>
StoreOutcome GetOutcome(const Result<T>& result) {
  if (result) return StoreOutcome::kOk;
  switch (result.error().code) {
    case ErrorCode::kNotFound:
      return StoreOutcome::kNotFound;
    case ErrorCode::kPreconditionFailed:
      return StoreOutcome::kRefused;
    case ErrorCode::kOverloaded:
      return StoreOutcome::kOverloaded;
    case ErrorCode::kTimeout:
      return StoreOutcome::kTimeout;
    default:
      return StoreOutcome::kError;
  }
}

// Whether the store processed the request and answered it.
constexpr bool IsDecided(StoreOutcome outcome) { return outcome <= StoreOutcome::kRefused; }

// The arrays are indexed by StoreOutcome.
struct StoreMetrics {
  std::array<prometheus::Counter*, kStoreOutcomeCount> requests;
  std::array<prometheus::Counter*, kStoreOutcomeCount> attempts;
  prometheus::Counter* hedges;
  prometheus::Counter* bytes;
  prometheus::Histogram* latency;
};

const StoreMetrics& GetStoreMetrics(StoreOperation operation, StorePriority priority);

}  // namespace wakedb
