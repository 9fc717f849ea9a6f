#include "database/api/stream_state.h"

#include <algorithm>

#include "sql/program_effects.h"
#include "sql/transaction_control.h"

namespace wakedb {
namespace {

using enum TransactionPhase;
using ControlKind = TransactionControl::Kind;

bool HasOnlySteps(const Program& program, Step::Kind kind) {
  return std::ranges::all_of(program.steps, [&](const Step& step) { return step.kind == kind; });
}

bool StartsWithControl(const Program& program, ControlKind kind) {
  return !program.steps.empty() && program.steps.front().kind != Step::Kind::kDescribe &&
         ParseTransactionControl(program.steps.front().sql).kind == kind;
}

bool MayRepeatCommit(TransactionPhase phase, const Program& program) {
  if (phase == kEndedInDoubt) return StartsWithControl(program, ControlKind::kCommit);
  return phase == kInDoubt && AnalyzeEffects(program).may_end_transaction &&
         !StartsWithRollback(program) && !StartsWithControl(program, ControlKind::kBegin);
}

std::unexpected<Error> MakeLostStateError() {
  return MakeError(ErrorCode::kStreamExpired,
                   "the stream has lost its temporary objects or stored SQL: open a new stream");
}

}  // namespace

Result<StreamAction> StreamState::SelectAction(const Program& program) const {
  const bool is_lost = local_state == LocalState::kLost;
  // That error must not replace the one of a COMMIT.
  if (is_lost && !IsInDoubt()) return MakeLostStateError();
  if (phase == kAutocommit || phase == kOpen) return StreamAction::kExecute;
  if (IsRollbackOnly(program)) return StreamAction::kRollBackLocally;
  if (HasOnlySteps(program, Step::Kind::kGetAutocommit) || DescribesRollbackOnly(program))
    return StreamAction::kAnswerLocally;
  if (MayRepeatCommit(phase, program)) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "the transaction has ended, and has committed if an earlier COMMIT arrived");
  }
  if (is_lost) return MakeLostStateError();
  if (StartsWithRollback(program)) return StreamAction::kRollBackAndExecute;
  if (HasOnlySteps(program, Step::Kind::kDescribe)) return StreamAction::kExecute;
  if (phase == kEndedInDoubt) return StreamAction::kEndAndExecute;
  if (phase == kAborted) {
    return MakeError(ErrorCode::kStreamExpired,
                     "an earlier request of this stream failed, or its transaction was rolled "
                     "back: send ROLLBACK or open a new stream");
  }
  // The client's ROLLBACK may have been lost too. But a driver that has lost its baton also wraps
  // a batch of the old transaction in BEGIN and COMMIT.
  if (StartsWithControl(program, ControlKind::kBegin) &&
      !AnalyzeEffects(program).may_end_transaction)
    return StreamAction::kEndAndExecute;
  return MakeError(ErrorCode::kStreamExpired,
                   "the statement was not run, because the client lost its stream inside a "
                   "transaction: send ROLLBACK");
}

void StreamState::ApplyEvent(StreamEvent event) {
  const auto lose_connection = [this] {
    if (local_state == LocalState::kPresent) local_state = LocalState::kLost;
  };
  switch (event) {
    case StreamEvent::kAutocommitResult:
      if (phase == kOpen) phase = kAutocommit;
      return;
    case StreamEvent::kTransactionResult:
      phase = kOpen;
      return;
    case StreamEvent::kLocalStateCreation:
      if (local_state == LocalState::kNone) local_state = LocalState::kPresent;
      return;
    case StreamEvent::kConnectionRelease:
      local_state = LocalState::kNone;
      return;
    case StreamEvent::kProgramFailure:
    case StreamEvent::kRefusal:
      if (event == StreamEvent::kProgramFailure || phase == kOpen) lose_connection();
      if (phase != kInDoubt) phase = kAborted;
      return;
    case StreamEvent::kTransactionEnd:
      phase = kAutocommit;
      return;
    case StreamEvent::kResumption:
      if (phase == kOpen) phase = kAborted;
      return lose_connection();
    case StreamEvent::kBatonLoss:
    case StreamEvent::kUnknownCommit:
      if (IsInTransaction()) phase = event == StreamEvent::kBatonLoss ? kInDoubt : kEndedInDoubt;
      return lose_connection();
    case StreamEvent::kRestart:
      *this = {};
      return;
  }
}

void StreamState::AcknowledgeError(TransactionPhase request_phase) {
  phase = request_phase == kOpen ? kAborted : request_phase;
}

bool EndsTransaction(const Program& program) {
  const ProgramEffects effects = AnalyzeEffects(program);
  return effects.may_commit_or_roll_back && !effects.leaves_transaction_open;
}

}  // namespace wakedb
