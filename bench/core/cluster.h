#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/core/endpoint.h"
#include "bench/core/measurements.h"
#include "bench/core/node_process.h"
#include "bench/dataset/operation.h"

namespace wakedb::bench {

struct ClusterOptions {
  // The cluster.json of `wakedb dev`. Databases are created in its first region.
  std::string cluster_file;
  // Instead of `cluster_file`. Databases are created in the first node's region.
  std::vector<std::string> node_urls;
  std::vector<std::string> store_urls;
  std::string bearer_token;
};

struct StoreCounters {
  double get_count = 0;
  // Includes COPY, which has the same price.
  double put_count = 0;
  double list_count = 0;
  double get_bytes = 0;
  double put_bytes = 0;
  double handshake_count = 0;
  double cpu_seconds = 0;

  double ComputeDollars() const { return ((put_count + list_count) * 5 + get_count * 0.4) / 1e6; }
};

// Of the nodes' disk caches.
struct DiskCounters {
  double hit_count = 0;
  double miss_count = 0;
  double read_bytes = 0;
  double written_bytes = 0;
  double eviction_count = 0;
  double error_count = 0;
};

// The system under test, reached through its public API. Callable from any worker.
class Cluster {
 public:
  static Result<std::unique_ptr<Cluster>> ConnectToNodes(ClusterOptions options);

  // A `node_index` is taken modulo the node count, so a random number selects a random node.
  size_t GetNodeCount() const { return nodes_.size(); }
  const Endpoint& GetNode(size_t node_index) const { return nodes_[node_index % nodes_.size()]; }
  std::span<const Endpoint> GetStores() const { return stores_; }
  // The nodes of all regions, starting with those of GetNodeCount(). Empty without a cluster file.
  std::span<NodeProcess> GetProcesses() { return processes_; }

  // Sends the operation and checks its answers. It does not send the read-back query.
  Outcome ExecuteOperation(size_t node_index, std::string_view database, const Operation& operation,
                           TimePoint scheduled_time);
  Outcome ExecuteOperation(const Endpoint& node, std::string_view database,
                           const Operation& operation, TimePoint scheduled_time,
                           const Freshness& freshness = {});
  // Executes the write `operation` in one request, and commits it in a second one.
  Outcome ExecuteInteractiveTransaction(const Endpoint& node, std::string_view database,
                                        const Operation& operation, TimePoint scheduled_time);
  // Sends one untimed query and checks its answer.
  Status CheckQuery(size_t node_index, std::string_view database, const Query& query);
  Result<std::vector<Row>> FetchRows(std::string_view database, const std::string& sql);
  // Returns the index of the node that answers the database's linearizable reads.
  Result<size_t> FindServingNode(std::string_view database);

  Status ImportDatabase(std::string_view database, const std::string& path);
  Status ForkDatabase(std::string_view database, std::string_view source);
  // Also drops the database's cached data on all nodes.
  Status SleepDatabase(std::string_view database);
  // Leaves the database asleep, with all its layers on its node's disk and nothing in memory. A
  // fork shares the copy of a source that was cached first.
  Status CacheDatabase(std::string_view database);
  Status DeleteDatabase(std::string_view database);
  // Changes the primary region, and waits until the data has followed.
  Status MoveDatabase(std::string_view database, const std::string& region, TimePoint deadline);
  // Returns a numeric field of the database's status, without waking it.
  Result<double> FetchStatusField(std::string_view database, const char* field);

  Status SetStoreProfile(std::string_view profile);
  // Returns the sum over all stores, less `start`.
  Result<StoreCounters> FetchStoreCounters(const StoreCounters& start = {});
  // Returns the sum over the nodes whose processes are known, less `start`.
  DiskCounters ReadDiskCounters(const DiskCounters& start = {}) const;
  // Returns the CPU time of all nodes, or NaN if their processes are not known.
  double ReadNodeCpuSeconds() const;
  // A node that lacks the metric, or whose process is not known, counts as 0.
  double SumNodeMetric(std::string_view name) const;

 private:
  void FinishOutcome(Outcome& outcome, TimePoint scheduled_time);
  Status ReadClusterFile(ClusterOptions& options);
  Status FetchNodeIds();
  Result<HttpResponse> SendPipeline(const Endpoint& node, std::string_view database,
                                    std::span<const Query> queries, Outcome& outcome,
                                    const Freshness& freshness = {});
  Status CheckPipeline(const Endpoint& node, std::string_view database,
                       std::span<const Query> queries, Outcome& outcome,
                       const Freshness& freshness = {});
  Result<Json> CallAdmin(std::string_view method, std::string_view path,
                         std::string_view body = "");

  std::vector<Endpoint> nodes_;
  std::atomic<size_t> import_count_ = 0;
  // Empty for a node whose URL is not the one that it advertises.
  std::vector<std::string> node_ids_;
  std::vector<NodeProcess> processes_;
  std::vector<Endpoint> stores_;
  std::atomic<uint64_t> error_count_ = 0;
};

}  // namespace wakedb::bench
