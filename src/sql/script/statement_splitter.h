#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace wakedb {

struct ScriptStatement {
  // Includes the comments before it, which can hold a freshness hint.
  std::string sql;
  // Of its first token, starting at 1. Without a token, of a block comment that has no end, or 0.
  size_t line_number = 0;
  // False only for the text after the last statement.
  bool has_token = false;
  // Whether text follows a CR in a "--" comment, which SQLite ends only at LF.
  bool has_ambiguous_comment = false;
};

enum class ScriptSource : uint8_t {
  // A command-line argument or a JSON string, whose length is known.
  kString,
  // A file or a pipe, which also ends if its producer fails.
  kStream,
};

// Splits SQL text that arrives in pieces. It holds only the current statement in memory.
class StatementSplitter {
 public:
  // Returns the statements that `text` completes. Empty statements are skipped. If the first line
  // end outside quotes is CRLF, every CRLF becomes LF, also in strings. Otherwise a CR in a string
  // is data.
  std::vector<ScriptStatement> AppendText(std::string_view text);

  // If `line`, which includes its newline, is a dot command, consumes it and returns it without the
  // white space around it.
  std::optional<std::string> TryAppendDotCommand(std::string_view line);

  // Whether the text so far ends inside a statement or a block comment.
  bool IsIncomplete() const { return current_.has_token || terminator_ == "*/"; }

  // Ends the input. Returns the text after the last statement.
  ScriptStatement TakeRemainder();

 private:
  // Handles the last character of `current_`, and returns whether it ends the statement.
  bool ScanCharacter(char character);
  bool IsCompleteStatement();
  void StartStatement();
  void ConvertLineEnds(ScriptStatement& statement) const;

  ScriptStatement current_;
  size_t line_number_ = 1;
  size_t first_token_offset_ = 0;
  // In a trigger's body, the offset of the last semicolon. Otherwise 0.
  size_t semicolon_offset_ = 0;
  size_t comment_line_number_ = 0;
  // What ends the current string, quoted identifier or comment. Empty outside them.
  std::string terminator_;
  // 0 if the previous character cannot start a two-character delimiter.
  char previous_character_ = 0;
  bool comment_has_carriage_return_ = false;
  // Unset until the first line end outside quotes.
  std::optional<bool> uses_crlf_;
};

// Fails if `statement` has an ambiguous comment, which can hide the rest of a script.
Status ValidateLineEnds(const ScriptStatement& statement);

// Fails if the input has ended inside a statement or a block comment. `remainder` is the result of
// TakeRemainder().
Status CheckNotTruncated(const ScriptStatement& remainder);

// Adds "line N: " to the message of an error.
Status AddLineNumber(Status status, size_t line_number);

// Requires UTF-8 without NUL bytes.
Status ValidateSqlText(std::string_view sql);

}  // namespace wakedb
