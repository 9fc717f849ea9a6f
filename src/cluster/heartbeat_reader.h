#pragma once

#include <absl/base/thread_annotations.h>

#include <set>

#include "cluster/heartbeat.h"

namespace wakedb {

struct ListedHeartbeat {
  std::string region;
  std::string node_id;
  std::string etag;
  StoreTimestamp modified_time;
};

inline constexpr Duration kMaxStoredHeartbeatAge = 1h;

Result<Heartbeat> FetchHeartbeat(ObjectStore& store, const std::string& key, TimePoint deadline);

// Returns the heartbeats in `store` that are at most `max_age` older than its newest, and deletes a
// few that are past kMaxStoredHeartbeatAge. The newest heartbeat of each region is never deleted.
// It adds the regions of all heartbeats to `regions`, unless that is null.
Result<std::vector<ListedHeartbeat>> ListHeartbeats(ObjectStore& store, Duration max_age,
                                                    TimePoint deadline,
                                                    std::set<std::string>* regions = nullptr);

// Returns the ETags of the heartbeats of `region`. They change while any of its nodes runs.
Result<std::vector<std::string>> ListHeartbeatEtags(const RegionalStores& stores,
                                                    std::string_view region, TimePoint deadline);

// Whether a node of `region` has ever joined. Unlike a node's view, no outage changes the result.
Result<bool> HasRegionHeartbeat(const RegionalStores& stores, std::string_view region,
                                TimePoint deadline);

// Reads heartbeats, with one request for all concurrent callers. It lives as long as the process.
// Thread-safe.
class HeartbeatReader {
 public:
  // Receives each request's result before its callers continue.
  using ResultHandler =
      std::function<void(std::string_view node_id, const Result<Heartbeat>&, TimePoint start_time)>;

  HeartbeatReader(RegionalStores stores, Duration request_timeout, ResultHandler handle_result)
      : stores_(std::move(stores)),
        request_timeout_(request_timeout),
        handle_result_(std::move(handle_result)) {}

  // Makes its own request on the calling fiber.
  Status ReadHeartbeat(std::string_view region, std::string_view node_id);
  // Waits for a shared request that starts after this call did. With a `deadline` that has passed
  // it only schedules the request.
  Status ReadSharedHeartbeat(std::string_view region, std::string_view node_id, TimePoint deadline);

 private:
  using NodeKey = std::pair<std::string, std::string>;

  void RunQueuedReads(const NodeKey& key);

  const RegionalStores stores_;
  const Duration request_timeout_;
  const ResultHandler handle_result_;
  std::mutex mutex_;
  // A node has an entry while its reading fiber runs. The value is the next request, or null.
  std::map<NodeKey, std::shared_ptr<Future<Status>>> queued_reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
