#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "runtime/time_slicer.h"

namespace wakedb {

inline std::string QuoteIdentifier(const std::string& name) {
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

struct Token {
  // `keyword` is in upper case.
  bool operator==(std::string_view keyword) const {
    return std::ranges::equal(text, keyword, {}, absl::ascii_toupper);
  }

  bool EndsStatement() const { return text.empty() || text == ";"; }

  std::string_view GetUnquotedText() const {
    const bool is_quoted = text.size() >= 2 && std::string_view("'\"`[").contains(text[0]);
    return is_quoted ? text.substr(1, text.size() - 2) : text;
  }

  // Also replaces each doubled quote by a single one.
  std::string GetIdentifier() const {
    const std::string_view unquoted = GetUnquotedText();
    const bool has_escapes = unquoted.size() < text.size() && text[0] != '[';
    std::string identifier;
    for (size_t index = 0; index < unquoted.size(); ++index) {
      identifier += unquoted[index];
      if (has_escapes && unquoted[index] == text[0]) ++index;
    }
    return identifier;
  }

  // Empty at the end of the input.
  std::string_view text;
};

// Splits SQL into words, named parameters, quoted strings and single characters. It skips the same
// white space and comments as SQLite. It yields in a text of kTextSliceBytes or more.
class Tokenizer {
 public:
  explicit Tokenizer(std::string_view sql) : remaining_(sql) {}

  // Returns the next comment with its delimiters, or an empty view if a token comes first.
  std::string_view ReadComment() {
    constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
    while (!remaining_.empty()) {
      if (absl::ascii_isspace(remaining_[0]) && (remaining_[0] != '\v' || follows_space_)) {
        ConsumeBytes(1);
        follows_space_ = true;
      } else if (remaining_.starts_with(kByteOrderMark)) {
        ConsumeBytes(kByteOrderMark.size());
      } else {
        break;
      }
    }
    // At the end of the text, these two characters are operators.
    if (remaining_.starts_with("/*") && remaining_.size() > 2) return ConsumeThrough("*/", 2);
    if (!remaining_.starts_with("--")) return {};
    const std::string_view comment = ConsumeThrough("\n", 2);
    follows_space_ = true;
    return comment;
  }

  Token ReadToken() {
    while (!ReadComment().empty()) {
    }
    if (remaining_.empty()) return {};
    const char first = remaining_[0];
    if (first == '[') return {ConsumeThrough("]", 1)};
    if (first == '\'' || first == '"' || first == '`') return {ConsumeQuoted(first)};
    if (first == '$' || first == '@' || first == ':' || first == '#') return {ConsumeParameter()};
    const size_t word_size =
        std::ranges::find_if_not(remaining_, IsWordCharacter) - remaining_.begin();
    return {ConsumeBytes(std::max<size_t>(word_size, 1))};
  }

  Token ReadFirstToken() {
    Token token = ReadToken();
    while (token == ";") token = ReadToken();
    return token;
  }

  std::string_view GetRemaining() const { return remaining_; }

 private:
  static bool IsWordCharacter(unsigned char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '$' ||
           character >= 0x80;
  }

  std::string_view ConsumeBytes(size_t size) {
    const std::string_view bytes = remaining_.substr(0, size);
    // The position counts from the end, which the tokenizers of a script's statements share.
    if (remaining_.size() % kTextSliceBytes < bytes.size()) EndTextSlice();
    remaining_.remove_prefix(bytes.size());
    follows_space_ = false;
    return bytes;
  }

  std::string_view ConsumeThrough(std::string_view terminator, size_t start_index) {
    const size_t index = std::min(remaining_.find(terminator, start_index), remaining_.size());
    return ConsumeBytes(index + terminator.size());
  }

  // As in SQLite, a name can contain "::", and can end with any text in parentheses.
  std::string_view ConsumeParameter() {
    size_t size = 1;
    bool has_name = false;
    while (size < remaining_.size()) {
      if (IsWordCharacter(remaining_[size])) {
        has_name = true;
        ++size;
      } else if (remaining_.substr(size).starts_with("::")) {
        size += 2;
      } else if (has_name && remaining_[size] == '(') {
        const size_t end = remaining_.find_first_of(") \t\n\v\f\r", size);
        return ConsumeBytes(std::min(end, remaining_.size()) + 1);
      } else {
        break;
      }
    }
    return ConsumeBytes(size);
  }

  std::string_view ConsumeQuoted(char quote) {
    size_t index = remaining_.find(quote, 1);
    while (index < remaining_.size() - 1 && remaining_[index + 1] == quote) {
      index = remaining_.find(quote, index + 2);
    }
    return ConsumeBytes(std::min(index, remaining_.size()) + 1);
  }

  std::string_view remaining_;
  // A vertical tab can continue white space, but cannot start it.
  bool follows_space_ = false;
};

}  // namespace wakedb
