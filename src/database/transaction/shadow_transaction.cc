#include "database/transaction/shadow_transaction.h"

namespace wakedb {
namespace {

// Repeating more takes about as long as the wait for the log.
constexpr size_t kMaxResultBytes = 1 * kMiB;

class IndependentRowids final : public RowidSource {
 public:
  RowidChoice AllocateRowid(const RowidRequest& request) override {
    return {request.default_rowid};
  }

  // A rowid above SQLite's own reveals nothing if all those in between were allocated too.
  int64_t RepeatRowid(const RowidRequest& request, const RowidChoice& recorded) override {
    const int64_t rowid = request.default_rowid;
    return recorded.run_start <= rowid && rowid <= recorded.rowid ? recorded.rowid : rowid;
  }
};

}  // namespace

bool ShadowTransaction::TryAddProgram(const Program& program, RecordedInputs inputs,
                                      bool is_read_only, std::string_view results) {
  result_bytes_ += results.size();
  if (result_bytes_ > kMaxResultBytes || !recorder_.HasCapacity(program, inputs)) return false;
  ResultChecksum checksum;
  checksum.AddEvents(results);
  recorder_.AddProgram({program, std::move(inputs), checksum.GetValue(), is_read_only});
  return true;
}

std::optional<Lsn> ShadowTransaction::TryReproduceResults(const PrivateTransaction::Call& call,
                                                          FormatLevel format_level) {
  const TransactionLog& log = recorder_.GetLog();
  // All results must hold at one LSN, which must be as fresh as the latest request.
  if (SnapshotRef snapshot = copy_.GetPages().GetVisibleSnapshot();
      !execution_ || execution_->GetLsn() != snapshot->GetCommit().lsn) {
    ReleaseConnection();
    execution_.emplace(copy_, std::move(snapshot), format_level);
    replayed_count_ = 0;
    replayed_state_ = log.initial_state;
  }
  ReadContext read_context{.is_commit_unlikely = true};
  read_context.handle_wait = [&] { read_context.deadline = TimePoint(); };
  std::string results;
  IndependentRowids rowids;
  const Result<bool> is_equivalent = execution_->ReplayPrograms(
      std::span(log.programs).subspan(std::exchange(replayed_count_, log.programs.size())),
      {read_context, replayed_state_, results, call.stop_token, call.check_progress}, rowids);
  call.read_context.cpu_time += read_context.cpu_time;
  if (is_equivalent != true || replayed_state_ != call.state) {
    ReleaseConnection();
    return std::nullopt;
  }
  call.results = std::move(results);
  return execution_->GetLsn();
}

void ShadowTransaction::ReleaseConnection() {
  if (execution_) execution_->ReleaseConnection();
  execution_.reset();
}

size_t ShadowTransaction::GetMemoryBytes() const {
  return execution_ ? execution_->GetConnection()->GetMemoryBytes() : 0;
}

}  // namespace wakedb
