#pragma once

#include <string>
#include <vector>

#include "database/common/hint_cache.h"
#include "database/common/location_publisher.h"
#include "database/common/missing_name_limiter.h"
#include "database/common/node_context.h"
#include "database/common/round_counts.h"
#include "storage/database_record.h"

namespace wakedb {

// Maps database names to buckets. At most one bucket holds a live manifest for a name, so a live
// manifest found without the catalog is authoritative. Thread-safe.
class Catalog {
 public:
  explicit Catalog(const NodeContext& node) : node_(node) {}

  // Returns the live manifest, or kNotFound. In the home region this is one local GET.
  // Adds to `rounds` if that is not null.
  Result<VersionedManifest> FindManifest(const std::string& name, const StoreContext& context,
                                         RoundCounts* rounds = nullptr);

  // The same, but returns nothing as soon as `accept_hint` accepts the local bucket's hint.
  Result<std::optional<VersionedManifest>> FindManifestOrHint(
      const std::string& name, const std::function<bool(const LocationHint&)>& accept_hint,
      const StoreContext& context, RoundCounts* rounds = nullptr);

  // Updates the hints in all buckets in the background. A deleted database has no `location`.
  LocationPublisher::Completion PublishLocation(const std::string& name,
                                                const std::optional<LocationHint>& location) {
    return publisher_.PublishLocation(name, location, node_.stores.GetDistinctStores());
  }
  // Corrects the local bucket's hint in the background.
  void RefreshLocationHint(const std::string& name);

  // Starts to fetch the wake packs from the local bucket. Those of another bucket must wait for the
  // manifest, which may not allow this region. So must those of a name that was just missing.
  std::shared_ptr<WakePacks> PrefetchWakePacks(const std::string& name);

  // Stores the record that must precede every other object of a new database.
  Result<DatabaseRecord> BeginCreation(const std::string& name, const Manifest& manifest,
                                       std::string pin_path, const StoreContext& context);

  // Creates the database in the bucket of `manifest.home_region`, or fails with kAlreadyExists.
  Result<VersionedManifest> RegisterDatabase(const DatabaseRecord& record, const Manifest& manifest,
                                             const StoreContext& context);

  // M1: stores the records that must precede the copies in the bucket of the primary region.
  // Concurrent and repeated calls return the same value until the relocation is cancelled.
  Result<Relocation> BeginRelocation(const std::string& name, const Manifest& manifest,
                                     const StoreContext& context);

  // Finishes the name's relocation (M4), and archives its tombstone if that is restorable (D1).
  Status FinishPendingChange(const std::string& name, const StoreContext& context);

  // For a live manifest, which does not show whether a crash has interrupted its relocation before
  // M4. Finishes that in the background, once for each relocation that this node sees.
  void FinishPastRelocation(const std::string& name, const Manifest& manifest);

  MissingNameLimiter& GetMissingNames() { return missing_names_; }

  void InvalidateLocation(const std::string& name) { remote_homes_.EraseHint(name); }

 private:
  Result<VersionedManifest> PrepareTombstone(const std::string& home_region,
                                             const std::string& name, const StoreContext& context);
  Result<VersionedManifest> ReserveName(const DatabaseRecord& record,
                                        const std::string& home_region,
                                        const StoreContext& context);

  const NodeContext& node_;
  HintCache<ObjectStore*> remote_homes_;
  HintCache<StorageId> finished_relocations_;
  MissingNameLimiter missing_names_;
  LocationPublisher publisher_{node_};
};

std::unexpected<Error> MakeNameInUseError(std::string_view name);

}  // namespace wakedb
