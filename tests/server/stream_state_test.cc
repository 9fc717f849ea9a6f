// The whole tables of StreamState and of the failure policy. The oracles are the rules of release
// 0.3.0, which clients that do not follow `base_url` must still see.

#include <gtest/gtest.h>

#include <set>

#include "server/hrana/failure_policy.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

using enum TransactionPhase;
using enum StreamAction;

template <typename Enum>
std::vector<Enum> ListValues() {
  std::vector<Enum> values;
  for (int value = 0; value <= std::to_underlying(Enum::kMaxValue); ++value)
    values.push_back(static_cast<Enum>(value));
  return values;
}

std::vector<StreamState> ListStates() {
  std::vector<StreamState> states;
  for (const auto phase : ListValues<TransactionPhase>()) {
    for (const auto local_state : ListValues<LocalState>()) states.push_back({phase, local_state});
  }
  return states;
}

Program MakeScript(std::string sql) {
  return {{{.kind = Step::Kind::kSequence, .sql = std::move(sql)},
           {.kind = Step::Kind::kGetAutocommit}}};
}

Program MakeDescription(std::string sql) {
  return {{{.kind = Step::Kind::kDescribe, .sql = std::move(sql)}}};
}

// The letters are the results of SelectAction(): see GetActionLetter(). They are in the order of
// TransactionPhase, and for streams that have not lost their local state.
struct Sample {
  Program program;
  std::string_view expected_actions;
};

const Sample kSamples[] = {
    {{}, "xxaaa"},
    {MakeScript("ROLLBACK"), "xxlll"},
    {MakeScript("ROLLBACK; SELECT 1"), "xxrrr"},
    {MakeScript("ROLLBACK; BEGIN"), "xxrrr"},
    {MakeScript("ROLLBACK TO s"), "xxEEe"},
    {MakeScript("SELECT 1"), "xxEEe"},
    {MakeScript("DELETE FROM t"), "xxEEe"},
    {MakeScript("BEGIN"), "xxEee"},
    {MakeScript("BEGIN; DELETE FROM t"), "xxEee"},
    {MakeScript("BEGIN; DELETE FROM t; COMMIT"), "xxEEe"},
    {MakeScript("SAVEPOINT s"), "xxEEe"},
    {MakeScript("COMMIT"), "xxEUU"},
    {MakeScript("end"), "xxEUU"},
    {MakeScript("COMMIT; BEGIN"), "xxEUU"},
    {MakeScript("DELETE FROM t; COMMIT"), "xxEUe"},
    {MakeScript("RELEASE s"), "xxEUe"},
    {{{{.kind = Step::Kind::kGetAutocommit}}}, "xxaaa"},
    {MakeDescription("ROLLBACK"), "xxaaa"},
    {MakeDescription("COMMIT"), "xxxxx"},
};

char GetActionLetter(const Result<StreamAction>& action) {
  if (!action) return action.HasError(ErrorCode::kOutcomeUnknown) ? 'U' : 'E';
  return std::string_view("xerla").at(std::to_underlying(*action));
}

TEST(StreamStateTest, SelectsTheActionsOfItsTable) {
  for (const StreamState& state : ListStates()) {
    for (const auto& [program, expected_actions] : kSamples) {
      char expected = expected_actions[std::to_underlying(state.phase)];
      const bool needs_no_connection = std::string_view("laU").contains(expected);
      if (state.local_state == LocalState::kLost && !(state.IsInDoubt() && needs_no_connection))
        expected = 'E';
      EXPECT_EQ(GetActionLetter(state.SelectAction(program)), expected)
          << testing::PrintToString(state) << (program.steps.empty() ? "" : program.steps[0].sql);
    }
  }
}

TEST(StreamStateTest, NoFailureLetsAStatementOfATransactionAutocommit) {
  using enum StreamEvent;
  for (StreamState initial_state : ListStates()) {
    if (!initial_state.IsInTransaction()) continue;
    for (const StreamEvent event : {kProgramFailure, kRefusal, kResumption, kBatonLoss}) {
      StreamState state = initial_state;
      state.ApplyEvent(event);
      for (int index = 0; index < 2; ++index) {
        EXPECT_TRUE(state.IsInTransaction());
        EXPECT_FALSE(state.SelectAction(MakeScript("DELETE FROM t")));
        EXPECT_FALSE(state.SelectAction(MakeScript("COMMIT")));
        state.AcknowledgeError(initial_state.phase);
      }
    }
  }
}

// The flags of a session in release 0.3.0.
struct ReferenceSession {
  bool IsLost() const { return is_expired && has_temporary_objects && !is_bound; }

  char SelectAction(const Program& program) const {
    const auto has_only = [&](Step::Kind kind) {
      return std::ranges::count(program.steps, kind, &Step::kind) == std::ssize(program.steps);
    };
    if (!is_expired) return 'x';
    if (IsLost()) return 'E';
    if (IsRollbackOnly(program)) return 'l';
    if (has_only(Step::Kind::kGetAutocommit) || DescribesRollbackOnly(program)) return 'a';
    if (StartsWithRollback(program)) return 'r';
    return has_only(Step::Kind::kDescribe) ? 'x' : 'E';
  }

  auto operator<=>(const ReferenceSession&) const = default;

  bool is_bound = false;
  bool is_in_transaction = false;
  bool has_temporary_objects = false;
  bool is_expired = false;
};

using SessionPair = std::pair<ReferenceSession, StreamState>;

// Applies each outcome of a request to both, as a session does.
std::vector<SessionPair> ListSuccessors(const SessionPair& pair) {
  using enum StreamEvent;
  const auto& [old, state] = pair;
  std::vector<SessionPair> successors;
  const auto add_successor = [&](ReferenceSession next, const std::vector<StreamEvent>& events) {
    successors.emplace_back(next, state);
    for (const StreamEvent event : events) successors.back().second.ApplyEvent(event);
  };
  const bool has_objects = old.has_temporary_objects;
  add_successor({old.is_bound && !old.is_in_transaction, false, has_objects, true}, {kRefusal});
  if (old.IsLost()) return successors;
  add_successor({false, false, has_objects, true}, {kProgramFailure});
  if (!has_objects)
    add_successor({.is_expired = old.is_in_transaction || old.is_expired}, {kResumption});
  add_successor({.is_expired = old.is_expired}, {kAutocommitResult, kConnectionRelease});
  add_successor({true, false, has_objects, old.is_expired}, {kAutocommitResult});
  if (old.is_expired) {
    add_successor({old.is_bound, false, has_objects, false}, {kTransactionEnd});
    return successors;
  }
  add_successor({true, true, has_objects, false}, {kTransactionResult});
  add_successor({true, true, true, false}, {kTransactionResult, kLocalStateCreation});
  add_successor({true, false, true, false}, {kAutocommitResult, kLocalStateCreation});
  return successors;
}

TEST(StreamStateTest, MatchesTheReferenceInEveryReachableState) {
  std::set<std::pair<ReferenceSession, std::string>> visited;
  for (std::vector<SessionPair> pending = {{}}; !pending.empty();) {
    const auto [old, state] = pending.back();
    pending.pop_back();
    if (!visited.emplace(old, SerializeValue(state)).second) continue;
    EXPECT_EQ(state.IsInTransaction(), old.is_in_transaction || old.is_expired);
    EXPECT_EQ(state.IsResumable(), !old.has_temporary_objects);
    for (const Sample& sample : kSamples)
      EXPECT_EQ(GetActionLetter(state.SelectAction(sample.program)),
                old.SelectAction(sample.program));
    std::ranges::copy(ListSuccessors({old, state}), std::back_inserter(pending));
  }
  EXPECT_EQ(visited.size(), 9);
}

bool IsAccessError(ErrorCode code) {
  return code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied;
}

bool ReferenceReportsInResults(const HranaHttpRequest& request, ErrorCode code) {
  const auto& [state, portable, token] = request.checkpoint;
  const Pipeline& pipeline = request.pipeline;
  const bool is_autocommit = state.phase == kAutocommit;
  if (request.has_lost_response) return true;
  const bool needs_token = token && !request.keeps_baton && !request.hints.min_token &&
                           request.hints.max_staleness > Duration::zero();
  const bool has_state = needs_token || !state.IsResumable() || !portable.pragmas.empty();
  if ((!has_state && is_autocommit) || IsAccessError(code)) return false;
  if (code == ErrorCode::kOutcomeUnknown) {
    const ProgramEffects effects = AnalyzeEffects(pipeline.program);
    const bool continues =
        !is_autocommit && (!effects.may_commit_or_roll_back || effects.leaves_transaction_open);
    if (!(continues || (has_state && !request.keeps_baton)) || pipeline.UsesStoredSql())
      return false;
  }
  const bool ends_with_probe = pipeline.requests.back().type == RequestType::kGetAutocommit;
  if (code == ErrorCode::kStreamExpired && !state.IsResumable() &&
      !(ends_with_probe && pipeline.requests.size() == 1) &&
      (is_autocommit || StartsWithRollback(pipeline.program))) {
    return false;
  }
  return request.is_cursor || ends_with_probe;
}

// Returns the request whose other properties are the bits of `flags`.
constexpr int kFlagCount = 10;
HranaHttpRequest MakeRequest(StreamState state, const Program& program, unsigned flags) {
  const auto take_flag = [&] { return (std::exchange(flags, flags / 2) & 1) != 0; };
  HranaHttpRequest request{.is_cursor = take_flag(),
                           .is_version_3 = true,
                           .keeps_baton = take_flag(),
                           .pipeline = {.baton = "baton", .program = program},
                           .is_decoded = true,
                           .checkpoint = {state},
                           .has_lost_response = take_flag()};
  if (take_flag()) request.checkpoint.token.emplace();
  if (take_flag()) request.checkpoint.portable.pragmas = {{"foreign_keys", "0"}};
  if (take_flag()) request.hints.max_staleness = 1s;
  if (take_flag()) request.hints.min_token.emplace();
  std::vector<HranaRequest>& requests = request.pipeline.requests;
  if (take_flag()) requests.push_back({.type = RequestType::kStoreSql});
  if (program.steps.size() > 1) requests.push_back({.type = RequestType::kSequence});
  requests.push_back({.type = take_flag() ? RequestType::kGetAutocommit : RequestType::kDescribe});
  if (take_flag()) requests.push_back({.type = RequestType::kClose});
  return request;
}

TEST(FailurePolicyTest, MatchesTheReferenceForEveryRequestWithoutAUrl) {
  for (const StreamState& state : ListStates()) {
    if (state.IsInDoubt()) continue;
    for (const Sample& sample : kSamples) {
      for (unsigned flags = 0; flags < 1U << kFlagCount; ++flags) {
        const HranaHttpRequest request = MakeRequest(state, sample.program, flags);
        const Pipeline& pipeline = request.pipeline;
        const bool can_roll_back =
            (state.IsResumable() ? state.phase != kAutocommit : pipeline.EndsWithClose()) &&
            !pipeline.UsesStoredSql() && IsRollbackOnly(pipeline.program);
        static const std::vector<ErrorCode> kCodes = ListValues<ErrorCode>();
        for (const ErrorCode code : kCodes) {
          ASSERT_EQ(ReportsInResults(request, {code}), ReferenceReportsInResults(request, code));
          ASSERT_EQ(CanRollBackWithoutStream(request, {code}),
                    can_roll_back && !IsAccessError(code));
          ASSERT_FALSE(FindReplacementCheckpoint(request, {code}));
        }
      }
    }
  }
}

}  // namespace
}  // namespace wakedb
