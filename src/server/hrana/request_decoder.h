#pragma once

// Decoders of Hrana's JSON encoding. kJsonPadding readable bytes must follow `json`. As the
// specification requires, unknown fields are ignored. No function suspends.

#include "server/hrana/request.h"

namespace wakedb {

inline constexpr size_t kJsonPadding = 64;
inline constexpr size_t kMaxConditionDepth = 64;
// Limit on the requests, and on the statements, of one pipeline.
inline constexpr size_t kMaxPipelineLength = 100000;

Result<Pipeline> DecodePipelineBody(std::string_view json);

// The result has one request, of type kBatch.
Result<Pipeline> DecodeCursorBody(std::string_view json);

// The bodies of Hrana 1 over HTTP. The result has that request, and a close request.
Result<Pipeline> DecodeVersion1Execute(std::string_view json);
Result<Pipeline> DecodeVersion1Batch(std::string_view json);

Result<ClientMessage> DecodeClientMessage(std::string_view json);

}  // namespace wakedb
