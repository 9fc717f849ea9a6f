#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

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

  std::vector<ObjectStore*> GetDistinctStores() const {
    std::vector<ObjectStore*> stores = {default_store.get()};
    for (const auto& [region, store] : stores_by_region) {
      if (std::ranges::count(stores, store.get()) == 0) stores.push_back(store.get());
    }
    return stores;
  }
};

}  // namespace wakedb
