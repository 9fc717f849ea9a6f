#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "store/object_store.h"

namespace wakedb {

class RegionRegistry;

// The buckets of a deployment, as seen from one node. Regions that share a bucket share the
// ObjectStore object. Immutable once the node has started.
struct RegionalStores {
  // Holds the catalog, and the objects of every region that has no bucket of its own.
  std::shared_ptr<ObjectStore> default_store;
  std::map<std::string, std::shared_ptr<ObjectStore>, std::less<>> stores_by_region;
  // Null if all nodes get their mapping from one source, as in a simulation.
  std::shared_ptr<RegionRegistry> registry;

  // Call it before concluding anything from what the bucket of `region` lacks. These three fail
  // with kUnavailable if this node's mapping contradicts the cluster's.
  Status VerifyRegion(std::string_view region, const StoreContext& context) const;
  // Call it before storing the name of `region`.
  Status RegisterRegion(std::string_view region, const StoreContext& context) const;
  // Makes a request only if the default bucket did not answer when the node started.
  Status VerifyDefaultStore(const StoreContext& context) const;

  ObjectStore& GetStore(std::string_view region) const {
    const auto entry = stores_by_region.find(region);
    return entry == stores_by_region.end() ? *default_store : *entry->second;
  }

  // Returns a region for which GetStore() returns `store`. It can be empty for the default bucket.
  std::string FindRegion(const ObjectStore& store) const {
    for (const auto& [region, region_store] : stores_by_region) {
      if (region_store.get() == &store) return region;
    }
    return {};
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
