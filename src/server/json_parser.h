#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/result.h"

namespace wakedb {

// nlohmann::json copies, compares and prints a value recursively, on the stack of a fiber.
inline constexpr size_t kMaxJsonDepth = 64;

enum class RepeatedKeys : uint8_t { kRefuse, kKeepLast };

// Parses JSON that a client or another service has sent. Fails with kInvalidArgument if `text` is
// malformed, or nests more than kMaxJsonDepth arrays and objects.
Result<nlohmann::json> ParseJson(std::string_view text, RepeatedKeys repeated_keys);

}  // namespace wakedb
