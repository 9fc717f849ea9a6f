#include "sql/script/statement_splitter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <simdjson.h>
#include <sqlite3.h>

namespace wakedb {
namespace {

// SQLite takes it for white space. Concatenated files have one before any statement.
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

}  // namespace

std::vector<ScriptStatement> StatementSplitter::AppendText(std::string_view text) {
  std::vector<ScriptStatement> statements;
  for (const char character : text) {
    const bool is_quoted = terminator_.size() == 1 && terminator_ != "\n";
    if (character == '\n' && !uses_crlf_ && !is_quoted) uses_crlf_ = current_.sql.ends_with('\r');
    current_.sql += character;
    if (current_.has_token && terminator_.empty() &&
        std::string_view(current_.sql).substr(first_token_offset_) == kByteOrderMark) {
      current_.sql.resize(first_token_offset_);
      current_.has_token = false;
    } else if (ScanCharacter(character)) {
      statements.push_back(std::exchange(current_, {}));
    }
    if (character == '\n') ++line_number_;
  }
  // The line end that decides can follow a statement.
  for (ScriptStatement& statement : statements) ConvertLineEnds(statement);
  return statements;
}

std::optional<std::string> StatementSplitter::TryAppendDotCommand(std::string_view line) {
  if (IsIncomplete()) return std::nullopt;
  size_t offset = 0;
  while (offset < line.size() &&
         (absl::ascii_isspace(line[offset]) || line.substr(offset).starts_with(kByteOrderMark))) {
    offset += absl::ascii_isspace(line[offset]) ? 1 : kByteOrderMark.size();
  }
  if (!line.substr(offset).starts_with('.')) return std::nullopt;
  std::string command(line.substr(offset));
  absl::StripTrailingAsciiWhitespace(&command);
  // The line counts, and its end can decide `uses_crlf_`.
  AppendText(line.ends_with("\r\n") ? "\r\n" : "\n");
  return command;
}

ScriptStatement StatementSplitter::TakeRemainder() {
  if (!current_.has_token) current_.line_number = terminator_ == "*/" ? comment_line_number_ : 0;
  terminator_.clear();
  previous_character_ = 0;
  ConvertLineEnds(current_);
  return std::exchange(current_, {});
}

void StatementSplitter::ConvertLineEnds(ScriptStatement& statement) const {
  if (uses_crlf_ == true) absl::StrReplaceAll({{"\r\n", "\n"}}, &statement.sql);
}

bool StatementSplitter::ScanCharacter(char character) {
  const char characters[] = {std::exchange(previous_character_, character), character};
  const std::string_view pair(characters, 2);
  if (terminator_ == "\n") {
    comment_has_carriage_return_ |= character == '\r';
    if (comment_has_carriage_return_ && !absl::ascii_isspace(character)) {
      current_.has_ambiguous_comment = true;
      if (!current_.has_token) StartStatement();
    }
  } else {
    comment_has_carriage_return_ = false;
  }
  if (!terminator_.empty()) {
    if (pair.ends_with(terminator_)) {
      terminator_.clear();
      previous_character_ = 0;
    }
    return false;
  }
  if (pair == "--" || pair == "/*") {
    terminator_ = pair == "--" ? "\n" : "*/";
    previous_character_ = 0;
    comment_line_number_ = line_number_;
    if (first_token_offset_ + 2 == current_.sql.size()) current_.has_token = false;
    return false;
  }
  if (character == ';') {
    if (current_.has_token) return IsCompleteStatement();
    current_.sql.clear();
    return false;
  }
  if (!current_.has_token && !absl::ascii_isspace(character)) StartStatement();
  if (character == '\'' || character == '"' || character == '`') terminator_ = character;
  if (character == '[') terminator_ = "]";
  return false;
}

void StatementSplitter::StartStatement() {
  current_.has_token = true;
  current_.line_number = line_number_;
  first_token_offset_ = current_.sql.size() - 1;
  semicolon_offset_ = 0;
}

// SQLite knows whether a semicolon is inside a trigger. It gets each byte only once, because the
// whole statement at each semicolon would take quadratic time.
bool StatementSplitter::IsCompleteStatement() {
  const size_t offset = std::exchange(semicolon_offset_, current_.sql.size() - 1);
  if (offset == 0) return sqlite3_complete(current_.sql.c_str()) != 0;
  return sqlite3_complete(("CREATE TRIGGER" + current_.sql.substr(offset)).c_str()) != 0;
}

Status CheckNotTruncated(const ScriptStatement& remainder) {
  if (remainder.line_number == 0) return {};
  RETURN_IF_ERROR(ValidateLineEnds(remainder));
  RETURN_IF_ERROR(ValidateSqlText(remainder.sql));
  return MakeError(ErrorCode::kInvalidArgument, "{}: the input may be truncated",
                   remainder.has_token ? "the statement has no closing semicolon"
                                       : "the comment has no closing */");
}

Status AddLineNumber(Status status, size_t line_number) {
  if (!status) status.error().message.insert(0, fmt::format("line {}: ", line_number));
  return status;
}

Status ValidateLineEnds(const ScriptStatement& statement) {
  if (!statement.has_ambiguous_comment) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "a -- comment continues after a CR without LF: convert the line ends to LF or CRLF");
}

Status ValidateSqlText(std::string_view sql) {
  if (!sql.contains('\0') && simdjson::validate_utf8(sql)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the SQL is not UTF-8 text: decompress it, or convert it with iconv");
}

}  // namespace wakedb
