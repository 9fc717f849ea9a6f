#pragma once

#include "database/common/node_context.h"
#include "storage/manifest.h"

namespace wakedb {

// Checks the schema of an uploaded file that is not registered yet. One that this node cannot use
// is kInvalidArgument. After any failure, the layers of `manifest` are deleted.
Status CheckImportedSchema(const NodeContext& node, const Manifest& manifest);

// Fails with kCorrupt if this node cannot read a table or an index of the stored snapshot.
Status VerifyStoredSchema(const NodeContext& node, const Manifest& manifest);

}  // namespace wakedb
