#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "storage/stored_snapshot.h"

namespace wakedb {

// Returns "layers/<database id>/<epoch>-<LSN>-<nonce>".
std::string MakeLayerPath(const LayerId& id);

// Returns the path with its partition prefix.
std::string MakeLayerKey(const LayerId& id);

// Accepts exactly the output of MakeLayerPath(), which is what ListPartitionedPaths() returns.
std::optional<LayerId> ParseLayerPath(std::string_view path);

// A hash of the id. It binds blocks and indexes to their layer.
uint64_t ComputeLayerFingerprint(const LayerId& id);

// Returns kCorrupt with the layer's key, and counts it in the metrics.
std::unexpected<Error> MakeLayerError(const LayerId& id, std::string_view cause);

}  // namespace wakedb
