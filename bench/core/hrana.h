#pragma once

// The client side of a Hrana 2 pipeline that opens a stream, executes and closes it, as
// @libsql/client does for each call.

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/dataset/operation.h"

namespace wakedb::bench {

// Several queries become one write transaction.
std::string EncodePipeline(std::span<const Query> queries);

// Returns each query's rows. A SQL error is kInternal and a malformed response is kCorrupt.
Result<std::vector<std::vector<Row>>> DecodePipelineResponse(const std::string& body,
                                                             size_t query_count);

// Also fails with kCorrupt unless every query returned exactly its expected rows.
Status CheckPipelineResponse(const std::string& body, std::span<const Query> queries);

}  // namespace wakedb::bench
