#include "database/purge/import_markers.h"

#include "base/checksum.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kImportMarkerFormat = {"WKIM", 1};
constexpr size_t kListPageSize = 1000;

// The name alone selects the partition, so that one LIST finds its markers.
std::string MakeKeyPrefix(const std::string& name) {
  return AddPartitionPrefix(ComputeChecksum(name) % kPartitionCount,
                            fmt::format("imports/{}/", name));
}

std::string MakeMarkerKey(const std::string& name, const StorageLocation& location) {
  return fmt::format("{}{}/{}", MakeKeyPrefix(name), location.region,
                     location.storage_id.ToString());
}

}  // namespace

Status WriteImportMarker(const RegionalStores& stores, const std::string& name,
                         const StorageLocation& location, const StoreContext& context) {
  auto etag = stores.default_store->PutObject(MakeMarkerKey(name, location),
                                              ShareBytes(EncodeEnvelope(kImportMarkerFormat, "")),
                                              {}, context);
  // It is harmless if it lands late.
  if (etag.HasError(ErrorCode::kOutcomeUnknown)) etag.error().code = ErrorCode::kUnavailable;
  RETURN_IF_ERROR(etag);
  return {};
}

Status DeleteImportMarker(const RegionalStores& stores, const std::string& name,
                          const StorageLocation& location, const StoreContext& context) {
  return stores.default_store->DeleteObject(MakeMarkerKey(name, location), context);
}

Result<std::vector<StorageLocation>> ListImportMarkers(const RegionalStores& stores,
                                                       const std::string& name,
                                                       const StoreContext& context) {
  const std::string prefix = MakeKeyPrefix(name);
  std::vector<StorageLocation> locations;
  for (std::string cursor;;) {
    ASSIGN_OR_RETURN(const ObjectListing listing,
                     stores.default_store->ListObjects(prefix, cursor, kListPageSize, context));
    for (const ObjectInfo& object : listing.objects) {
      const std::string suffix = object.key.substr(prefix.size());
      const size_t separator_index = suffix.find('/');
      if (const auto storage_id = StorageId::ParseHex(suffix.substr(separator_index + 1)))
        locations.push_back({suffix.substr(0, separator_index), *storage_id});
    }
    if (!listing.is_truncated) return locations;
    cursor = listing.objects.back().key;
  }
}

}  // namespace wakedb
