#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "storage/snapshot.h"
#include "storage/stored_snapshot.h"
#include "storage/usage.h"

namespace wakedb {

// A kPageChanges record with the images that it produces, in payload order. The images are
// optional: they save the primary from applying its own deltas.
struct PageCommit {
  RecordRef record;
  std::vector<PageRef> images;
  // A hint: the commits from this LSN on will be published together with this one, so the images
  // that it replaces in them need not be kept.
  Lsn batch_start_lsn = std::numeric_limits<Lsn>::max();
  // What the record adds to TailSize::image_bytes.
  size_t image_bytes = 0;
  // Set by EncodeCommit(). It points into `record`, which gets its final time when it is appended.
  WallTime* commit_time = nullptr;
  // Likewise, for AppendRequestKey().
  std::string* payload = nullptr;
};

// Of the records after the base.
struct TailSize {
  uint64_t total_bytes = 0;
  // The part that is whole pages of large commits. A recovery reads no layer for those.
  uint64_t image_bytes = 0;
};

// Whose records a log tail reserves memory for.
enum class TailAdmission : uint8_t {
  kReplica,
  // An empty tail needs no memory below a threshold.
  kCommit,
  kTakeover,
  // A takeover that could not flush. Only the sum of the node's reservations limits it.
  kRequired,
};

// Replaces `inputs` by `outputs` without changing any page. Either list may be empty.
struct Compaction {
  std::vector<LayerId> inputs;
  std::vector<LayerInfo> outputs;
};

// The pages of one open database, on a primary or a replica: a stored snapshot (the base) and the
// log tail after it. It reads and writes layers, but never the manifest or the log.
// Thread-safe. Only the functions that take a ReadContext suspend.
//
//   base LSN <= visible LSN <= head LSN
class PageStore {
 public:
  virtual ~PageStore() = default;

  virtual std::shared_ptr<const StoredSnapshot> GetBase() = 0;
  // The newest confirmed state.
  virtual SnapshotRef GetVisibleSnapshot() = 0;
  // Starts loading the memory that this call reads into the CPU's caches.
  virtual void PrefetchVisibleSnapshot() {}
  // The newest state, unconfirmed commits included (A4).
  virtual SnapshotRef GetHeadSnapshot() = 0;

  virtual TailSize GetTailSize() = 0;
  uint64_t GetTailBytes() { return GetTailSize().total_bytes; }
  // Reserves memory for records of `added_bytes` that the caller appends next. A new base releases
  // that of the records which it covers.
  virtual bool TryReserveTail(size_t added_bytes, TailAdmission admission) = 0;
  // Whether the node is short of memory, and a flush would free at least half of what it uploads.
  virtual bool ShouldFlushForMemory() = 0;
  // Whether the last UploadTail() has failed.
  virtual bool HasFailedFlush() const = 0;
  // The GETs of layers so far.
  virtual Usage GetStoreUsage() const = 0;
  // Returns the visible records after `lsn`, stopping once they exceed `max_bytes`, or nothing if
  // `lsn` is before the base.
  virtual std::optional<std::vector<RecordRef>> GetRecordsAfter(Lsn lsn, size_t max_bytes) = 0;

  // Returns the cached pages that queries read or wrote through this page store, in ascending
  // order. Pages that only prefetches, FindCachedPage(), flushes or compactions read are not
  // included.
  virtual std::vector<PageNumber> ListWorkingSet() = 0;

  // Starts a transaction on the head snapshot. The caller allows one at a time.
  virtual std::unique_ptr<WriteSet> CreateWriteSet() = 0;
  // For changes that are never committed. `base` is a snapshot of this page store.
  virtual std::unique_ptr<WriteSet> CreatePrivateWriteSet(SnapshotRef base) = 0;
  // Encodes a write set that is not bulk as the record after its base. Changes no state.
  virtual Result<PageCommit> EncodeCommit(WriteSet& write_set, Epoch epoch,
                                          ReadContext& context) = 0;
  // Uploads a bulk write set and returns the database after its commit. The tail must be empty.
  // Changes no state.
  virtual Result<StoredSnapshot> UploadBulkCommit(WriteSet& write_set, Epoch epoch,
                                                  ReadContext& context) = 0;
  // After InstallBase() of that commit and before the next one: caches the pages that the write set
  // has in memory, and those that were cached before. It yields.
  virtual void CacheBulkCommit(WriteSet& write_set) = 0;

  // Advances the head by one record, without needing the pages that its deltas apply to.
  // Fails with kCorrupt if the record is malformed or does not follow the head.
  virtual Status AppendCommit(PageCommit commit) = 0;
  // Raises the visible LSN to `lsn`, which is at most the head LSN.
  virtual void PublishCommits(Lsn lsn) = 0;

  // Uploads the pages changed between the base and the visible LSN (C2), and returns the base
  // extended by them. Changes no state.
  virtual Result<StoredSnapshot> UploadTail(Epoch epoch, ReadContext& context) = 0;

  // Adopts a committed snapshot of this database as the base, and drops the tail records that it
  // covers. Raises the visible and head LSNs to its LSN if they are lower. Cached pages that did
  // not change stay cached. Ignores a snapshot older than the base.
  virtual void InstallBase(StoredSnapshot base) = 0;

  // Whether the base has enough layers or superseded pages for a compaction to pay.
  virtual bool NeedsCompaction() = 0;
  // Merges some layers of the base into new ones. Changes no state, and may run beside flushes.
  virtual Result<Compaction> UploadCompaction(Epoch epoch, ReadContext& context) = 0;
  // The same for some of the layers that a fork has inherited, whether or not that pays.
  virtual Result<Compaction> UploadInheritedPages(Epoch epoch, ReadContext& context) = 0;

  // Rewrites each wake pack from the base, if enough of it would change.
  virtual Status UpdateWakePacks(ReadContext& context) = 0;
};

// Applies `compaction` to `snapshot`, which may have gained layers since the compaction started.
// Returns false, changing nothing, if an input is no longer listed.
bool ApplyCompaction(const Compaction& compaction, StoredSnapshot& snapshot);

}  // namespace wakedb
