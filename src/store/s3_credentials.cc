#include "store/s3_credentials.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <sstream>

namespace wakedb {
namespace {

bool HasInlineComment(std::string_view value) {
  return std::ranges::adjacent_find(value, [](char first, char second) {
           return absl::ascii_isblank(first) && (second == '#' || second == ';');
         }) != value.end();
}

}  // namespace

Status ValidateCredentials(const S3Credentials& credentials) {
  if (credentials.access_key_id.empty() != credentials.secret_access_key.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set together");
  }
  if (!std::ranges::all_of(credentials.access_key_id + credentials.session_token,
                           absl::ascii_isgraph)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN contains whitespace or a control character");
  }
  return {};
}

Result<S3Credentials> ParseCredentialsFile(const std::string& text, const std::string& profile) {
  boost::property_tree::ptree profiles;
  try {
    std::istringstream stream(text);
    boost::property_tree::read_ini(stream, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "line {} of the credentials file: {}",
                     error.line(), error.message());
  }
  S3Credentials credentials;
  if (const auto section = profiles.find(profile); section != profiles.not_found()) {
    for (const char* key : {"aws_access_key_id", "aws_secret_access_key", "aws_session_token"}) {
      if (!HasInlineComment(section->second.get(key, ""))) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} of profile {} in the credentials file is followed by a comment, which "
                       "needs its own line",
                       key, profile);
    }
    credentials = {section->second.get("aws_access_key_id", ""),
                   section->second.get("aws_secret_access_key", ""),
                   section->second.get("aws_session_token", "")};
  }
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "profile {} of the credentials file needs aws_access_key_id and aws_secret_access_key",
        profile);
  }
  RETURN_IF_ERROR(ValidateCredentials(credentials));
  return credentials;
}

}  // namespace wakedb
