#include "database/api/statement_hints.h"

#include <absl/strings/str_split.h>

#include "base/decimal.h"

namespace wakedb {
namespace {

constexpr size_t kMaxExcerptBytes = 200;

template <typename T>
Status SetField(std::optional<T>& field, std::string_view name, const Result<T>& value) {
  if (field) return MakeError(ErrorCode::kInvalidArgument, "{} is given twice", name);
  if (!value) return MakeError(ErrorCode::kInvalidArgument, "{}: {}", name, value.error().message);
  field = *value;
  return {};
}

Status ParseHintComment(std::string_view text, FreshnessHints& hints) {
  for (const absl::string_view field :
       absl::StrSplit(absl::string_view(text.data(), text.size()), absl::ByAnyChar(", \t\n\f\r"),
                      absl::SkipEmpty())) {
    const std::string_view item(field.data(), field.size());
    const std::string_view name = item.substr(0, item.find('='));
    const std::string_view value = item.substr(std::min(item.size(), name.size() + 1));
    if (name == "max_staleness_ms") {
      RETURN_IF_ERROR(hints.SetMaxStaleness(name, value));
    } else if (name == "min_token") {
      RETURN_IF_ERROR(hints.SetMinToken(name, value));
    } else {
      return MakeError(ErrorCode::kInvalidArgument,
                       "unknown hint \"{}\": expected max_staleness_ms=N or min_token=T",
                       name.substr(0, kMaxExcerptBytes));
    }
  }
  return {};
}

// Other comments also start with "/*+": boxes, and the optimizer hints of other databases. A
// misspelled field is an error if it is a leading name=value, or if the comment has a known name.
bool IsHintComment(std::string_view comment) {
  if (!comment.starts_with("/*+")) return false;
  std::string text(comment.substr(3));
  absl::AsciiStrToLower(&text);
  if (text.contains("staleness") || text.contains("min_token")) return true;
  const size_t name_begin = text.find_first_not_of(", \t\n\f\r");
  const size_t name_end =
      text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-", name_begin);
  return name_end != text.npos && absl::ascii_isalpha(text[name_begin]) && text[name_end] == '=';
}

}  // namespace

Result<Duration> ParseStaleness(std::string_view text) {
  const std::optional<uint64_t> milliseconds = ParseDecimal<uint64_t>(text);
  if (!milliseconds) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected a non-negative integer of milliseconds, got \"{}\"",
                     text.substr(0, kMaxExcerptBytes));
  }
  // Tightening a bound is always correct, and keeps time arithmetic from overflowing.
  constexpr uint64_t kMaxMilliseconds = std::chrono::days(365) / 1ms;
  return std::chrono::milliseconds(std::min(*milliseconds, kMaxMilliseconds));
}

Status FreshnessHints::SetMaxStaleness(std::string_view name, std::string_view text) {
  return SetField(max_staleness, name, ParseStaleness(text));
}

Status FreshnessHints::SetMinToken(std::string_view name, std::string_view text) {
  return SetField(min_token, name, CommitToken::ParseText(text));
}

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
