#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace wakedb {

// Error kinds, grouped by what the caller does next. The values travel in peer messages.
enum class ErrorCode : uint8_t {
  // Nothing took effect, and a retry can succeed.
  kUnavailable,
  kOverloaded,
  kTimeout,
  kFenced,  // This node does not own the database, or no longer does: resolve the owner again.

  // The operation may have taken effect, or may still take effect later.
  kOutcomeUnknown,

  // Nothing took effect, and the same request fails again.
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPreconditionFailed,
  kLimitExceeded,
  kUnauthenticated,
  kPermissionDenied,
  kStreamExpired,  // The session's connection state is gone; its open transaction was rolled back.

  // An operator must act.
  kCorrupt,
  kInternal,

  kMaxValue = kInternal,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

// std::expected that the compiler does not let a caller discard.
template <typename T>
class [[nodiscard]] Result : public std::expected<T, Error> {
 public:
  using std::expected<T, Error>::expected;

  bool HasError(ErrorCode code) const { return !this->has_value() && this->error().code == code; }
};

using Status = Result<void>;

template <typename... Args>
std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Returns the name that API error bodies use, such as "NOT_FOUND".
std::string_view GetErrorCodeName(ErrorCode code);

constexpr bool IsRetryable(ErrorCode code) { return code <= ErrorCode::kFenced; }

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace wakedb

// Aborts on a broken invariant, in release builds too. Never use it on input or stored data.
#define WAKEDB_CHECK(condition) \
  ((condition) ? void() : ::wakedb::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

// Does not copy the value of a named result. The argument must not be a reference into a temporary.
#define RETURN_IF_ERROR(...)                                                                  \
  do {                                                                                        \
    if (auto&& checked_result = (__VA_ARGS__); !checked_result) {                             \
      return std::unexpected(std::forward<decltype(checked_result)>(checked_result).error()); \
    }                                                                                         \
  } while (false)

#define WAKEDB_CONCAT_TOKENS(left, right) left##right
#define WAKEDB_CONCAT(left, right) WAKEDB_CONCAT_TOKENS(left, right)
#define WAKEDB_ASSIGN_OR_RETURN(result, target, ...)              \
  auto result = (__VA_ARGS__);                                    \
  if (!result) return std::unexpected(std::move(result).error()); \
  target = std::move(*result)
#define ASSIGN_OR_RETURN(target, ...) \
  WAKEDB_ASSIGN_OR_RETURN(WAKEDB_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
