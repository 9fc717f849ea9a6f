#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace wakedb {

struct LostBackups {
  // Entries of the listing, with distinct names.
  std::vector<nlohmann::ordered_json> backups;
  // What else the operator may have to restore.
  std::vector<std::string> notes;
  // The names that are omitted because several databases of that name seem lost.
  std::vector<std::string> ambiguous_names;
};

// Selects from the entries of GET /backups?probe=true those of the databases that were lost with
// the bucket of `region`, or with the default bucket of another cluster. Without `cluster_id`, it
// fails unless only one cluster can be meant.
Result<LostBackups> SelectLostBackups(const nlohmann::ordered_json& backups,
                                      const std::string& region,
                                      const std::optional<std::string>& cluster_id);

}  // namespace wakedb
