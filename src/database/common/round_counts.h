#pragma once

#include "base/serialization.h"

namespace wakedb {

// The serial round trips of finding a database. One to another region's bucket counts in both.
struct RoundCounts {
  uint32_t store_count = 0;
  uint32_t cross_region_count = 0;

  void operator+=(const RoundCounts& other) {
    store_count += other.store_count;
    cross_region_count += other.cross_region_count;
  }

  WAKEDB_FIELDS(store_count, cross_region_count)
};

}  // namespace wakedb
