#pragma once

#include <set>

#include "tests/database/test_cluster.h"

namespace wakedb {

// Creates databases in one region, and gives each a write and a read per second through a ready
// node, like a load balancer. Each read must include every write that was acknowledged before it.
class FleetLoad {
 public:
  FleetLoad(TestCluster& cluster, const std::string& region, size_t database_count);
  ~FleetLoad();

  // Only nodes whose id has this prefix get requests from now on.
  void SetEntryPrefix(std::string prefix) { entry_prefix_ = std::move(prefix); }
  // The next request of each database then wakes it on the node that placement selects.
  void SleepDatabases(const std::string& node_id);
  bool IsReady(const std::string& node_id);
  // When the last request ended that failed or took over `max_latency`, or the minimum.
  TimePoint GetLastDisruptionTime(Duration max_latency = 1s) const;
  size_t GetFailureCount() const;
  // Of the latest acknowledged write of each database.
  std::vector<std::string> ListOwnerIds() const;
  // Of all acknowledged writes.
  const std::set<std::string>& ListPastOwnerIds() const { return past_owner_ids_; }
  // How often a database's writes were acknowledged by another node than before.
  size_t GetOwnerChangeCount() const { return owner_change_count_; }

 private:
  struct Database {
    std::string name;
    int64_t acknowledged_count = 0;
    std::string owner_id;
  };
  struct Request {
    TimePoint end_time;
    Duration latency;
    bool has_failed = false;
  };

  void SendRequest(Database& database, bool is_write);

  TestCluster& cluster_;
  std::string entry_prefix_;
  std::vector<Database> databases_;
  std::vector<Request> requests_;
  std::set<std::string> past_owner_ids_;
  size_t owner_change_count_ = 0;
  bool is_stopped_ = false;
  TaskGroup tasks_;
};

}  // namespace wakedb
