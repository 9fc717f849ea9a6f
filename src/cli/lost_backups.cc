#include "cli/lost_backups.h"

#include <algorithm>
#include <map>
#include <set>

#include "cli/client/terminal_output.h"

namespace wakedb {
namespace {

using Json = nlohmann::ordered_json;
using Backups = std::vector<const Json*>;

std::string GetText(const Json& backup, const char* field) {
  return backup.at(field).get<std::string>();
}

bool IsInRegion(const Json& backup, const std::string& region) {
  const Json& unavailable_regions = backup.at("unavailable_regions");
  if (!unavailable_regions.empty())
    return std::ranges::count(unavailable_regions, Json(region)) > 0;
  return backup.at("primary_region") == region || backup.at("data_region") == region;
}

std::string FormatClusters(const std::map<std::string, Backups>& backups_by_cluster) {
  std::vector<TableRow> rows{{"CLUSTER", "STORE", "DATABASES", "FIRST_NAME"}};
  for (const auto& [cluster_id, backups] : backups_by_cluster) {
    rows.push_back({cluster_id, GetText(*backups.front(), "cluster_store"),
                    std::to_string(backups.size()), GetText(*backups.front(), "name")});
  }
  return FormatTable(std::move(rows));
}

LostBackups SelectRegion(const Backups& backups, const std::string& region) {
  std::map<std::string, size_t> counts_by_name;
  for (const Json* backup : backups) ++counts_by_name[GetText(*backup, "name")];
  LostBackups lost;
  std::set<std::string> ambiguous_names;
  std::map<std::string, size_t> counts_by_other_region;
  for (const Json* backup : backups) {
    const std::string name = GetText(*backup, "name");
    const Json& unavailable_regions = backup->at("unavailable_regions");
    if (!IsInRegion(*backup, region)) {
      ++counts_by_other_region[unavailable_regions.empty()
                                   ? GetText(*backup, "primary_region")
                                   : unavailable_regions.front().get<std::string>()];
    } else if (counts_by_name[name] > 1) {
      ambiguous_names.insert(name);
    } else {
      lost.backups.push_back(*backup);
    }
  }
  lost.ambiguous_names.assign(ambiguous_names.begin(), ambiguous_names.end());
  for (const auto& [other_region, count] : counts_by_other_region)
    lost.notes.push_back(
        fmt::format("{} other databases are unavailable in region {}", count, other_region));
  return lost;
}

}  // namespace

Result<LostBackups> SelectLostBackups(const Json& backups, const std::string& region,
                                      const std::optional<std::string>& cluster_id) {
  Backups unavailable;
  Backups damaged;
  std::map<std::string, Backups> backups_by_other_cluster;
  std::set<std::string> local_ids;
  for (const Json& backup : backups) {
    const bool is_unavailable = !backup.at("unavailable_regions").empty();
    if (is_unavailable || backup.at("local").get<bool>()) {
      local_ids.insert(GetText(backup, "cluster"));
      if (is_unavailable) unavailable.push_back(&backup);
    } else if (backup.at("state") == "unknown") {
      damaged.push_back(&backup);
    } else if (backup.at("deleted_at").is_null()) {
      backups_by_other_cluster[GetText(backup, "cluster")].push_back(&backup);
    }
  }

  auto other = backups_by_other_cluster.end();
  if (cluster_id) {
    other = backups_by_other_cluster.find(*cluster_id);
    if (other == backups_by_other_cluster.end() && !local_ids.contains(*cluster_id)) {
      return MakeError(ErrorCode::kNotFound,
                       "backup_store has no backup of cluster {}. It has:\n{}", *cluster_id,
                       FormatClusters(backups_by_other_cluster));
    }
  } else if (!backups_by_other_cluster.empty() &&
             std::ranges::none_of(
                 unavailable, [&](const Json* backup) { return IsInRegion(*backup, region); })) {
    // Only a cluster without a backup of its own is certainly a new one.
    if (backups_by_other_cluster.size() > 1 || !local_ids.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "this cluster has lost no database in region {}. If it replaces one of "
                       "these, give that id as --cluster:\n{}",
                       region, FormatClusters(backups_by_other_cluster));
    }
    other = backups_by_other_cluster.begin();
  }

  const bool is_local = other == backups_by_other_cluster.end();
  LostBackups lost = SelectRegion(is_local ? unavailable : other->second, region);
  if (!is_local) {
    lost.notes.push_back(fmt::format("selected cluster {}, with store {}", other->first,
                                     GetText(*other->second.front(), "cluster_store")));
    if (const auto unknown = backups_by_other_cluster.find("unknown");
        unknown != backups_by_other_cluster.end() && unknown != other) {
      lost.notes.push_back(fmt::format("{} backups name no cluster: --cluster unknown lists them",
                                       unknown->second.size()));
    }
  }
  for (const Json* backup : damaged) {
    lost.notes.push_back(fmt::format("the record of the backup of {} with id {} is damaged",
                                     GetText(*backup, "name"), GetText(*backup, "id")));
  }
  return lost;
}

}  // namespace wakedb
