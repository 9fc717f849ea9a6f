#include "server/freshness_hints.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/decimal.h"
#include "server/json_writer.h"
#include "server/text.h"
#include "sql/program_analysis.h"
#include "sql/statement_kind.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

Result<Duration> ParseStaleness(std::string_view text) {
  const std::optional<uint64_t> milliseconds = ParseDecimal<uint64_t>(text);
  if (!milliseconds) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected a non-negative integer of milliseconds, got {}", QuoteExcerpt(text));
  }
  // Tightening a bound is always correct, and keeps time arithmetic from overflowing.
  constexpr uint64_t kMaxMilliseconds = std::chrono::days(365) / 1ms;
  return std::chrono::milliseconds(std::min(*milliseconds, kMaxMilliseconds));
}

template <typename T>
Status SetField(std::optional<T>& field, std::string_view name, const Result<T>& value) {
  if (field) return MakeError(ErrorCode::kInvalidArgument, "{} is given twice", name);
  if (!value) return MakeError(ErrorCode::kInvalidArgument, "{}: {}", name, value.error().message);
  field = *value;
  return {};
}

Status ParseHintComment(std::string_view text, FreshnessHints& hints) {
  for (const absl::string_view item :
       absl::StrSplit(ToAbslView(text), absl::ByAnyChar(", \t\n\f\r"), absl::SkipEmpty())) {
    const std::string_view name = ToStdView(item.substr(0, item.find('=')));
    const std::string_view value = ToStdView(absl::ClippedSubstr(item, name.size() + 1));
    if (name == "max_staleness_ms") {
      RETURN_IF_ERROR(SetField(hints.max_staleness, name, ParseStaleness(value)));
    } else if (name == "min_token") {
      RETURN_IF_ERROR(SetField(hints.min_token, name, CommitToken::ParseText(value)));
    } else {
      return MakeError(ErrorCode::kInvalidArgument,
                       "unknown hint {}: expected max_staleness_ms=N or min_token=T",
                       QuoteExcerpt(name));
    }
  }
  return {};
}

// Other comments also start with "/*+": boxes, and the optimizer hints of other databases. A
// misspelled field is an error if it is a leading name=value, or if the comment has a known name.
bool IsHintComment(std::string_view comment) {
  if (!comment.starts_with("/*+")) return false;
  const std::string text = absl::AsciiStrToLower(ToAbslView(comment.substr(3)));
  if (text.contains("staleness") || text.contains("min_token")) return true;
  const size_t name_begin = text.find_first_not_of(", \t\n\f\r");
  const size_t name_end =
      text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-", name_begin);
  return name_end != text.npos && absl::ascii_isalpha(text[name_begin]) && text[name_end] == '=';
}

// The combination of a statement's comments and the request's headers.
struct StatementHints : FreshnessHints {
  void AddBound(std::optional<Duration> bound) {
    if (!bound) return;
    max_staleness = std::min(*bound, max_staleness.value_or(Duration::max()));
    if (*bound > Duration::zero()) min_nonzero_bound = std::min(*bound, min_nonzero_bound);
  }

  Duration min_nonzero_bound = Duration::max();
};

// Adds the hints before the first token of the statement to `hints`, and returns that token.
Result<Token> ReadLeadingHints(std::string_view sql, StatementHints& hints) {
  for (Tokenizer tokenizer(sql);;) {
    const std::string_view comment = tokenizer.ReadComment();
    if (comment.empty()) {
      if (const Token token = tokenizer.ReadToken(); token != ";") return token;
    } else if (IsHintComment(comment)) {
      if (!comment.ends_with("*/"))
        return MakeError(ErrorCode::kInvalidArgument, "hint comment lacks */");
      // A client library can prepend its own comment. The stricter requirement applies.
      FreshnessHints added;
      RETURN_IF_ERROR(ParseHintComment(comment.substr(3, comment.size() - 5), added));
      RETURN_IF_ERROR(MergeToken(hints.min_token, added.min_token));
      hints.AddBound(added.max_staleness);
    }
  }
}

bool IsTransactionControl(Token keyword) {
  return keyword == "BEGIN" || keyword == "COMMIT" || keyword == "END" || keyword == "ROLLBACK";
}

Status TightenFreshness(Freshness& freshness, const FreshnessHints& hints) {
  // A token alone sets no time bound, and no field at all means linearizable.
  if (hints.max_staleness || !hints.min_token) {
    freshness.max_staleness = std::min(freshness.max_staleness.value_or(Duration::max()),
                                       hints.max_staleness.value_or(Duration::zero()));
  }
  return MergeToken(freshness.min_token, hints.min_token);
}

}  // namespace

Result<FreshnessHints> ParseFreshnessHeaders(std::span<const HttpHeaderView> headers) {
  FreshnessHints hints;
  for (const auto& [name, value] : headers) {
    if (absl::EqualsIgnoreCase(ToAbslView(name), "Wakedb-Max-Staleness-Ms")) {
      RETURN_IF_ERROR(SetField(hints.max_staleness, name, ParseStaleness(value)));
    } else if (absl::EqualsIgnoreCase(ToAbslView(name), "Wakedb-Min-Token")) {
      RETURN_IF_ERROR(SetField(hints.min_token, name, CommitToken::ParseText(value)));
    }
  }
  return hints;
}

Result<Freshness> ComputeFreshness(const Program& program, const FreshnessHints& defaults) {
  Freshness freshness{.max_staleness = std::nullopt};
  // The lowest nonzero bound of the reads that may use the snapshot of an open transaction.
  std::optional<Duration> max_snapshot_age;
  bool may_be_in_transaction = true;
  TextSlicer slicer;
  for (size_t index = 0; index < program.steps.size(); ++index) {
    const Step& step = program.steps[index];
    slicer.CountBytes(step.sql.size());
    if (step.kind == Step::Kind::kGetAutocommit) continue;
    std::string_view sql = step.sql;
    do {
      StatementHints hints;
      ASSIGN_OR_RETURN(const Token keyword, ReadLeadingHints(sql, hints));
      const std::string_view statement = sql;
      if (IsTransactionControl(keyword) && AlwaysEndsTransaction(program, index))
        may_be_in_transaction = false;
      sql = step.kind == Step::Kind::kSequence ? SkipStatement(sql) : std::string_view();
      const bool has_hints = hints.max_staleness || hints.min_token;
      if (!has_hints && (keyword.EndsStatement() || IsTransactionControl(keyword))) continue;
      hints.AddBound(defaults.max_staleness);
      RETURN_IF_ERROR(MergeToken(hints.min_token, defaults.min_token));
      RETURN_IF_ERROR(TightenFreshness(freshness, hints));
      if (may_be_in_transaction &&
          hints.min_nonzero_bound < max_snapshot_age.value_or(Duration::max())) {
        const StatementKind kind = ClassifyStatement(statement);
        if (NeedsSnapshot(kind) && !IsWrite(kind)) max_snapshot_age = hints.min_nonzero_bound;
      }
    } while (!sql.empty());
  }
  if (!freshness.max_staleness && !freshness.min_token) {
    RETURN_IF_ERROR(TightenFreshness(freshness, defaults));
  }
  if (const Duration age = max_snapshot_age.value_or(Duration::zero());
      age != freshness.GetMaxSnapshotAge())
    freshness.max_snapshot_age = age;
  return freshness;
}

Status MergeToken(std::optional<CommitToken>& highest, const std::optional<CommitToken>& token) {
  if (!token) return {};
  if (highest && highest->database_id != token->database_id) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "commit tokens {} and {} belong to different databases", highest->ToString(),
                     token->ToString());
  }
  if (!highest || highest->lsn < token->lsn) highest = token;
  return {};
}

}  // namespace wakedb
