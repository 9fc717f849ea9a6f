#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace wakedb {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

// Immutable bytes that retries, hedges and caches share without copying.
using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes ShareBytes(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

// Fills a prefix of the buffer and returns its length. 0 means end of input.
using ByteSource = std::function<Result<size_t>(std::span<char> buffer)>;

// Consumes all the bytes, suspending the caller for backpressure.
using ByteSink = std::function<Status(std::string_view bytes)>;

}  // namespace wakedb
