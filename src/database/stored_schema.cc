#include "database/stored_schema.h"

#include "database/common/database_copy.h"
#include "sql/schema_check.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kDeleteConcurrency = 16;

// Serves one snapshot, and limits the duration of all programs together.
class SnapshotHost final : public TransactionHost {
 public:
  SnapshotHost(SnapshotRef snapshot, Duration timeout)
      : snapshot_(std::move(snapshot)), timeout_(timeout) {}

  SnapshotRef BeginRead(bool /*may_write*/) override { return snapshot_; }
  Result<std::shared_ptr<WriteSet>> BeginWrite() override { return MakeWriteError(); }
  Status CommitWrite(WriteSet&) override { return MakeWriteError(); }
  Status FinishTimeSlice(Duration /*virtual_cpu_time*/) override { return CheckDeadline(); }

  Status CheckDeadline() const {
    if (GetTime() - start_time_ < timeout_) return {};
    return MakeError(ErrorCode::kTimeout, "checking the schema took more than {} s",
                     ToSeconds(timeout_));
  }

 private:
  static std::unexpected<Error> MakeWriteError() {
    return MakeError(ErrorCode::kInternal, "the schema check cannot write");
  }

  const SnapshotRef snapshot_;
  const Duration timeout_;
  const TimePoint start_time_ = GetTime();
};

Status CheckSchema(const NodeContext& node, const Manifest& manifest, SchemaCheckScope scope) {
  const std::shared_ptr<PageStore> pages = OpenManifestPages(node, manifest, nullptr);
  SnapshotHost host(pages->GetVisibleSnapshot(), node.options.sql.write_statement_timeout);
  ASSIGN_OR_RETURN(
      const auto connection,
      OpenConnection(manifest.snapshot.page_size, manifest.max_size_bytes, node.options.sql));
  PortableState state;
  const auto execute = [&](const Program& program) -> Result<std::string> {
    YieldFiber();
    RETURN_IF_ERROR(host.CheckDeadline());
    ReadContext read_context;
    std::string results;
    ExecutionContext context{host, read_context, state, results, nullptr, /*is_read_only=*/true};
    RETURN_IF_ERROR(connection->ExecuteProgram(program, context));
    return results;
  };
  Status status = CheckSchemaIsSupported(execute, scope);
  if (status.HasError(ErrorCode::kTimeout)) status.error().code = ErrorCode::kUnavailable;
  return status;
}

}  // namespace

Status CheckImportedSchema(const NodeContext& node, const Manifest& manifest) {
  Status status = CheckSchema(node, manifest, SchemaCheckScope::kAllObjects);
  if (status) return {};
  node.storage.DropCachedData(manifest.database_id);
  const std::vector<LayerInfo>& layers = manifest.snapshot.layers;
  const TimePoint deadline = GetTime() + node.options.request_timeout;
  // Garbage collection deletes the layers that this misses.
  std::ignore = RunConcurrently(layers.size(), kDeleteConcurrency, [&](size_t index) {
    return node.stores.GetStore(manifest.home_region)
        .DeleteObject(MakeLayerKey(layers[index].id), {deadline});
  });
  return status;
}

Status VerifyStoredSchema(const NodeContext& node, const Manifest& manifest) {
  Status status = CheckSchema(node, manifest, SchemaCheckScope::kStoredData);
  if (status.HasError(ErrorCode::kInvalidArgument)) status.error().code = ErrorCode::kCorrupt;
  return status;
}

}  // namespace wakedb
