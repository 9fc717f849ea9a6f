#pragma once

#include <functional>
#include <map>

#include "database/primary/primary_manager.h"

namespace wakedb {

// Offers this node to the databases of dead regions, and releases them when their region has
// returned. SelectFailoverNode() chooses among the offers. It lives as long as the process.
// Thread-safe.
class RegionFailover {
 public:
  // Must not suspend.
  using RelocationHandler = std::function<void(const std::string& name, const Manifest&)>;

  // Calls `resume_relocation` when this node has released a database whose data has not reached its
  // primary region. Only a node of that region relocates, and no wake may follow there.
  RegionFailover(const NodeContext& node, PrimaryManager& primaries,
                 RelocationHandler resume_relocation)
      : node_(node), primaries_(primaries), resume_relocation_(std::move(resume_relocation)) {}

  void StartFibers();

  // A node without spare capacity withdraws its offers, but keeps the databases that it has.
  void SetSpareCapacity(bool has_spare_capacity) { has_spare_capacity_ = has_spare_capacity; }
  // For each wake on this node. Never suspends.
  void RecordWake(const std::string& name, const Manifest& manifest);

 private:
  struct Region {
    // Since when it has had a node that is not down and writes heartbeats.
    std::optional<TimePoint> live_time;
    bool is_observed = false;
    // Confirmed while it is dead.
    std::optional<FailoverOffer> offer;

    bool IsDead() const { return offer && offer->is_confirmed; }
  };
  struct ForeignDatabase {
    std::string primary_region;
    TimePoint next_attempt_time = TimePoint::min();
    // Without an owner. Null unless the database needs a relocation.
    std::unique_ptr<Manifest> unrelocated_manifest;
  };

  void RefreshRegions();
  // Returns once the region is dead or has a node again.
  void ObserveRegion(const std::string& name, Region& region);
  void RefreshOffers();
  void RemoveReleasedDatabases();
  void HandBackDatabases();

  const NodeContext& node_;
  PrimaryManager& primaries_;
  const RelocationHandler resume_relocation_;
  std::atomic<bool> has_spare_capacity_ = true;

  // Only fibers of the system worker use these. A region is never erased.
  std::map<std::string, Region> regions_;
  std::vector<FailoverOffer> offers_;

  std::mutex mutex_;
  // The primaries of this node that belong to another region, by name.
  std::map<std::string, ForeignDatabase> foreign_databases_;
};

}  // namespace wakedb
