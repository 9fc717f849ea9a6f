#include "server/hrana/libsql_transaction_limit.h"

#include <spdlog/spdlog.h>

#include "base/log_rate_limiter.h"
#include "sql/statement_kind.h"

namespace wakedb {
namespace {

// A wait is a pause if it exceeds twice the round trip time, and the transfer time, by this much.
constexpr Duration kMinPauseTime = 10ms;
// That of a link of 1 Mbit/s. The buffers of sockets and proxies hide the real transfer time.
constexpr Duration kTransferTimePerByte = 8us;

}  // namespace

Status LibsqlTransactionLimit::AdmitRequest(const HranaOptions& options, size_t request_bytes,
                                            TimePoint now) {
  if (!response_time_) return {};
  const Duration wait_time = now - *response_time_;
  min_wait_time_ = std::min(min_wait_time_, wait_time);
  if (!transaction_) return {};
  Transaction& transaction = *transaction_;
  transaction.wait_time += wait_time;
  const Duration transfer_time =
      static_cast<int64_t>(response_bytes_ + request_bytes) * kTransferTimePerByte;
  if (wait_time > 2 * min_wait_time_ + transfer_time + kMinPauseTime)
    transaction.pause_time += wait_time;
  const bool has_paused = transaction.pause_time > options.max_libsql_pause_time;
  if (!has_paused && transaction.wait_time <= options.max_libsql_wait_time) return {};
  transaction.has_exceeded_limit = true;
  if (!transaction.may_have_written) return {};
  return MakeError(
      ErrorCode::kStreamExpired,
      "the transaction was rolled back, because it waited for its client for {}={}s. If an earlier "
      "ROLLBACK failed, all writes since then are lost too. Send ROLLBACK",
      has_paused ? "max_libsql_pause_time" : "max_libsql_wait_time",
      ToSeconds(has_paused ? options.max_libsql_pause_time : options.max_libsql_wait_time));
}

void LibsqlTransactionLimit::RestrictSnapshotAge(Freshness& freshness) const {
  // Zero would accept any age.
  if (transaction_ && transaction_->has_exceeded_limit) freshness.max_snapshot_age = 1ms;
}

void LibsqlTransactionLimit::ExplainError(Error& error) const {
  if (!transaction_ || !transaction_->has_exceeded_limit ||
      error.code != ErrorCode::kInvalidArgument) {
    return;
  }
  error.message +=
      ". A transaction needs a current snapshot once it has waited for its client for "
      "max_libsql_pause_time or max_libsql_wait_time, as after a failed ROLLBACK. Send ROLLBACK";
}

bool LibsqlTransactionLimit::IsUnexpectedTransaction(const Program& program) const {
  return transaction_ && transaction_->may_have_written && !program.steps.empty() &&
         program.steps.front().kind != Step::Kind::kDescribe &&
         IsBegin(ClassifyStatement(program.steps.front().sql));
}

void LibsqlTransactionLimit::RecordResponse(std::string_view database_name, TransactionPhase phase,
                                            bool may_have_written, size_t response_bytes,
                                            TimePoint now) {
  response_time_ = now;
  response_bytes_ = response_bytes;
  if (phase == TransactionPhase::kOpen) {
    if (!transaction_ || transaction_->may_have_written != may_have_written)
      transaction_ = {std::string(database_name), may_have_written};
    ++transaction_->response_count;
    return;
  }
  if (phase == TransactionPhase::kAborted) LogLostTransaction();
  transaction_.reset();
}

void LibsqlTransactionLimit::LogLostTransaction() const {
  static LogRateLimiter limiter;
  if (!transaction_ || !transaction_->may_have_written) return;
  if (const auto suppressed = limiter.AdmitLine(transaction_->database_name, *response_time_)) {
    spdlog::warn("libsql_transaction_lost database={} responses={} wait_ms={} suppressed={}",
                 transaction_->database_name, transaction_->response_count,
                 transaction_->wait_time / 1ms, *suppressed);
  }
}

}  // namespace wakedb
