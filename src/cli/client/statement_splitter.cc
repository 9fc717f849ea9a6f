#include "cli/client/statement_splitter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <simdjson.h>
#include <sqlite3.h>

namespace wakedb {

std::vector<ScriptStatement> StatementSplitter::AppendText(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::vector<ScriptStatement> statements;
  for (const char character : text) {
    const bool is_quoted = terminator_.size() == 1 && terminator_ != "\n";
    if (character == '\n' && !uses_crlf_ && !is_quoted) uses_crlf_ = current_.sql.ends_with('\r');
    current_.sql += character;
    if (current_.sql == kByteOrderMark) {
      current_ = {};
    } else if (ScanCharacter(character)) {
      statements.push_back(std::exchange(current_, {}));
    }
    if (character == '\n') ++line_number_;
  }
  // The line end that decides can follow a statement.
  for (ScriptStatement& statement : statements) ConvertLineEnds(statement);
  return statements;
}

ScriptStatement StatementSplitter::TakeRemainder() {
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
      if (current_.line_number == 0) {
        current_.line_number = line_number_;
        first_token_offset_ = current_.sql.size() - 1;
      }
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
    if (first_token_offset_ + 2 == current_.sql.size()) current_.line_number = 0;
    return false;
  }
  if (character == ';') {
    if (current_.line_number == 0) current_.sql.clear();
    // SQLite knows whether this is inside a trigger. Asking it at the semicolons of strings too
    // would take quadratic time.
    return sqlite3_complete(current_.sql.c_str()) != 0;
  }
  if (current_.line_number == 0 && !absl::ascii_isspace(character)) {
    current_.line_number = line_number_;
    first_token_offset_ = current_.sql.size() - 1;
  }
  if (character == '\'' || character == '"' || character == '`') terminator_ = character;
  if (character == '[') terminator_ = "]";
  return false;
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
