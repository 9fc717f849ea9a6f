#include "database/transaction/private_transaction.h"

namespace wakedb {

class PrivateTransaction::Host final : public TransactionHost {
 public:
  Host(PrivateTransaction& transaction, ProgressCheck check_progress)
      : transaction_(transaction), check_progress_(check_progress) {}

  SnapshotRef BeginRead(bool /*may_write*/) override { return transaction_.snapshot_; }
  Result<std::shared_ptr<WriteSet>> BeginWrite() override {
    return transaction_.copy_.GetPages().CreatePrivateWriteSet(transaction_.snapshot_);
  }
  Status CommitWrite(WriteSet& /*write_set*/) override { return RequireWriteLock(); }
  Status FinishTimeSlice(Duration /*virtual_cpu_time*/) override { return check_progress_(); }
  FormatLevel GetFormatLevel() const override { return transaction_.format_level_; }
  // Only a commit can rebuild the index.
  Status HandleStaleIndex(StaleIndexUse /*use*/) override { return RequireWriteLock(); }

 private:
  Status RequireWriteLock() {
    transaction_.needs_write_lock_ = true;
    return MakeError(ErrorCode::kUnavailable, "the statement needs the database's write lock");
  }

  PrivateTransaction& transaction_;
  const ProgressCheck check_progress_;
};

Status PrivateTransaction::RunOnConnection(const Call& call, const ByteSink* result_sink,
                                           CpuIsolation::ProgramFunction function) {
  if (!connection_) {
    ASSIGN_OR_RETURN(connection_, copy_.GetConnections().AcquireSpareConnection());
  }
  Host host(*this, call.check_progress);
  ExecutionContext context{host, call.read_context, call.state, call.results, result_sink};
  Status status = copy_.GetIsolation().RunProgram(CpuIsolation::ProgramKind::kBound, context,
                                                  call.stop_token, function);
  if (!status) connection_.reset();
  pragmas_ = call.state.pragmas;
  return status;
}

Status PrivateTransaction::ExecuteProgram(const Program& program, const Call& call,
                                          InputSource& inputs, const ByteSink* result_sink,
                                          bool is_read_only) {
  return RunOnConnection(call, result_sink, [&](ExecutionContext& context) {
    context.is_read_only = is_read_only;
    context.inputs = &inputs;
    return connection_->ExecuteProgram(program, context);
  });
}

Result<bool> PrivateTransaction::ReplayPrograms(std::span<const RecordedProgram> programs,
                                                const Call& call, RowidSource& rowids) {
  bool is_equivalent = true;
  RETURN_IF_ERROR(RunOnConnection(call, nullptr, [&](ExecutionContext& context) -> Status {
    for (const RecordedProgram& recorded : programs) {
      ASSIGN_OR_RETURN(is_equivalent, ReplayProgram(recorded, *connection_, context, rowids));
      if (!is_equivalent) break;
    }
    return {};
  }));
  return is_equivalent;
}

void PrivateTransaction::ReleaseConnection() {
  std::unique_ptr<Connection> connection = std::move(connection_);
  if (!connection) return;
  const auto check_progress = [] { return Status(); };
  Host host(*this, check_progress);
  ReadContext read_context;
  PortableState state{.pragmas = std::move(pragmas_)};
  std::string results;
  if (connection->IsBoundToSession() &&
      !RollBackTransaction(*connection, {host, read_context, state, results}))
    return;
  if (!connection->IsBoundToSession())
    copy_.GetConnections().ReleaseConnection(std::move(connection));
}

}  // namespace wakedb
