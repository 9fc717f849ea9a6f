#pragma once

// Each flush and bulk commit stores a history entry after the index of a layer that it writes
// anyway: the snapshot that it started from, and the log records since. See docs/retention.md.

#include <functional>
#include <span>

#include "storage/stored_snapshot.h"
#include "store/object_store.h"

namespace wakedb {

struct EncodedHistoryEntry {
  std::string bytes;
  // The caller sets `object_id` and `offset` once it has stored `bytes`.
  HistoryLink link;
};

EncodedHistoryEntry EncodeHistoryEntry(StoredSnapshot base, std::span<const RecordRef> records);

// Stores `records` outside their entry, with parallel PUTs of about `part_bytes` each, and names
// those objects in `link`. `id` must differ from the entry's object only in its nonce.
Status UploadHistoryParts(ObjectStore& store, LayerId id, std::span<const RecordRef> records,
                          size_t part_bytes, const StoreContext& context, HistoryLink& link);

// Advances the lineage of `snapshot`, which has the commit that the entry ends with.
void AppendHistoryLink(HistoryLink link, StoredSnapshot& snapshot);

// Whether a commit is later than the target of a search. Monotonic in commit order.
using IsAfterTarget = std::function<bool(Lsn lsn, WallTime commit_time)>;

struct HistoryCursor {
  StoredSnapshot snapshot;
  // The entry that starts from `snapshot`, or whose read failed. Absent at the newest snapshot.
  std::optional<HistoryLink> link;
};

// Moves `cursor` back to the newest snapshot that is not after the target, or else to the oldest
// one with at least `min_version`. Takes one GET per factor of 4 in the number of entries.
Status SeekHistory(ObjectStore& store, const IsAfterTarget& is_after_target, uint64_t min_version,
                   const StoreContext& context, HistoryCursor& cursor);

// For an unreadable entry: moves `snapshot` back to the end of `link`, and leaves only its links to
// earlier entries. Without such a link, it moves further back to the start of an entry in one of
// its layers. Returns the newest of those links, unless it is below `min_version`.
Result<std::optional<HistoryLink>> BypassHistoryEntry(ObjectStore& store, const HistoryLink& link,
                                                      uint64_t min_version,
                                                      const StoreContext& context,
                                                      StoredSnapshot& snapshot);

// The entry of a bulk commit has no record. The records end with the first part that passes
// `is_after_target`. Fails with kOverloaded if the node has no memory for another part. Each large
// GET has the whole timeout of `context`, and continues beyond it while its body arrives.
Result<std::vector<LogRecord>> ReadHistoryRecords(ObjectStore& store, const HistoryLink& link,
                                                  const StoreContext& context,
                                                  const IsAfterTarget& is_after_target = nullptr);

}  // namespace wakedb
