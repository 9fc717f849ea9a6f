#include "database/stored_schema.h"

#include "database/common/database_copy.h"
#include "sandbox/guest/abi.h"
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
  FormatLevel GetFormatLevel() const override { return format_level_; }

  void SetFormatLevel(FormatLevel level) { format_level_ = level; }
  void RestartTimeout() { start_time_ = GetTime(); }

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
  TimePoint start_time_ = GetTime();
  FormatLevel format_level_ = FormatLevel::kV2;
};

enum class IndexCheck : uint8_t { kNever, kUnlessStale, kAlways };

Status CheckSchema(const NodeContext& node, const Manifest& manifest, SchemaCheckScope scope,
                   IndexCheck index_check) {
  const std::shared_ptr<PageStore> pages = OpenManifestPages(node, manifest, nullptr);
  SnapshotHost host(pages->GetVisibleSnapshot(), node.options.sql.write_statement_timeout);
  SqlOptions options = node.options.sql;
  options.read_statement_timeout = options.write_statement_timeout;
  options.compares_indexes = true;
  ASSIGN_OR_RETURN(const auto connection,
                   OpenConnection(manifest.snapshot.page_size, manifest.max_size_bytes, options));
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
  host.SetFormatLevel(node.GetFormatLevel());
  Status status = CheckSchemaIsSupported(execute, scope);
  host.SetFormatLevel(FormatLevel::kV2);
  if (status && index_check == IndexCheck::kUnlessStale) {
    ReadContext context{GetTime() + options.write_statement_timeout};
    const Result<PageRef> first_page = pages->GetVisibleSnapshot()->ReadPage(1, context);
    if (!first_page) status = std::unexpected(first_page.error());
    if (first_page && first_page->get()[kFunctionRevisionOffset] == kUnknownRevision) return {};
  }
  if (status && index_check != IndexCheck::kNever) {
    // Each index has the time that its creation had.
    const auto execute_with_own_timeout = [&](const Program& program) {
      host.RestartTimeout();
      return execute(program);
    };
    status = CheckComputedIndexes(execute_with_own_timeout);
    // An index with LIKE is stale until it is rebuilt, so either behavior is valid. From level 4
    // on, so is one with a math function that another C library may have computed.
    if (status.HasError(ErrorCode::kInvalidArgument)) {
      host.SetFormatLevel(node.GetFormatLevel());
      status = CheckComputedIndexes(execute_with_own_timeout);
    }
  }
  if (status.HasError(ErrorCode::kTimeout)) status.error().code = ErrorCode::kUnavailable;
  return status;
}

// Returns the index of the function revision among `size` bytes at `offset` of a file.
std::optional<size_t> FindFunctionRevision(uint64_t offset, size_t size) {
  if (offset > kFunctionRevisionOffset || offset + size <= kFunctionRevisionOffset)
    return std::nullopt;
  return kFunctionRevisionOffset - offset;
}

}  // namespace

ByteSource PrepareImportSource(const ByteSource& file, bool& is_export) {
  return
      [&file, &is_export, offset = uint64_t{0}](std::span<char> buffer) mutable -> Result<size_t> {
        ASSIGN_OR_RETURN(const size_t size, file(buffer));
        if (const auto index = FindFunctionRevision(offset, size)) {
          is_export = buffer[*index] == kUnknownRevision;
          if (!is_export) buffer[*index] = kImportedRevision;
        }
        offset += size;
        return size;
      };
}

Result<ByteSink> PrepareExportSink(const NodeContext& node, const Manifest& manifest,
                                   const ByteSink& sink) {
  const Status status =
      CheckSchema(node, manifest, SchemaCheckScope::kAllObjects, IndexCheck::kNever);
  // The export itself reports damage, and must not depend on a schema that SQLite can load.
  if (!status && IsRetryable(status.error().code)) return std::unexpected(status.error());
  const char marker = status.HasError(ErrorCode::kInvalidArgument) ? char{kUnknownRevision} : '\0';
  return [&sink, marker, offset = uint64_t{0}](std::string_view bytes) mutable {
    const uint64_t start = std::exchange(offset, offset + bytes.size());
    if (start > kFunctionRevisionOffset) return sink(bytes);
    std::string copy(bytes);
    // SQLite's file format requires zeros there.
    for (uint64_t position = std::max<uint64_t>(start, kMathFingerprintOffset);
         position < std::min<uint64_t>(offset, kMathFingerprintOffset + sizeof(uint32_t));
         ++position)
      copy[position - start] = 0;
    const auto index = FindFunctionRevision(start, bytes.size());
    if (!index) return sink(copy);
    const bool has_valid_indexes = copy[*index] == kFunctionRevision ||
                                   copy[*index] == kTextLikeRevision ||
                                   copy[*index] == kImportedRevision;
    copy[*index] = has_valid_indexes ? marker : char{kUnknownRevision};
    return sink(copy);
  };
}

Status CheckImportedSchema(const NodeContext& node, const Manifest& manifest, bool is_export) {
  Status status = CheckSchema(node, manifest,
                              is_export ? SchemaCheckScope::kSyntax : SchemaCheckScope::kAllObjects,
                              IndexCheck::kUnlessStale);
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
  Status status = CheckSchema(node, manifest, SchemaCheckScope::kStoredData, IndexCheck::kAlways);
  if (status.HasError(ErrorCode::kInvalidArgument)) status.error().code = ErrorCode::kCorrupt;
  return status;
}

}  // namespace wakedb
