#pragma once

#include <cstdint>

namespace wakedb {

// A database's `transaction_mode`: whether a plain BEGIN is a BEGIN CONCURRENT. The values are
// stored.
enum class TransactionMode : uint8_t { kLocking, kConcurrent, kMaxValue = kConcurrent };

}  // namespace wakedb
