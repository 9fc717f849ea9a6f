#pragma once

// Any node that reads a frozen manifest finishes its relocation, so a crash of the node that froze
// it delays nothing. Both functions are idempotent and may pause anywhere. After
// kPreconditionFailed or kOutcomeUnknown, the caller reads the source's manifest again.

#include "storage/manifest.h"
#include "store/regional_stores.h"

namespace wakedb {

// M3: makes the database live in the target bucket, unless the relocation was cancelled. Returns
// whether the manifest there has the relocation's storage id.
Result<bool> CommitRelocation(const RegionalStores& stores, const std::string& name,
                              const Manifest& frozen, const StoreContext& context);

// M3 and M4: afterwards the source has a tombstone, or is live again.
Status FinishRelocation(const RegionalStores& stores, const std::string& name,
                        VersionedManifest frozen, const StoreContext& context);

// Whether the database is outside the bucket of its primary region.
inline bool NeedsRelocation(const RegionalStores& stores, const Manifest& manifest) {
  return &stores.GetStore(manifest.home_region) != &stores.GetStore(manifest.primary_region);
}

}  // namespace wakedb
