#include "database/primary/write_prefetch.h"

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr Duration kStatementTimeout = 2s;
constexpr int kMaxTimeSlices = 8;
constexpr size_t kMaxMemoryBytes = 16 * kMiB;

class PrefetchHost final : public TransactionHost {
 public:
  explicit PrefetchHost(PageStore& pages) : pages_(pages) {}

  SnapshotRef BeginRead(bool /*may_write*/) override { return pages_.GetHeadSnapshot(); }
  Result<std::shared_ptr<WriteSet>> BeginWrite() override { return pages_.CreateWriteSet(); }
  Status CommitWrite(WriteSet& /*write_set*/) override { return StopProgram(); }

  Status FinishTimeSlice(Duration /*virtual_cpu_time*/) override {
    return ++time_slice_count_ < kMaxTimeSlices ? Status() : StopProgram();
  }

 private:
  static Status StopProgram() {
    return MakeError(ErrorCode::kUnavailable, "the prefetch has ended");
  }

  PageStore& pages_;
  int time_slice_count_ = 0;
};

}  // namespace

bool PrefetchWritePages(DatabaseCopy& database, const Program& program, PortableState state,
                        SqlOptions options) {
  static auto& prefetch_count =
      RegisterCounter("wakedb_write_prefetches_total",
                      "Queued write transactions that ran once to fetch their pages.");
  if (database.GetIsolation().IsIsolated() ||
      GetRuntime().GetMemoryBudget().IsAbove(MemoryBudget::kWake)) {
    return false;
  }
  prefetch_count.Increment();
  options.runahead = false;  // The other prefetches already overlap its misses.
  options.read_statement_timeout = options.write_statement_timeout = kStatementTimeout;
  options.max_connection_memory_bytes = options.max_result_bytes = kMaxMemoryBytes;
  const SnapshotRef head = database.GetPages().GetHeadSnapshot();
  const uint64_t size_bytes = uint64_t{head->GetCommit().page_count} * head->GetPageSize();
  PrefetchHost host(database.GetPages());
  ReadContext read_context;
  std::string results;
  ExecutionContext context{host, read_context, state, results};
  std::ignore = database.GetIsolation().RunProgram(
      CpuIsolation::ProgramKind::kUnbound, context, {}, [&](ExecutionContext& metered) -> Status {
        ASSIGN_OR_RETURN(
            const auto connection,
            OpenConnection(head->GetPageSize(), size_bytes + kMaxMemoryBytes, options));
        return connection->ExecuteProgram(program, metered);
      });
  return read_context.round_count > 0;
}

}  // namespace wakedb
