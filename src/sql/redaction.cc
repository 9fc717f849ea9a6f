#include "sql/redaction.h"

#include "sql/tokenizer.h"

namespace wakedb {

std::string RedactSql(std::string_view sql, size_t max_size) {
  std::string output;
  Tokenizer tokenizer(sql);
  std::string_view previous;
  bool expects_name = false;
  for (bool is_value = false; output.size() < max_size;) {
    const std::string_view text = tokenizer.ReadToken().text;
    if (text.empty()) break;
    const bool is_adjacent = previous.empty() || previous.end() == text.begin();
    // A value such as 'it''s', x'00' or 1.5e-3 has several tokens.
    const bool follows_value = is_value && is_adjacent;
    const char next = tokenizer.GetRemaining().empty() ? ' ' : tokenizer.GetRemaining()[0];
    const bool is_exponent_sign = follows_value && absl::ascii_tolower(previous.back()) == 'e' &&
                                  (text == "-" || text == "+");
    const bool is_name = expects_name || previous == "." || next == '.';
    const Token token{text};
    expects_name = (token == "FROM" && Token{previous} != "DISTINCT") || token == "JOIN" ||
                   token == "INTO" || token == "UPDATE" || token == "TABLE";
    is_value = text[0] == '\'' || (text[0] == '"' && !is_name) || absl::ascii_isdigit(text[0]) ||
               text == "?" || (token == "X" && next == '\'') ||
               (text == "." && (follows_value || absl::ascii_isdigit(next))) ||
               (follows_value && previous == "." && absl::ascii_isalpha(text[0])) ||
               is_exponent_sign;
    if (!is_adjacent) output += ' ';
    if (!is_value || !follows_value)
      output += (is_value ? "?" : text).substr(0, max_size - output.size());
    previous = text;
  }
  return output;
}

}  // namespace wakedb
