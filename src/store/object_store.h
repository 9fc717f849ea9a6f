#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "http/request_progress.h"
#include "store/store_timestamp.h"

namespace wakedb {

enum class StoreOperation : uint8_t { kGet, kPut, kCopy, kDelete, kList };
inline constexpr size_t kStoreOperationCount = 5;

constexpr bool IsWrite(StoreOperation operation) {
  return operation != StoreOperation::kGet && operation != StoreOperation::kList;
}

constexpr std::string_view GetOperationName(StoreOperation operation) {
  constexpr std::string_view kNames[] = {"GET", "PUT", "COPY", "DELETE", "LIST"};
  return kNames[std::to_underlying(operation)];
}

inline std::unexpected<Error> MakeStoreError(ErrorCode code, StoreOperation operation,
                                             std::string_view key, std::string_view cause) {
  return MakeError(code, "{} {}: {}", GetOperationName(operation), key, cause);
}

// Most urgent first.
enum class StorePriority : uint8_t {
  kCommit,      // Log slots, leases, heartbeats.
  kQuery,       // A client is waiting for it.
  kPrefetch,    // Speculation: refused with kOverloaded first under throttling.
  kLongQuery,   // The scheduled store gives it to parallel GETs of WorkClass::kBackground.
  kFlush,       // Has a guaranteed share, so that log tails stay bounded.
  kBackground,  // Compaction, garbage collection, import, export.
};
inline constexpr size_t kStorePriorityCount = 6;

struct StoreContext {
  // Covers queueing and all retries.
  TimePoint deadline;
  StorePriority priority = StorePriority::kQuery;
  // Requests of one priority are served fairly between tenants. With 0, each key is a tenant.
  uint64_t tenant = 0;
  // Least time before each hedge. In a burst that is limited by CPU, early hedges only add to it.
  Duration min_hedge_interval{};
  // For a caller that knows that its requests are slow. A timeout wastes what has been uploaded.
  Duration min_attempt_timeout{};
  // Its last hedge is tried again if the limits refuse it. That adds load to a congested link, so
  // it is for requests whose stall would delay many databases.
  bool retries_refused_hedge = false;
  // Whether the caller waits for many requests at once. Early hedges of them all shorten its wait
  // least per CPU time, so these and large ones stop while the workers are saturated.
  bool is_in_wide_round = false;
  // If the caller waits for a round of parallel requests: their number, and the length of the chain
  // of rounds before it. Both decide how often it is hedged.
  uint16_t round_request_count = 0;
  uint8_t previous_round_count = 0;
  // A read of a database that has been awake for a while. It is hedged later and less often.
  bool is_steady_state = false;
  // One of many requests that a timer or a suspicion starts. It waits behind others for a
  // connection, and few are opened for it. Priorities from kFlush down always behave so.
  bool is_bulk = false;
  // Another region's bucket can do without this GET while it is slow, as without a prefetch.
  bool is_optional = false;
  // If it is after `deadline`, an attempt that keeps sending or receiving its body may continue
  // until then.
  TimePoint upload_deadline = TimePoint::min();
  // If set, the backend reports the progress of the attempt here, and extends `deadline` by its
  // wait for a connection.
  RequestProgress* progress = nullptr;
  // With it, the scheduled store makes a request to its backend fail early, on the same worker.
  // The scheduled store itself obeys a caller's token only after an attempt has failed.
  std::stop_token stop_token;
  // The request fails before `deadline` if the bucket has answered nothing for a few seconds.
  // IsBucketUnreachable() recognizes that error.
  bool fails_if_unreachable = false;
  // A heartbeat or a lease probe. It does not wait for a connection behind log slots.
  bool proves_liveness = false;
  // If set, a hedge that is due is postponed until this returns true. It must not suspend.
  std::function<bool()> admit_hedge;
};

inline constexpr std::string_view kUnreachableBucketPrefix = "no response from bucket ";

// The mark is in the message, so that it survives changes of the code and calls between nodes.
inline bool IsBucketUnreachable(const Error& error) {
  return error.message.contains(kUnreachableBucketPrefix);
}

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Returns the part of `bytes` that lies within `range`.
inline std::string_view SliceBytes(std::string_view bytes, ByteRange range) {
  return range.offset < bytes.size() ? bytes.substr(range.offset, range.size) : std::string_view();
}

struct StoredObject {
  std::string bytes;
  // May be empty if the requested range starts at or past the end of the object.
  std::string etag;
};

struct PutCondition {
  enum class Kind : uint8_t { kNone, kAbsent, kEtagMatches };

  static PutCondition RequireAbsent() { return {Kind::kAbsent, {}}; }
  static PutCondition RequireEtag(std::string etag) {
    return {Kind::kEtagMatches, std::move(etag)};
  }

  Kind kind = Kind::kNone;
  std::string etag;
};

struct ObjectInfo {
  std::string key;
  uint64_t size = 0;
  std::string etag;
  StoreTimestamp modified_time;
};

struct ObjectListing {
  void TruncateObjects(size_t max_count) {
    if (objects.size() <= max_count) return;
    objects.resize(max_count);
    is_truncated = true;
  }

  std::vector<ObjectInfo> objects;
  // More keys follow. It is set only when `objects` has the requested `max_count` entries.
  bool is_truncated = false;
};

class StoreMonitor;

// One bucket, or a prefix of one, with read-after-write consistency. Calls suspend the fiber and
// may come from any worker. Error messages name the key.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // kNotFound means that the key did not exist at some instant during the call. A range that
  // extends past the end of the object returns the bytes that exist, possibly none.
  virtual Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                         const StoreContext& context) = 0;

  // There are three outcomes:
  //   done     returns the new ETag.
  //   refused  kPreconditionFailed: this call wrote nothing and never will.
  //   unknown  any other error: the write may have landed, or may land later.
  virtual Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                        const PutCondition& condition,
                                        const StoreContext& context) = 0;

  virtual Status CopyObject(const std::string& source_key, const std::string& destination_key,
                            const StoreContext& context) = 0;

  // Succeeds if the key does not exist.
  virtual Status DeleteObject(const std::string& key, const StoreContext& context) = 0;

  // Returns keys that start with `prefix` and sort after `start_after`, in bytewise order.
  virtual Result<ObjectListing> ListObjects(const std::string& prefix,
                                            const std::string& start_after, size_t max_count,
                                            const StoreContext& context) = 0;

  // Whether so many requests wait for the link or the bucket that no wake should start. Refusing a
  // wake before its first request wastes nothing. Never suspends.
  virtual bool IsOverloaded() { return false; }
  // Null unless it is a scheduled store.
  virtual StoreMonitor* GetMonitor() { return nullptr; }
  // Whether a request of the caller's worker would be sent at once. If not, the backend opens
  // another connection. Never suspends.
  virtual bool ProbeForIdleConnection(StorePriority /*priority*/) { return true; }
};

}  // namespace wakedb
