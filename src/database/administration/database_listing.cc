#include "database/administration/database_listing.h"

#include <set>

#include "database/common/catalog_entry.h"
#include "store/store_monitor.h"

namespace wakedb {
namespace {

constexpr size_t kListConcurrency = 128;

// Returns a status without a name if the listing should omit `name`.
Result<DatabaseStatus> DescribeName(const AdministrationContext& context, const std::string& region,
                                    const std::string& name) {
  const auto stored = context.FindManifest(name);
  if (stored.HasError(ErrorCode::kNotFound)) {
    // A restorable database that this listing omits must be in that of the deleted ones.
    RETURN_IF_ERROR(context.catalog.FinishPendingChange(name, MakeStepContext()));
    return DatabaseStatus();
  }
  // One damaged manifest must not hide the other databases. Inspecting it names the damage.
  if (stored.HasError(ErrorCode::kCorrupt)) return DatabaseStatus{.name = name};
  RETURN_IF_ERROR(stored);
  if (!region.empty() && stored->manifest.primary_region != region) return DatabaseStatus();
  return context.DescribeManifest(name, stored->manifest);
}

}  // namespace

Result<DatabaseListing> ListDatabases(const AdministrationContext& context,
                                      const std::string& region, const std::string& start_after,
                                      size_t max_count) {
  if (!region.empty()) RETURN_IF_ERROR(ValidateName("region", region));
  if (!start_after.empty()) RETURN_IF_ERROR(ValidateName("cursor", start_after));
  const RegionalStores& stores = context.node.stores;
  ASSIGN_OR_RETURN(const auto page,
                   context.catalog.ListNames(start_after, max_count, MakeStepContext()));
  DatabaseListing listing{std::vector<DatabaseStatus>(page.names.size())};
  std::set<std::string> unreachable_regions;
  const auto describe_name = [&](size_t index) -> Status {
    const std::string& name = page.names[index];
    Result<DatabaseStatus> status = DescribeName(context, region, name);
    if (!status && !region.empty() && IsBucketUnreachable(status.error())) {
      ASSIGN_OR_RETURN(const CatalogEntry entry, ReadCatalogEntry(stores, name, MakeStepContext()));
      if (entry.home != nullptr && entry.home != &stores.GetStore(region) &&
          IsUnreachable(*entry.home)) {
        unreachable_regions.insert(stores.FindRegion(*entry.home));
        return {};
      }
    }
    ASSIGN_OR_RETURN(listing.databases[index], std::move(status));
    return {};
  };
  RETURN_IF_ERROR(RunConcurrently(page.names.size(), kListConcurrency, describe_name));
  std::erase_if(listing.databases,
                [](const DatabaseStatus& status) { return status.name.empty(); });
  if (page.is_truncated && !page.names.empty()) listing.next_cursor = page.names.back();
  listing.unreachable_regions.assign(unreachable_regions.begin(), unreachable_regions.end());
  return listing;
}

}  // namespace wakedb
