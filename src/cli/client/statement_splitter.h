#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace wakedb {

struct ScriptStatement {
  // Includes the comments before it, which can hold a freshness hint.
  std::string sql;
  // Of its first token, starting at 1.
  size_t line_number = 0;
  // Whether text follows a CR in a "--" comment, which SQLite ends only at LF.
  bool has_ambiguous_comment = false;
};

// Splits SQL text that arrives in pieces. It holds only the current statement in memory.
class StatementSplitter {
 public:
  // Returns the statements that `text` completes. Empty statements are skipped. If the first line
  // end outside quotes is CRLF, every CRLF becomes LF, also in strings. Otherwise a CR in a string
  // is data.
  std::vector<ScriptStatement> AppendText(std::string_view text);

  // Whether the text so far ends inside a statement or a block comment.
  bool IsIncomplete() const { return current_.line_number != 0 || terminator_ == "*/"; }

  // Ends the input. Returns the text after the last statement, with line_number 0 if it has no
  // token.
  ScriptStatement TakeRemainder();

 private:
  // Handles the last character of `current_`, and returns whether it ends the statement.
  bool ScanCharacter(char character);
  void ConvertLineEnds(ScriptStatement& statement) const;

  ScriptStatement current_;
  size_t line_number_ = 1;
  size_t first_token_offset_ = 0;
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

// Requires UTF-8 without NUL bytes.
Status ValidateSqlText(std::string_view sql);

}  // namespace wakedb
