#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/stored_snapshot.h"

namespace wakedb {

// Returns "layers/<database id>/<epoch>-<LSN>-<nonce>".
std::string MakeLayerPath(const LayerId& id);

// Returns the path with its partition prefix.
std::string MakeLayerKey(const LayerId& id);

// Accepts exactly the output of MakeLayerPath(), which is what ListPartitionedPaths() returns.
std::optional<LayerId> ParseLayerPath(std::string_view path);

}  // namespace wakedb
