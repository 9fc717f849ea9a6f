#include "database/api/freshness.h"

#include <charconv>

#include "base/encoding.h"

namespace wakedb {
namespace {

constexpr size_t kIdLength = 32;
constexpr size_t kLsnLength = 16;

}  // namespace

Result<CommitToken> CommitToken::ParseText(std::string_view text) {
  if (text.size() == kIdLength + 1 + kLsnLength && text[kIdLength] == '-') {
    const std::optional<DatabaseId> database_id = DatabaseId::ParseHex(text.substr(0, kIdLength));
    uint64_t lsn = 0;
    const char* const end = std::from_chars(text.end() - kLsnLength, text.end(), lsn, 16).ptr;
    if (database_id && end == text.end()) return CommitToken{*database_id, lsn};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "malformed commit token: expected {} hexadecimal digits, '-' and {} more",
                   kIdLength, kLsnLength);
}

std::string CommitToken::ToString() const {
  std::string text;
  text.reserve(kIdLength + 1 + kLsnLength);
  AppendHex(text, database_id.high);
  AppendHex(text, database_id.low);
  text += '-';
  AppendHex(text, lsn);
  return text;
}

std::unexpected<Error> MakeForeignTokenError(const CommitToken& token,
                                             std::string_view database_name) {
  // A node recognizes this text in the errors of its peers, which can run another release.
  return MakeError(ErrorCode::kInvalidArgument, "commit token {} does not belong to database {}",
                   token.ToString(), database_name);
}

}  // namespace wakedb
