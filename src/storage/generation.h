#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <span>
#include <vector>

#include "storage/layer/layer_set.h"
#include "storage/page_delta.h"

namespace wakedb {

struct PageChange {
  Lsn lsn = 0;
  PageDelta delta;
  // The resulting page, which the primary keeps until the commit is published.
  PageRef image;
};

// A base and the records after it, indexed by page. Records are only added, so their deltas stay
// valid as long as this object. Its PageHistory guards everything except GetLayers(), the base and
// GetRetiredBytes().
class Generation {
 public:
  struct TailEntry {
    RecordRef record;
    std::vector<PageNumber> page_numbers;
    size_t image_bytes = 0;
  };

  explicit Generation(LayerSet layers) : layers_(std::move(layers)) {}
  // Continues `previous` from a base between its base and head.
  Generation(LayerSet layers, Generation& previous);

  const LayerSet& GetLayers() const { return layers_; }
  const StoredSnapshot& GetBase() const { return *layers_.GetSnapshot(); }
  Lsn GetBaseLsn() const { return GetBase().commit.lsn; }
  Lsn GetHeadLsn() const { return GetBaseLsn() + tail_.size(); }
  const TailSize& GetTailSize() const { return tail_size_; }
  // `lsn` is between the base and the head.
  const CommitInfo& GetCommit(Lsn lsn) const;

  // Both return what follows `after_lsn` up to and including `last_lsn`, oldest first.
  std::span<const TailEntry> GetEntries(Lsn after_lsn, Lsn last_lsn) const;
  std::span<PageChange> GetChanges(PageNumber page_number, Lsn after_lsn, Lsn last_lsn);

  Status AppendCommit(PageCommit commit);
  // Reports that a successor has replaced it.
  void MarkRetired() { retired_bytes_ = tail_size_.total_bytes; }
  // The size of its tail once it is retired, and 0 before.
  size_t GetRetiredBytes() const { return retired_bytes_; }

 private:
  void AppendEntry(TailEntry entry);

  const LayerSet layers_;
  std::vector<TailEntry> tail_;
  TailSize tail_size_;
  std::atomic<size_t> retired_bytes_ = 0;
  absl::flat_hash_map<PageNumber, std::vector<PageChange>> changes_;
};

// The size that a record counts for in a tail.
inline size_t GetRecordBytes(const LogRecord& record) {
  return sizeof(record) + record.payload.size();
}

}  // namespace wakedb
