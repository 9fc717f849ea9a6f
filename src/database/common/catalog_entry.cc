#include "database/common/catalog_entry.h"

#include "base/envelope.h"
#include "base/identifiers.h"
#include "runtime/runtime.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

struct StoredEntry {
  static constexpr ObjectFormat kFormat = {"WKCT", 1};

  std::string home_region;
  UniqueId nonce;

  WAKEDB_FIELDS(home_region, nonce)
};

std::string MakeCatalogKey(std::string_view name) {
  return MakePartitionedKey(MakeCatalogPath(name));
}

}  // namespace

std::string MakeCatalogPath(std::string_view name) {
  return fmt::format("{}{}", kCatalogPrefix, name);
}

std::unexpected<Error> MakeMissingEntryError(std::string_view name) {
  return MakeError(ErrorCode::kCorrupt, "catalog entry {} is missing", MakeCatalogKey(name));
}

Result<std::optional<std::string>> ReadCatalogRegion(const RegionalStores& stores,
                                                     const std::string& name,
                                                     const StoreContext& context) {
  RETURN_IF_ERROR(stores.VerifyDefaultStore(context));
  const std::string key = MakeCatalogKey(name);
  const auto object = stores.default_store->GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return std::nullopt;
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(StoredEntry entry, DecodeObject<StoredEntry>(object->bytes, key));
  return std::move(entry.home_region);
}

Result<CatalogEntry> ReadCatalogEntry(const RegionalStores& stores, const std::string& name,
                                      const StoreContext& context) {
  RETURN_IF_ERROR(stores.VerifyDefaultStore(context));
  const std::string key = MakeCatalogKey(name);
  const auto object = stores.default_store->GetObject(key, std::nullopt, context);
  if (object.HasError(ErrorCode::kNotFound)) return CatalogEntry();
  RETURN_IF_ERROR(object);
  ASSIGN_OR_RETURN(const auto entry, DecodeObject<StoredEntry>(object->bytes, key));
  RETURN_IF_ERROR(stores.VerifyRegion(entry.home_region, context));
  return CatalogEntry{&stores.GetStore(entry.home_region), object->etag};
}

Status CheckHomeManifest(const RegionalStores& stores, const std::string& name,
                         const CatalogEntry& entry, const VersionedManifest& stored,
                         const StoreContext& context) {
  // A tombstone is stored before the entry, and no manifest is ever deleted (G3).
  if (stored.etag.empty()) return MakeMissingManifestError(name);
  if (!stored.manifest.IsPlaceholder())
    return CheckCreationIsUnfinished(*entry.home, name, stored, context);
  ASSIGN_OR_RETURN(const CatalogEntry later_entry, ReadCatalogEntry(stores, name, context));
  if (later_entry.etag == entry.etag) return MakeMissingManifestError(name);
  return MakeError(ErrorCode::kPreconditionFailed, "database {} has changed its bucket", name);
}

Result<bool> IsHomeManifest(const RegionalStores& stores, ObjectStore& store,
                            const std::string& name, const VersionedManifest& stored,
                            const StoreContext& context) {
  ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  if (entry.home != &store) return false;
  ASSIGN_OR_RETURN(const VersionedManifest current, ReadManifestOrTombstone(store, name, context));
  if (current.etag == stored.etag) return true;
  return MakeError(ErrorCode::kPreconditionFailed, "manifest {} has changed",
                   MakeManifestKey(name));
}

Result<std::optional<Manifest>> FindTombstone(const RegionalStores& stores, const std::string& name,
                                              const StoreContext& context) {
  ASSIGN_OR_RETURN(CatalogEntry entry, ReadCatalogEntry(stores, name, context));
  while (entry.home != nullptr) {
    ASSIGN_OR_RETURN(VersionedManifest stored, ReadManifestOrTombstone(*entry.home, name, context));
    if (!stored.manifest.is_tombstone || stored.manifest.database_id == DatabaseId()) break;
    // N5: a relocation leaves a tombstone too, after it has changed the entry.
    const std::string etag = entry.etag;
    ASSIGN_OR_RETURN(entry, ReadCatalogEntry(stores, name, context));
    if (entry.etag == etag) return std::move(stored.manifest);
  }
  return std::nullopt;
}

Status SwapCatalogEntry(const RegionalStores& stores, const std::string& name,
                        const CatalogEntry& previous, const std::string& home_region,
                        const StoreContext& context) {
  RETURN_IF_ERROR(stores.default_store->PutObject(
      MakeCatalogKey(name), ShareBytes(EncodeObject(StoredEntry{home_region, GenerateUniqueId()})),
      previous.home != nullptr ? PutCondition::RequireEtag(previous.etag)
                               : PutCondition::RequireAbsent(),
      context));
  return {};
}

}  // namespace wakedb
