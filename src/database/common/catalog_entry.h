#pragma once

#include <string>

#include "storage/manifest.h"
#include "store/regional_stores.h"

namespace wakedb {

inline constexpr std::string_view kCatalogPrefix = "catalog/";

struct CatalogEntry {
  // Null if the name has no entry.
  ObjectStore* home = nullptr;
  std::string etag;
};

std::string MakeCatalogPath(std::string_view name);
std::unexpected<Error> MakeMissingEntryError(std::string_view name);

// Returns the region in the name's entry, if it has one. It needs only the default bucket.
Result<std::optional<std::string>> ReadCatalogRegion(const RegionalStores& stores,
                                                     const std::string& name,
                                                     const StoreContext& context);

Result<CatalogEntry> ReadCatalogEntry(const RegionalStores& stores, const std::string& name,
                                      const StoreContext& context);

// N6 and N7, for a manifest that was read from `entry.home` after `entry`. Fails with kCorrupt if
// it is missing or a tombstone in place of a lost one, or with kPreconditionFailed if the entry
// must be read again.
Status CheckHomeManifest(const RegionalStores& stores, const std::string& name,
                         const CatalogEntry& entry, const VersionedManifest& stored,
                         const StoreContext& context);

// Whether the entry points to `store`, from which `stored` was read earlier. If so, fails with
// kPreconditionFailed unless `stored` is still current.
Result<bool> IsHomeManifest(const RegionalStores& stores, ObjectStore& store,
                            const std::string& name, const VersionedManifest& stored,
                            const StoreContext& context);

// Returns the tombstone of the name's last database, unless the name has a live one or had none.
Result<std::optional<Manifest>> FindTombstone(const RegionalStores& stores, const std::string& name,
                                              const StoreContext& context);

// N3: replaces `previous`. Has the outcomes of ObjectStore::PutObject().
Status SwapCatalogEntry(const RegionalStores& stores, const std::string& name,
                        const CatalogEntry& previous, const std::string& home_region,
                        const StoreContext& context);

}  // namespace wakedb
