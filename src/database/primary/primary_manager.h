#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "database/common/name_table.h"
#include "database/primary/primary.h"
#include "database/primary/stream_manager.h"

namespace wakedb {

// Holds the primaries of this node from their wake to their release. Thread-safe.
class PrimaryManager {
 public:
  PrimaryManager(const NodeContext& node, StreamManager& streams)
      : node_(node), streams_(streams) {}

  // Returns null unless this node has a primary that is not closed. Never suspends.
  std::shared_ptr<Primary> FindPrimary(const std::string& name);
  size_t GetPrimaryCount() const { return primaries_.GetSize(); }
  std::vector<std::shared_ptr<Primary>> ListPrimaries() { return primaries_.ListEntries(); }

  RetainedClaims& GetRetainedClaims() { return retained_claims_; }

  // Any earlier primary of that name must be closed.
  void AddPrimary(const std::shared_ptr<Primary>& primary);

  // G6: ends the writes of a deleted database's records to the live stream. Returns that stream's
  // id if its group never held such a record.
  Result<std::optional<StreamId>> PrepareLogErasure(DatabaseId database_id, TimePoint deadline);

  // Called periodically.
  void RunMaintenance(bool trims_memory);

  // From now on, wakes go to other nodes.
  void MarkDraining() { is_draining_ = true; }
  bool IsDraining() const { return is_draining_; }
  // Releases every primary and retained claim, and waits for the wake packs.
  void DrainPrimaries(TimePoint deadline);

 private:
  // Set if this process has owned the database, or another with the same hash.
  std::atomic<bool>& GetOwnershipFlag(DatabaseId database_id) {
    return ownership_flags_[database_id.low % ownership_flags_.size()];
  }
  // Moves the primaries to a new stream, except those that cannot be flushed.
  void RotateStream();

  const NodeContext& node_;
  StreamManager& streams_;
  NameTable<Primary> primaries_;
  RetainedClaims retained_claims_{node_, streams_};
  std::vector<std::atomic<bool>> ownership_flags_ = std::vector<std::atomic<bool>>(256 * kKiB);
  std::atomic<bool> is_draining_ = false;
  std::atomic<bool> is_rotating_ = false;
};

}  // namespace wakedb
