#include "database/primary/index_rebuilder.h"

#include <spdlog/spdlog.h>

#include "database/primary/primary_executor.h"
#include "sql/results.h"

namespace wakedb {
namespace {

// A client's write may hold the lock for its own attempt, and then be cancelled.
constexpr Duration kWriteLockTimeout = 24h;
constexpr Duration kRetryDelay = 10s;

struct StepErrorVisitor final : ResultVisitor {
  void VisitStepBegin(uint32_t) override {}
  void VisitColumns(std::span<const ColumnView>) override {}
  void VisitRow(std::span<const ValueView>) override {}
  void VisitDescription(const StatementDescription&) override {}
  void VisitStepEnd(const StepSummary&) override {}
  void VisitStepError(std::string_view code, std::string_view message) override {
    status = MakeError(ErrorCode::kInternal, "{}: {}", code, message);
  }

  Status status;
};

}  // namespace

void IndexRebuilder::LogFailure(std::string_view database_name, std::string_view message) {
  if (const auto suppressed_count = log_limiter_.AdmitLine(database_name, GetTime())) {
    spdlog::warn("index_rebuild_failed database={} error={:?} suppressed={}", database_name,
                 message, *suppressed_count);
  }
}

IndexRebuilder::Completion IndexRebuilder::StartRebuild(const std::shared_ptr<Primary>& primary) {
  const DatabaseId id = primary->GetId();
  const std::lock_guard lock(mutex_);
  Completion& completion = completions_[id];
  if (completion) return completion;
  completion = std::make_shared<Future<std::monostate>>();
  SpawnFiberOnAnyWorker(
      [this, id, completion, primary = primary]() mutable {
        const std::string name = primary->GetName();
        const Status status = RunRebuild(std::move(primary));
        completion->SetValue({});
        if (!status && !status.HasError(ErrorCode::kFenced)) {
          LogFailure(name, status.error().message);
          SleepFor(kRetryDelay);
        }
        const std::lock_guard erase_lock(mutex_);
        completions_.erase(id);
      },
      {WorkClass::kBackground, MakeTenantId(primary->GetName())});
  return completion;
}

Status IndexRebuilder::RunRebuild(std::shared_ptr<Primary> primary) {
  const QueryEnvelope envelope{.database_name = primary->GetName()};
  const QueryRequest request{.program = {{{Step::Kind::kSequence, "BEGIN IMMEDIATE; COMMIT"}}},
                             .closes_session = true};
  const TimePoint now = GetTime();
  ASSIGN_OR_RETURN(const QueryAnswer answer, executor_.ExecuteQuery(std::move(primary),
                                                                    {envelope, request, nullptr,
                                                                     now, now + kWriteLockTimeout},
                                                                    /*is_index_rebuild=*/true));
  StepErrorVisitor visitor;
  RETURN_IF_ERROR(DecodeResults(answer.response.results, visitor));
  return visitor.status;
}

}  // namespace wakedb
