#pragma once

#include <cstdint>

namespace wakedb {

// A database's `cache_policy`: whether nodes' disks and `cache_store` hold its layers. It does not
// affect the memory cache. The values are stored.
enum class DatabaseCachePolicy : uint8_t { kAuto, kAlways, kNever, kMaxValue = kNever };

}  // namespace wakedb
