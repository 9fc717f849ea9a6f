#include "database/common/monthly_usage.h"

#include "base/decimal.h"
#include "database/common/catalog_entry.h"
#include "database/common/name_paths.h"
#include "runtime/sync.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

// The suffix of a path is "<last month>.<database id>". AddFinalUsage() appends ".<unique id>".
constexpr std::string_view kFinalUsageRoot = "final-usage/";
constexpr size_t kListPageSize = 1000;
constexpr size_t kReadConcurrency = 128;

struct FinalUsage {
  static constexpr ObjectFormat kFormat = {"WKFU", 1};

  DatabaseId database_id;
  std::string primary_region;
  Labels labels;
  WallTime deletion_time;
  Usage usage;
  std::vector<UsageMonth> usage_months;

  WAKEDB_FIELDS(database_id, primary_region, labels, deletion_time, usage, usage_months)
};

Result<DatabaseStatus> ReadFinalUsage(ObjectStore& store, const std::string& path,
                                      const StoreContext& context) {
  const std::string key = MakePartitionedKey(path);
  ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, std::nullopt, context));
  DatabaseStatus status{.name = std::string(SplitNamePath(kFinalUsageRoot, path).name)};
  Result<FinalUsage> stored = DecodeObject<FinalUsage>(object.bytes, key);
  if (!stored) return status;
  status.token.database_id = stored->database_id;
  status.primary_region = std::move(stored->primary_region);
  status.policy.labels = std::move(stored->labels);
  status.deletion_time = stored->deletion_time;
  status.usage = stored->usage;
  status.usage_months = std::move(stored->usage_months);
  return status;
}

}  // namespace

uint32_t GetMonthIndex(WallTime time) {
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  const auto month_count = date.year() / date.month() - std::chrono::year(1970) / 1;
  return static_cast<uint32_t>(std::max<int64_t>(month_count.count(), 0));
}

bool SetTotalUsage(const NodeContext& node, const Usage& total, Manifest& manifest) {
  if (total == manifest.usage) return false;
  std::vector<UsageMonth>& months = manifest.usage_months;
  const uint32_t month_index = GetMonthIndex(node.clock.GetCurrentTime());
  if (node.GetFormatLevel() >= FormatLevel::kV4 &&
      (months.empty() || months.back().month_index < month_index)) {
    if (months.size() >= kUsageMonthCount) months.erase(months.begin());
    months.push_back({month_index, manifest.usage});
  }
  manifest.usage = total;
  return true;
}

Usage ComputeMonthlyUsage(const DatabaseStatus& status, uint32_t month_index) {
  const std::vector<UsageMonth>& months = status.usage_months;
  const auto month = std::ranges::find(months, month_index, &UsageMonth::month_index);
  if (month == months.end()) return {};
  const auto next_month = std::next(month);
  return (next_month == months.end() ? status.usage : next_month->initial_usage) -
         month->initial_usage;
}

Status ArchiveFinalUsage(const RegionalStores& stores, const std::string& name,
                         const StoreContext& context) {
  ASSIGN_OR_RETURN(const std::optional<Manifest> tombstone, FindTombstone(stores, name, context));
  if (!tombstone || tombstone->usage_months.empty()) return {};
  const std::string suffix = fmt::format("{}.{}", tombstone->usage_months.back().month_index,
                                         tombstone->database_id.ToString());
  return PutImmutableObject(
      *stores.default_store, MakeNamePath(kFinalUsageRoot, name, suffix),
      EncodeObject(FinalUsage{tombstone->database_id, tombstone->primary_region,
                              tombstone->policy.labels, tombstone->GetDeletionTime(),
                              tombstone->usage, tombstone->usage_months}),
      context);
}

Status AddFinalUsage(const NodeContext& node, const std::string& name,
                     const Manifest& last_manifest, const UsageAddition& addition,
                     const StoreContext& context) {
  RETURN_IF_ERROR(node.RequireUpgradedCluster("usage after a deletion", FormatLevel::kV5));
  ASSIGN_OR_RETURN(std::optional<Manifest> tombstone, FindTombstone(node.stores, name, context));
  if (tombstone && tombstone->database_id != last_manifest.database_id) tombstone.reset();
  const Manifest& manifest = tombstone ? *tombstone : last_manifest;
  const uint32_t month_index = GetMonthIndex(addition.time);
  const std::string suffix =
      fmt::format("{}.{}.{}", month_index, manifest.database_id.ToString(), addition.id.ToString());
  const FinalUsage stored{
      manifest.database_id,   manifest.primary_region,
      manifest.policy.labels, tombstone ? tombstone->GetDeletionTime() : addition.time,
      addition.usage,         {{month_index, {}}}};
  return PutImmutableObject(*node.stores.default_store, MakeNamePath(kFinalUsageRoot, name, suffix),
                            EncodeObject(stored), context);
}

Result<FinalUsageListing> ListFinalUsage(const RegionalStores& stores, uint32_t month_index,
                                         const std::string& prefix, const std::string& start_after,
                                         const std::optional<std::string>& last_name,
                                         const StoreContext& context) {
  ObjectStore& store = *stores.default_store;
  std::vector<std::string> paths;
  const auto list_partition = [&](size_t index) -> Status {
    const std::string root = AddPartitionPrefix(index, kFinalUsageRoot);
    for (std::string cursor = MakeNameCursor(root, start_after);;) {
      ASSIGN_OR_RETURN(const ObjectListing listing,
                       store.ListObjects(root + prefix, cursor, kListPageSize, context));
      for (const ObjectInfo& object : listing.objects) {
        const auto [name, suffix] = SplitNamePath(root, object.key);
        if (last_name && name > *last_name) return {};
        if (ParseDecimal<uint32_t>(suffix.substr(0, suffix.find('.'))) >= month_index)
          paths.push_back(MakeNamePath(kFinalUsageRoot, name, suffix));
      }
      if (!listing.is_truncated) return {};
      cursor = listing.objects.back().key;
    }
  };
  RETURN_IF_ERROR(RunConcurrently(kPartitionCount, kPartitionCount, list_partition));
  std::vector<DatabaseStatus> databases(paths.size());
  RETURN_IF_ERROR(RunConcurrently(paths.size(), kReadConcurrency, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(databases[index], ReadFinalUsage(store, paths[index], context));
    return {};
  }));
  FinalUsageListing result;
  for (size_t index = 0; index < paths.size(); ++index) {
    const bool is_addition =
        std::ranges::count(SplitNamePath(kFinalUsageRoot, paths[index]).suffix, '.') > 1;
    (is_addition ? result.additions : result.databases).push_back(std::move(databases[index]));
  }
  return result;
}

}  // namespace wakedb
