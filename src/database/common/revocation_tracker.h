#pragma once

#include <mutex>
#include <variant>

#include "database/api/freshness.h"
#include "database/common/hint_cache.h"

namespace wakedb {

class Catalog;
struct NodeContext;

// R5: how long a node that missed a revocation may start reads with a revoked token, and how long
// a running read may go on without a new check.
inline constexpr Duration kMaxRevocationDelay = 30s;

// R2. `issue_time` is QueryRequest::token_issue_time.
Status CheckTokenIssueTime(std::string_view database_name, std::optional<WallTime> issue_time,
                           WallTime revocation_time);

// What a revocation or deletion tells every node.
struct RevocationNotice {
  // At most the name's stored revocation time.
  WallTime revocation_time;
  std::optional<DatabaseId> deleted_database_id;

  WAKEDB_FIELDS(revocation_time, deleted_database_id)
};

// The nodes that did not confirm a notice.
struct MissedNotice {
  std::vector<std::string> node_ids;
  // By then R5 has ended the reads that they serve with a revoked token.
  WallTime effective_time;
};

// Lower bounds of revocation times, with which the node that holds a client's connection ends its
// access (R6). A name's time only rises (R1), so an entry never refuses a valid token. Thread-safe.
class RevocationTracker {
 public:
  RevocationTracker(const NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // The clock that dates this node's revocations.
  WallTime GetClockTime() const;

  void RecordNotice(const std::string& name, const RevocationNotice& notice);
  // Zero if none is known.
  WallTime GetRevocationTime(const std::string& name);

  // Call it after each broadcast of a notice, whose time was stored before `start_time`.
  void RecordBroadcast(const std::string& name, std::vector<std::string> missed_node_ids,
                       WallTime start_time);
  // Returns nothing if this node's last broadcast for `name` reached every node.
  std::optional<MissedNotice> FindMissedNotice(const std::string& name);

  // Reads the manifest in the background, at most once per name in kMaxRevocationDelay.
  void StartRefresh(const std::string& name);
  // Reads the manifest, and records the deletion of `database_id` if it no longer has the name.
  Status RefreshEntry(const std::string& name, std::optional<DatabaseId> database_id);

  // Fails if the token is known to be revoked, or `database_id` to be deleted. Never suspends.
  Status CheckAccess(const std::string& name, std::optional<WallTime> issue_time,
                     std::optional<DatabaseId> database_id = std::nullopt);

 private:
  const NodeContext& node_;
  Catalog& catalog_;
  // Serializes the updates of `revocation_times_`.
  std::mutex mutex_;
  HintCache<WallTime> revocation_times_;
  // By "<name>/<id>". Each of these names is in `revocation_times_` too.
  HintCache<std::monostate> deleted_databases_;
  HintCache<MissedNotice> missed_notices_;
  HintCache<TimePoint> next_refresh_times_;
};

}  // namespace wakedb
