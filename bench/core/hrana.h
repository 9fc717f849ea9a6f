#pragma once

// The client side of a Hrana 2 pipeline that opens a stream, executes and closes it, as
// @libsql/client does for each call.

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/core/measurements.h"
#include "bench/dataset/operation.h"
#include "http/client.h"

namespace wakedb::bench {

// Whether several queries become one write transaction, or one `execute` request each.
enum class QueryGrouping : uint8_t { kTransaction, kIndependent };

struct StreamControl {
  // Empty opens a new stream.
  std::string_view baton;
  bool closes_stream = true;
};

std::string EncodePipeline(std::span<const Query> queries,
                           QueryGrouping grouping = QueryGrouping::kTransaction,
                           const StreamControl& stream = {});

// Returns the fields of one WebSocket request: a read with `freshness` in a comment, or a
// transaction.
std::string EncodeRequestFields(std::span<const Query> queries, const Freshness& freshness);

// The request refers to `body`.
HttpRequest BuildPipelineRequest(std::string_view database, std::string_view body,
                                 const Freshness& freshness);

// Sets the token and role of `outcome`, and adds to its timing.
void ReadPipelineHeaders(const HttpHeaders& headers, Outcome& outcome);

// Returns each query's rows. A SQL error is kInternal and a malformed response is kCorrupt.
Result<std::vector<std::vector<Row>>> DecodePipelineResponse(
    const std::string& body, size_t query_count,
    QueryGrouping grouping = QueryGrouping::kTransaction);

// Also fails with kCorrupt unless every query returned exactly its expected rows.
Status CheckPipelineResponse(const std::string& body, std::span<const Query> queries,
                             QueryGrouping grouping = QueryGrouping::kTransaction);

}  // namespace wakedb::bench
