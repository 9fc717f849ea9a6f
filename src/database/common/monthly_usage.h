#pragma once

// Usage by calendar month (UTC). A manifest has the totals at the start of its latest months, and
// so has its tombstone. Before a tombstone is replaced, they are copied to a permanent object.

#include "database/api/administration.h"
#include "database/common/node_context.h"
#include "storage/manifest.h"

namespace wakedb {

// The current month and those of the previous year.
inline constexpr uint32_t kUsageMonthCount = 13;

uint32_t GetMonthIndex(WallTime time);

// Attributes the increase to the current month. Returns whether `manifest` changed.
bool SetTotalUsage(const NodeContext& node, const Usage& total, Manifest& manifest);

Usage ComputeMonthlyUsage(const DatabaseStatus& status, uint32_t month_index);

// Stores the usage of the name's last database, if that is deleted. Idempotent.
Status ArchiveFinalUsage(const RegionalStores& stores, const std::string& name,
                         const StoreContext& context);

struct UsageAddition {
  Usage usage;
  // It selects the month.
  WallTime time;
  UniqueId id;
};

// Stores `addition` in an object of its own, because the final usage of the deleted database of
// `last_manifest` is immutable. It needs format level 5. Idempotent.
Status AddFinalUsage(const NodeContext& node, const std::string& name,
                     const Manifest& last_manifest, const UsageAddition& addition,
                     const StoreContext& context);

struct FinalUsageListing {
  // From ArchiveFinalUsage().
  std::vector<DatabaseStatus> databases;
  // From AddFinalUsage(). Several can have one id, which `databases` need not have.
  std::vector<DatabaseStatus> additions;
};

// Returns the archived databases that were used in or after `month_index`, and whose names have
// `prefix` and are after `start_after` and not after `last_name`. A damaged object gives a status
// that has only a name.
Result<FinalUsageListing> ListFinalUsage(const RegionalStores& stores, uint32_t month_index,
                                         const std::string& prefix, const std::string& start_after,
                                         const std::optional<std::string>& last_name,
                                         const StoreContext& context);

}  // namespace wakedb
