#pragma once

#include <map>

#include "bench/core/hrana.h"
#include "bench/peak/node_router.h"
#include "bench/peak/websocket_session.h"

namespace wakedb::bench {

// One request with its expected answers.
struct EncodedPipeline {
  EncodedPipeline(std::vector<Query> pipeline_queries, QueryGrouping query_grouping)
      : queries(std::move(pipeline_queries)),
        grouping(query_grouping),
        body(EncodePipeline(queries, grouping)) {}

  std::vector<Query> queries;
  // Writes are kTransaction and reads are kIndependent.
  QueryGrouping grouping;
  std::string body;
};

// An application's driver for one database. The fibers of one worker share it.
class DatabaseClient {
 public:
  DatabaseClient(const NodeRouter& router, std::string database);

  // Later pipelines, which must be one read or one transaction, share a connection to each node.
  void SwitchToWebSocket() { uses_websocket_ = true; }

  // Checks the rows of the answer. Retries after a refusal, and a read after a timeout too. A write
  // that may have been executed fails with kOutcomeUnknown.
  void SendPipeline(size_t region_index, const EncodedPipeline& pipeline,
                    const Freshness& freshness, TimePoint deadline, Outcome& outcome);

 private:
  // Returns the body of the pipeline's response.
  Result<std::string> SendAttempt(const RoutedNode& node, const EncodedPipeline& pipeline,
                                  const Freshness& freshness, Duration timeout, Outcome& outcome);

  const NodeRouter& router_;
  std::string database_;
  // Empty selects the endpoint's token.
  std::string token_;
  bool uses_websocket_ = false;
  std::map<const RoutedNode*, std::shared_ptr<WebSocketSession>> sessions_;
};

}  // namespace wakedb::bench
