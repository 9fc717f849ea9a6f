#pragma once

#include "database/common/node_context.h"
#include "storage/manifest.h"

namespace wakedb {

// Returns `file` with kImportedRevision in its header, which CheckImportedSchema() then justifies.
// An export with kUnknownRevision keeps that, so its indexes are rebuilt instead of checked.
// Reading the header sets `is_export` if PrepareExportSink() has marked the file.
ByteSource PrepareImportSource(const ByteSource& file, bool& is_export);

// Checks the schema and the computed indexes of an uploaded file that is not registered yet. One
// that this node cannot use is kInvalidArgument. With `is_export`, SQLite must only be able to
// load it. After any failure, the layers of `manifest` are deleted.
Status CheckImportedSchema(const NodeContext& node, const Manifest& manifest, bool is_export);

// Returns a sink that passes the file of `manifest` to `sink` without kFunctionRevision. If an
// import could refuse its schema or its indexes, that byte marks the file instead, so that it can
// be restored.
Result<ByteSink> PrepareExportSink(const NodeContext& node, const Manifest& manifest,
                                   const ByteSink& sink);

// Fails with kCorrupt if this node cannot read a table or an index of the stored snapshot, or
// computes other entries for an index.
Status VerifyStoredSchema(const NodeContext& node, const Manifest& manifest);

}  // namespace wakedb
