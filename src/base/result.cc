#include "base/result.h"

#include <array>
#include <cstdio>
#include <cstdlib>

namespace wakedb {

std::string_view GetErrorCodeName(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"UNAVAILABLE", "OVERLOADED", "TIMEOUT", "FENCED", "OUTCOME_UNKNOWN", "INVALID_ARGUMENT",
       "NOT_FOUND", "ALREADY_EXISTS", "PRECONDITION_FAILED", "LIMIT_EXCEEDED", "UNAUTHENTICATED",
       "PERMISSION_DENIED", "STREAM_EXPIRED", "CORRUPT", "INTERNAL"});
  static_assert(kNames.size() == std::to_underlying(ErrorCode::kMaxValue) + 1);
  return kNames.at(std::to_underlying(code));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace wakedb
