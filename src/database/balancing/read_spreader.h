#pragma once

#include <map>
#include <vector>

#include "database/replication/replica_manager.h"

namespace wakedb {

// Spreads the reads of hot databases (journal/skew.md). An overloaded node marks its answers to
// forwarded reads. A node that gets such an answer serves the database's reads, linearizable ones
// included, from a replica until its own read rate falls. Thread-safe; never suspends.
class ReadSpreader {
 public:
  ReadSpreader(const NodeContext& node, ReplicaManager& replicas)
      : node_(node), replicas_(replicas) {}

  // On the overloaded node, once per balancing interval. A candidate is hot if its forwarded reads
  // took at least `min_execution_time` since the previous call.
  void SetCandidates(const std::vector<std::string>& names, Duration min_execution_time);
  // Returns whether the database is hot.
  bool RecordForwardedRead(const std::string& name, Duration execution_time);

  // On a node that receives the database's reads from clients.
  void StartServing(const std::string& name);
  // Returns whether this node serves the database's reads, and if so counts one.
  bool AdmitRead(const std::string& name, TimePoint arrival_time);
  // Called by one fiber, once per balancing interval.
  void StopServingColdDatabases();

 private:
  struct Candidate {
    bool is_hot = false;
    std::atomic<Duration::rep> execution_ticks = 0;
  };

  struct ServedDatabase {
    std::string name;
    // The replica existed before, so it outlasts this entry.
    bool keeps_replica = false;
    RequestCounter requests;
    uint32_t peak_read_count = 0;
    int cold_interval_count = 0;
  };

  const NodeContext& node_;
  ReplicaManager& replicas_;
  NameTable<ServedDatabase> served_;
  ReadMostlyMutex candidates_mutex_;
  std::map<std::string, Candidate> candidates_;
};

}  // namespace wakedb
