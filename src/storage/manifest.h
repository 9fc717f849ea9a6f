#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/envelope.h"
#include "runtime/runtime.h"
#include "storage/database_cache_policy.h"
#include "storage/database_policy.h"
#include "storage/stored_snapshot.h"
#include "storage/transaction_mode.h"
#include "storage/usage.h"
#include "store/object_store.h"

namespace wakedb {

struct Owner {
  std::string node_id;
  // The owner's region, whose bucket holds the stream.
  std::string region;
  StreamId stream_id;
  SlotNumber start_slot = 0;
  // The primary region at the claim, if that was not `region`. The owner then releases the
  // database by itself once that region has a node.
  std::string substituted_region;

  bool operator==(const Owner&) const = default;
  WAKEDB_FIELDS(node_id, region, stream_id, start_slot)
  WAKEDB_FIELDS_V5(substituted_region)
};

// The destination of a frozen manifest (M2).
struct Relocation {
  std::string target_region;
  StorageId storage_id;
  // The manifest may replace only this revision in the bucket of `target_region` (G5).
  uint64_t tombstone_revision = 0;

  bool operator==(const Relocation&) const = default;
  WAKEDB_FIELDS(target_region, storage_id, tombstone_revision)
};

// Where a name's database was last seen. It may be stale (N4).
struct LocationHint {
  std::string primary_region;
  std::string home_region;

  bool operator==(const LocationHint&) const = default;
  WAKEDB_FIELDS(primary_region, home_region)
};

// The database from which another was forked. Its `allowed_regions` bound those of the fork.
struct ForkOrigin {
  std::string name;
  DatabaseId database_id;

  bool operator==(const ForkOrigin&) const = default;
  WAKEDB_FIELDS(name, database_id)
};

// The authority on one database's ownership and snapshot. It is written only by compare-and-swap
// and never deleted (G3). While it has an owner, other nodes may change only the settings and
// `min_retained_version`.
struct Manifest {
  static constexpr ObjectFormat kFormat = {"WKMF", 1};

  DatabaseId database_id;
  uint64_t revision = 0;
  // Identifies the compare-and-swap that wrote this revision (C4).
  UniqueId nonce;
  bool is_tombstone = false;
  Epoch epoch = 0;
  std::optional<Owner> owner;
  StoredSnapshot snapshot;
  // The region whose bucket holds this manifest and the layers.
  std::string home_region;
  // In a tombstone that names no database, the time from which its revisions count.
  WallTime creation_time;
  // Snapshots of a lower version can no longer be pinned (G4). It only rises.
  uint64_t min_retained_version = 0;

  // Settings.
  std::string primary_region;
  uint64_t max_size_bytes = 64 * kGiB;
  // Authentication tokens for this name that were issued before it are refused. It only rises, also
  // from one database of the name to the next (R1). Zero if none was revoked.
  WallTime revocation_time;

  // A tombstone that still has the database's last snapshot (D1).
  bool is_restorable = false;
  // Since the creation. Only the owner changes it, or any node while there is none.
  Usage usage;
  // If set, the manifest is frozen: the database may already be live in the target bucket.
  std::optional<Relocation> relocation;
  // Only in a tombstone.
  std::optional<LocationHint> location_hint;
  // The object with the commits from the snapshot to the start of the owner's epoch (T5).
  std::optional<LayerId> inherited_tail;
  // In a tombstone, whether `revocation_time` was zero until this deletion. The name has then had
  // no earlier database (P3).
  bool is_first_deletion = false;
  // The first commits of the owner's epoch, which its claim has stored (C8). They follow the
  // snapshot, so a manifest never has both kinds of tail.
  std::vector<LogRecord> inline_tail;
  // Settings.
  DatabaseCachePolicy cache_policy = DatabaseCachePolicy::kAuto;
  TransactionMode transaction_mode = TransactionMode::kLocking;
  DatabasePolicy policy;
  std::optional<ForkOrigin> origin;
  // The latest months in which `usage` has changed, ascending.
  std::vector<UsageMonth> usage_months;

  // Whether this manifest is the authority on its name.
  bool IsLive() const { return !is_tombstone && !relocation; }
  // The last commit that is stored outside the owner's stream.
  Lsn GetLastLsn() const {
    if (!inline_tail.empty()) return inline_tail.back().commit.lsn;
    return inherited_tail ? inherited_tail->lsn : snapshot.commit.lsn;
  }
  StorageId GetStorageId() const { return snapshot.GetStorageId(database_id); }
  LocationHint GetLocation() const { return {primary_region, home_region}; }
  // For a tombstone. Zero if the name has had no database in this bucket.
  WallTime GetDeletionTime() const { return snapshot.lineage.drop_time; }
  // A deletion revokes tokens too.
  WallTime GetRevocationTime() const {
    return is_tombstone ? std::max(revocation_time, GetDeletionTime()) : revocation_time;
  }
  // Whether this tombstone is a hint or the key's first object, and shows no deletion. No creator
  // points the catalog entry to such a tombstone (R1), so there it replaces a lost manifest (N6).
  bool IsPlaceholder() const {
    return database_id == DatabaseId() && GetRevocationTime() == WallTime() &&
           (location_hint || !primary_region.empty());
  }
  // Whether this tombstone names no database, and does not descend from the key's
  // `earlier_revision`. It then does not show whether a database has replaced that revision (G5).
  bool ReplacesLostRevision(uint64_t earlier_revision) const {
    return database_id == DatabaseId() &&
           (earlier_revision > revision ||
            std::cmp_less_equal(earlier_revision, creation_time.time_since_epoch().count()));
  }

  WAKEDB_FIELDS(database_id, revision, nonce, is_tombstone, epoch, owner, snapshot, home_region,
                creation_time, min_retained_version, primary_region, max_size_bytes)
  WAKEDB_FIELDS_V2(revocation_time, is_restorable, usage, relocation, location_hint, inherited_tail)
  WAKEDB_FIELDS_V4(is_first_deletion, cache_policy, inline_tail, transaction_mode, policy, origin,
                   usage_months)
};

struct VersionedManifest {
  Manifest manifest;
  // Empty for a manifest that does not exist yet.
  std::string etag;
};

enum class DeletionMode : uint8_t { kRestorable, kPermanent };

// Marks the database as deleted. The epoch stays, so a later database of that name continues it.
void ConvertToTombstone(Manifest& manifest, DeletionMode mode,
                        WallTime deletion_time = GetWallTime());

// For a key whose manifest is missing or damaged. Its revision is the wall time, because a lost
// manifest's revisions must not be reused (G5), and absence does not show that there was none.
Manifest MakeInitialTombstone();

std::string MakeManifestKey(std::string_view database_name);

inline std::unexpected<Error> MakeMissingManifestError(std::string_view database_name) {
  return MakeError(ErrorCode::kCorrupt, "manifest {} is missing", MakeManifestKey(database_name));
}

// Returns tombstones too. Fails with kNotFound if the bucket never held the name.
Result<VersionedManifest> ReadManifest(ObjectStore& store, std::string_view database_name,
                                       const StoreContext& context);

// Represents a manifest that does not exist as an initial tombstone without an ETag.
Result<VersionedManifest> ReadManifestOrTombstone(ObjectStore& store,
                                                  std::string_view database_name,
                                                  const StoreContext& context);

// Writes `update.manifest` with the next revision and `nonce` if the stored ETag is still
// `update.etag`. Only a repetition may reuse a nonce. Has the three outcomes of
// ObjectStore::PutObject().
Result<VersionedManifest> SwapManifest(ObjectStore& store, std::string_view database_name,
                                       VersionedManifest update, const StoreContext& context,
                                       UniqueId nonce = GenerateUniqueId());

}  // namespace wakedb
