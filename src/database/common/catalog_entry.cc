#include "database/common/catalog_entry.h"

#include "base/envelope.h"
#include "base/identifiers.h"
#include "runtime/runtime.h"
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
