#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "database/api/session.h"
#include "runtime/sync.h"
#include "server/hrana/baton.h"
#include "server/hrana/libsql_transaction_limit.h"
#include "server/hrana/sql_store.h"
#include "server/options.h"

namespace wakedb {

// How long a request waits for the cursor before it, and how long that cursor's program may
// continue after its client has disconnected.
inline constexpr Duration kCursorWaitTimeout = 10s;

struct HttpStream {
  uint64_t stream_number = 0;
  // The value in the only baton that is valid.
  uint64_t sequence_number = 0;
  std::unique_ptr<Session> session;
  SqlStore sql_store;
  // The token and origin of its last program, which a pipeline without statements repeats.
  std::optional<QueryResponse> last_response;
  // Stopped by StreamTable::RollBackCursor().
  std::stop_token rollback_token;
  // Whether its open transaction, if it has one, may hold the write lock.
  bool may_have_written = false;
  // Its last statement may be a COMMIT that failed and ended the transaction, and no connection
  // knows that. A ROLLBACK directly after it succeeds.
  bool accepts_rollback = false;
  LibsqlTransactionLimit libsql_limit;
  // When StreamTable::KeepStreamAlive() last got the baton of its running cursor.
  std::atomic<TimePoint> cursor_progress_time = TimePoint::min();
};

// How long a node refuses a baton after its use.
inline Duration GetUsedBatonRetentionTime(const HranaOptions& options) {
  return std::max(options.stream_idle_timeout, RecentRequests::kRetentionTime);
}

// A node's HTTP streams that outlive a request. A stream is either idle or acquired by one request,
// which must pass it to ReleaseStream() or CloseStream(). Thread-safe.
class StreamTable {
 public:
  explicit StreamTable(const HranaOptions& options) : options_(options) {
    GetRuntime().GetLedger()->SetCapacity(Resource::kStreams, options.max_streams);
  }

  // Returns an acquired stream without a session, or kOverloaded.
  Result<HttpStream*> OpenStream(std::string_view database_name);

  // Fails with kStreamExpired if the stream is closed or the sequence number was used. A cursor
  // sends the next baton before it finishes, so the request with that baton waits for it.
  // If the baton's state is movable, the stream is instead opened again, and the cursor ends on its
  // own. If it is resumable, an expired stream is opened again, without a session.
  Result<HttpStream*> AcquireStream(const Baton& baton, std::string_view database_name);

  // Returns a number that no stream has had. A resumable baton with it opens its stream.
  uint64_t ReserveStreamNumber();

  // Asks the running cursor that has sent `baton`, if any, to stop and roll back its transaction.
  void RollBackCursor(const Baton& baton);

  // Without `consumes_baton`, the same baton can be presented again.
  void ReleaseStream(const HttpStream& stream, bool consumes_baton);
  void CloseStream(const HttpStream& stream);
  // Expires the stream if `baton` was the last one used, so that its checkpoint opens the stream
  // again. Fails with kUnavailable while a request has the stream.
  Status ReinstateBaton(const Baton& baton);

  // Records the use of a baton that another process has issued. Fails with kStreamExpired if it is
  // recorded already.
  Status ClaimForeignBaton(std::string_view baton_text);
  void ReleaseForeignBaton(std::string_view baton_text);

  // Calls KeepTransactionAlive() if the stream of `baton` is idle. Its next request waits for that.
  void KeepStreamAlive(const Baton& baton);

  void CloseExpiredStreams();

 private:
  struct Entry {
    HttpStream stream;
    ResourceCharge charge{Resource::kStreams};
    bool is_acquired = true;
    // Acquired by KeepStreamAlive(), which uses no baton up.
    bool is_keeping_alive = false;
    // Another entry continues the stream, and this one has a number that no baton has.
    bool is_superseded = false;
    TimePoint expiry_time;
    std::stop_source rollback_source;
  };
  using EntryList = std::list<Entry>;
  // What remains of a closed or expired stream, whose used batons must not open it again.
  struct Tombstone {
    // Every lower one was used.
    uint64_t next_sequence_number = 0;
    TimePoint expiry_time;
  };

  Result<HttpStream*> AddEntry(uint64_t stream_number, std::string_view database_name);
  bool HasUsedBaton(uint64_t stream_number, uint64_t sequence_number) const;
  // Replaces any earlier tombstone of the stream.
  void AddTombstone(uint64_t stream_number, uint64_t next_sequence_number, TimePoint last_use_time);
  void RemoveOldestTombstone();
  // Moves the entry to `removed`, so that its session is destroyed outside the lock.
  void RemoveEntry(EntryList::iterator entry, EntryList& removed);

  const HranaOptions options_;
  std::mutex mutex_;
  ConditionVariable released_;
  EntryList acquired_entries_;
  // In order of expiry.
  EntryList idle_entries_;
  absl::flat_hash_map<uint64_t, EntryList::iterator> entries_by_number_;
  absl::flat_hash_map<uint64_t, Tombstone> tombstones_;
  // Their expiry times and stream numbers in order of addition, including replaced ones.
  std::deque<std::pair<TimePoint, uint64_t>> tombstone_queue_;
  uint64_t next_stream_number_ = 0;
};

}  // namespace wakedb
