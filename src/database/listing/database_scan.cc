#include "database/listing/database_scan.h"

#include <map>
#include <set>

#include "database/collection/collection_context.h"
#include "database/common/catalog_entry.h"
#include "database/common/monthly_usage.h"
#include "database/common/name_paths.h"
#include "database/listing/database_index.h"
#include "database/listing/status_reader.h"
#include "runtime/time_slicer.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr Duration kStepTimeout = 30s;
constexpr Duration kRepairTimeout = 2min;
constexpr Duration kClockTimeout = 1s;
constexpr size_t kMaxListPageSize = 1000;
// Each costs a read across regions and a PUT, so more would delay the page by many seconds.
constexpr size_t kMaxUnindexedCount = 1024;
constexpr size_t kRepairConcurrency = 128;

StoreContext MakeStepContext() {
  return {.deadline = GetTime() + kStepTimeout, .fails_if_unreachable = true};
}

struct PathRange {
  // Sorted, and without partition prefixes.
  std::vector<ObjectInfo> objects;
  // If set, later paths may be missing.
  std::optional<std::string> last_path;
};

// Unlike ListPartitionedPaths(), it keeps all that one page of each partition shows.
Result<PathRange> ListPathRange(ObjectStore& store, const std::string& prefix,
                                const std::string& start_after, size_t page_size) {
  PathRange range;
  RETURN_IF_ERROR(RunConcurrently(kPartitionCount, kPartitionCount, [&](size_t index) -> Status {
    const std::string partition = AddPartitionPrefix(index, "");
    ASSIGN_OR_RETURN(
        ObjectListing listing,
        store.ListObjects(partition + prefix, start_after.empty() ? "" : partition + start_after,
                          page_size, MakeStepContext()));
    for (ObjectInfo& object : listing.objects) object.key.erase(0, partition.size());
    if (listing.is_truncated && (!range.last_path || listing.objects.back().key < *range.last_path))
      range.last_path = listing.objects.back().key;
    const auto middle =
        range.objects.insert(range.objects.end(), std::make_move_iterator(listing.objects.begin()),
                             std::make_move_iterator(listing.objects.end()));
    std::ranges::inplace_merge(range.objects, middle, {}, &ObjectInfo::key);
    return {};
  }));
  if (range.last_path)
    std::erase_if(range.objects, [&](const auto& object) { return object.key > *range.last_path; });
  return range;
}

class DatabaseScan {
 public:
  DatabaseScan(const NodeContext& node, Catalog& catalog, const ListingFilter& filter,
               const std::string& start_after, size_t max_count)
      : node_(node),
        catalog_(catalog),
        filter_(filter),
        start_after_(start_after),
        max_count_(max_count),
        request_{.listed_region = filter.selector.region} {}

  Result<DatabaseListing> RunScan() {
    RETURN_IF_ERROR(ListNamesAndMarkers());
    SelectCandidates();
    ASSIGN_OR_RETURN(std::vector<NameStatus> statuses,
                     ReadStatusesInRegions(node_, catalog_, request_, regions_));
    if (uses_index_) RepairIndex(statuses);
    std::set<std::string> unreachable_regions;
    for (NameStatus& status : statuses) {
      if (auto* const database = std::get_if<DatabaseStatus>(&status))
        listing_.databases.push_back(std::move(*database));
      if (const auto* const outage = std::get_if<UnreachableRegion>(&status))
        unreachable_regions.insert(outage->region);
    }
    listing_.unreachable_regions.assign(unreachable_regions.begin(), unreachable_regions.end());
    if (filter_.month_index) RETURN_IF_ERROR(ConvertToMonthlyUsage(*filter_.month_index));
    std::erase_if(listing_.databases, [&](const DatabaseStatus& status) {
      // A damaged one may match.
      if (status.token.database_id == DatabaseId()) return false;
      return (filter_.month_index && status.usage == Usage()) ||
             !filter_.selector.Matches(status.name, status.primary_region, status.policy.labels);
    });
    return std::move(listing_);
  }

 private:
  Status ListNamesAndMarkers() {
    const DatabaseSelector& selector = filter_.selector;
    // Twice a partition's share, and enough for a small page if all its names are in one.
    const size_t page_size =
        selector.region.empty() && selector.labels.empty()
            ? std::min(kMaxListPageSize, 2 * max_count_ / kPartitionCount + kPartitionCount)
            : kMaxListPageSize;
    ObjectStore& store = *node_.stores.default_store;
    Result<PathRange> index;
    TaskGroup requests;
    if (uses_index_) {
      requests.SpawnTask([&] {
        index = ListPathRange(store, std::string(kIndexRoot) + selector.prefix,
                              MakeNameCursor(kIndexRoot, start_after_), page_size);
      });
      // Without it, no marker counts as old.
      requests.SpawnTask([&] {
        listing_time_ = ReadRetentionClock(node_, {GetTime() + kClockTimeout}).value_or(WallTime());
      });
    }
    ASSIGN_OR_RETURN(
        entries_,
        ListPathRange(store, MakeCatalogPath(selector.prefix),
                      start_after_.empty() ? "" : MakeCatalogPath(start_after_), page_size));
    requests.JoinAll();
    RETURN_IF_ERROR(index);
    if (index->last_path) first_partial_name_ = SplitNamePath(kIndexRoot, *index->last_path).name;
    for (TimeSlicer slicer; const ObjectInfo& object : index->objects) {
      if (auto marker = ParseIndexMarker(object)) markers_.push_back(*std::move(marker));
      slicer.YieldIfDue();
    }
    return {};
  }

  std::span<const IndexMarker> FindMarkers(const std::string& name) const {
    return std::ranges::equal_range(markers_, name, {}, &IndexMarker::name);
  }

  // Also sets the cursor.
  void SelectCandidates() {
    const IndexSummary required =
        MakeIndexSummary(filter_.selector.region, filter_.selector.labels);
    size_t unindexed_count = 0;
    std::optional<std::string>& last_name = listing_.next_cursor;
    for (TimeSlicer slicer; const ObjectInfo& entry : entries_.objects) {
      slicer.YieldIfDue();
      const std::string name = entry.key.substr(kCatalogPrefix.size());
      const bool is_partial = first_partial_name_ && name >= *first_partial_name_;
      if (last_name && (is_partial || request_.names.size() >= max_count_ ||
                        unindexed_count >= kMaxUnindexedCount)) {
        return;
      }
      last_name = name;
      const std::span<const IndexMarker> markers = FindMarkers(name);
      const bool is_indexed =
          !is_partial && std::ranges::count(markers, MarkerKind::kBase, &IndexMarker::kind) > 0;
      const auto may_match = [&](const auto& marker) { return MayMatch(marker.summary, required); };
      if (is_indexed && std::ranges::none_of(markers, may_match)) continue;
      unindexed_count += is_indexed ? 0 : 1;
      const auto newest = std::ranges::max_element(
          markers, {}, [](const IndexMarker& marker) { return marker.write_time.GetLatestTime(); });
      request_.names.push_back(name);
      regions_.push_back(markers.empty() ? "" : newest->summary.primary_region);
    }
    if (!entries_.last_path) last_name.reset();
  }

  // After an error, a later listing continues it.
  void RepairIndex(const std::vector<NameStatus>& statuses) const {
    const StoreContext context{.deadline = repair_deadline_, .fails_if_unreachable = true};
    TimeSlicer slicer;
    std::ignore = RunConcurrently(statuses.size(), kRepairConcurrency, [&](size_t index) -> Status {
      slicer.YieldIfDue();
      if (std::holds_alternative<UnreachableRegion>(statuses[index])) return {};
      IndexSummary summary;
      if (const auto* const status = std::get_if<DatabaseStatus>(&statuses[index])) {
        if (status->token.database_id == DatabaseId()) return {};
        summary = MakeIndexSummary(status->primary_region, status->policy.labels);
      }
      const std::string& name = request_.names[index];
      return RepairIndexMarkers(node_, name, FindMarkers(name), listing_time_, summary, context);
    });
  }

  // Adds the deleted databases, and leaves each status with the usage of that month. After the
  // manifests, so that it finds each database that was deleted before its read.
  Status ConvertToMonthlyUsage(uint32_t month_index) {
    ASSIGN_OR_RETURN(FinalUsageListing archived,
                     ListFinalUsage(node_.stores, month_index, filter_.selector.prefix,
                                    start_after_, listing_.next_cursor, MakeStepContext()));
    std::vector<DatabaseStatus> databases;
    std::map<DatabaseId, size_t> indexes;
    const auto add_statuses = [&](std::vector<DatabaseStatus>& statuses, bool are_additions) {
      for (DatabaseStatus& status : statuses) {
        const DatabaseId id = status.token.database_id;
        if (id != DatabaseId()) status.usage = ComputeMonthlyUsage(status, month_index);
        const auto [entry, is_new] = indexes.emplace(id, databases.size());
        if (is_new || id == DatabaseId()) {
          databases.push_back(std::move(status));
        } else if (are_additions) {
          databases[entry->second].usage += status.usage;
        }
      }
    };
    add_statuses(archived.databases, /*are_additions=*/false);
    add_statuses(listing_.databases, /*are_additions=*/false);
    add_statuses(archived.additions, /*are_additions=*/true);
    std::ranges::sort(databases, {}, [](const DatabaseStatus& status) {
      const bool is_live = status.deletion_time == WallTime();
      return std::tuple(std::string_view(status.name), is_live, status.deletion_time);
    });
    listing_.databases = std::move(databases);
    return {};
  }

  const NodeContext& node_;
  Catalog& catalog_;
  const ListingFilter& filter_;
  const std::string& start_after_;
  const size_t max_count_;
  // An older node changes settings without a marker.
  const bool uses_index_ = node_.GetFormatLevel() >= FormatLevel::kV4;

  // I3: from the start, so that a scan which was paused changes no marker.
  const TimePoint repair_deadline_ = GetTime() + kRepairTimeout;

  PathRange entries_;
  std::vector<IndexMarker> markers_;
  // From this name on, `markers_` is incomplete.
  std::optional<std::string> first_partial_name_;
  WallTime listing_time_;
  StatusRequest request_;
  // Parallel to the names of `request_`.
  std::vector<std::string> regions_;
  DatabaseListing listing_;
};

}  // namespace

Result<DatabaseListing> ScanDatabases(const NodeContext& node, Catalog& catalog,
                                      const ListingFilter& filter, const std::string& start_after,
                                      size_t max_count) {
  return DatabaseScan(node, catalog, filter, start_after, max_count).RunScan();
}

}  // namespace wakedb
