#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "base/time.h"

namespace wakedb {

// Keys with their values, ascending by key. No key is repeated.
using Labels = std::vector<std::pair<std::string, std::string>>;

// What an operator has decided for one database. Every value but the default needs format level 4.
struct DatabasePolicy {
  // Ascending. Empty allows every region.
  std::vector<std::string> allowed_regions;
  // These two override the node's settings.
  std::optional<Duration> idle_timeout;
  std::optional<Duration> retention_period;
  bool has_delete_protection = false;
  // When it is deleted restorably.
  std::optional<WallTime> expiry_time;
  bool is_read_only = false;
  // Of its primary, and of each replica.
  std::optional<uint64_t> max_requests_per_second;
  Labels labels;
  // Whether a node with a `backup_store` backs it up.
  bool allows_backup = true;

  // Whether `region` may own, replicate, cache or store the database.
  bool AllowsRegion(std::string_view region) const {
    return allowed_regions.empty() || std::ranges::count(allowed_regions, region) > 0;
  }

  bool operator==(const DatabasePolicy&) const = default;
  WAKEDB_FIELDS(allowed_regions, idle_timeout, retention_period, has_delete_protection, expiry_time,
                is_read_only, max_requests_per_second, labels, allows_backup)
};

}  // namespace wakedb
