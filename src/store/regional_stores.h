#pragma once

#include <map>
#include <memory>
#include <string>

#include "store/object_store.h"

namespace wakedb {

// The buckets of a deployment, as seen from one node. Regions that share a bucket share the
// ObjectStore object. Immutable once the node has started.
struct RegionalStores {
  // Holds the catalog, and the objects of every region that has no bucket of its own.
  std::shared_ptr<ObjectStore> default_store;
  std::map<std::string, std::shared_ptr<ObjectStore>, std::less<>> stores_by_region;

  ObjectStore& GetStore(std::string_view region) const {
    const auto entry = stores_by_region.find(region);
    return entry == stores_by_region.end() ? *default_store : *entry->second;
  }
};

}  // namespace wakedb
