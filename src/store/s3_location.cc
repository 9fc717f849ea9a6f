#include "store/s3_location.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/identifiers.h"

namespace wakedb {
namespace {

// S3 limits a key to 1,024 bytes.
constexpr size_t kMaxPrefixBytes = 512;

constexpr std::string_view kDirectorySuffix = "--x-s3";

// Returns ZONE of BASE--ZONE--x-s3, or an empty string for any other name.
std::string_view FindZoneId(std::string_view bucket) {
  if (!bucket.ends_with(kDirectorySuffix)) return {};
  bucket.remove_suffix(kDirectorySuffix.size());
  const size_t separator = bucket.rfind("--");
  return separator == bucket.npos ? std::string_view() : bucket.substr(separator + 2);
}

// Amazon's wildcard certificate does not cover a bucket name with a dot, and a host name has no
// underscore or case.
bool IsValidHostLabel(std::string_view bucket) {
  return std::ranges::none_of(bucket, [](char character) {
    return character == '.' || character == '_' || absl::ascii_isupper(character);
  });
}

Status ValidateBucketAndPrefix(const S3StoreOptions& options) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (options.bucket.empty() || !absl::ascii_isalnum(options.bucket.front()) ||
      !std::ranges::all_of(options.bucket, is_allowed)) {
    // The value is not echoed: a mistaken s3://KEY:SECRET@BUCKET would reach the log.
    return MakeError(ErrorCode::kInvalidArgument,
                     "the S3 bucket name must match [A-Za-z0-9][A-Za-z0-9._-]*");
  }
  if (options.bucket.ends_with(kDirectorySuffix) || options.bucket.ends_with("--xa-s3")) {
    if (!options.allows_directory_bucket) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "S3 directory bucket {} is not supported except as cache_store, because it "
                       "does not list keys in order",
                       options.bucket);
    }
    if (FindZoneId(options.bucket).empty() || !IsValidHostLabel(options.bucket)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the name of S3 directory bucket {} must have the form base--zone--x-s3",
                       options.bucket);
    }
  }
  if (options.prefix.size() > kMaxPrefixBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "the S3 prefix is longer than {} bytes",
                     kMaxPrefixBytes);
  }
  // Servers and proxies normalize these segments, which changes the key and breaks the signature.
  const std::string path = "/" + options.prefix;
  if (path.contains("//") || path.contains("/./") || path.contains("/../")) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "S3 prefix \"{}\" has an empty, \".\" or \"..\" segment", options.prefix);
  }
  return {};
}

}  // namespace

Result<S3StoreOptions> ParseS3Url(std::string_view url, bool allows_directory_bucket) {
  constexpr std::string_view kScheme = "s3://";
  if (!url.starts_with(kScheme)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "store URL \"{}\" must have the form s3://BUCKET/PREFIX", url);
  }
  url.remove_prefix(kScheme.size());
  const std::string_view path = url.substr(0, url.find('?'));
  S3StoreOptions options{.allows_directory_bucket = allows_directory_bucket};
  options.bucket = path.substr(0, path.find('/'));
  options.prefix = path.substr(std::min(options.bucket.size() + 1, path.size()));
  if (!options.prefix.empty() && !options.prefix.ends_with('/')) options.prefix += '/';
  RETURN_IF_ERROR(ValidateBucketAndPrefix(options));
  if (path.size() == url.size()) return options;

  ASSIGN_OR_RETURN(const QueryParameters parameters, ParseQuery(url.substr(path.size() + 1)));
  for (const auto& [name, value] : parameters) {
    if (name == "endpoint" || name == "region") {
      (name == "endpoint" ? options.endpoint : options.region) = value;
    } else if (name != "kms_key_id") {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "unknown store URL parameter \"{}\": expected endpoint or region, or kms_key_id", name);
    } else if (value.empty() || !std::ranges::all_of(value, absl::ascii_isgraph) ||
               !FindZoneId(options.bucket).empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "kms_key_id must be a key's id, alias or ARN, and a directory bucket takes "
                       "none: it uses its default encryption");
    } else {
      options.kms_key_id = value;
    }
  }
  return options;
}

void ApplyAwsEnvironment(S3StoreOptions& options,
                         const std::function<const char*(const char*)>& get_variable) {
  const std::pair<const char*, std::string*> fields[] = {
      {"AWS_ACCESS_KEY_ID", &options.credentials.access_key_id},
      {"AWS_SECRET_ACCESS_KEY", &options.credentials.secret_access_key},
      {"AWS_SESSION_TOKEN", &options.credentials.session_token},
      {"AWS_REGION", &options.region},
      {"AWS_DEFAULT_REGION", &options.region},
      {"AWS_ENDPOINT_URL_S3", &options.endpoint},
      {"AWS_ENDPOINT_URL", &options.endpoint},
      {"AWS_CA_BUNDLE", &options.ca_file},
  };
  for (const auto& [name, field] : fields) {
    const char* value = get_variable(name);
    if (value != nullptr && field->empty()) *field = value;
  }
}

Result<S3Location> ResolveS3Location(const S3StoreOptions& options) {
  RETURN_IF_ERROR(ValidateBucketAndPrefix(options));
  RETURN_IF_ERROR(ValidateCredentials(options.credentials));
  S3Location location{.region = options.region.empty() ? "us-east-1" : options.region};
  RETURN_IF_ERROR(ValidateName("S3 region", location.region));

  const bool is_virtual_hosted = options.endpoint.empty() && IsValidHostLabel(options.bucket);
  const std::string_view zone_id = FindZoneId(options.bucket);
  location.is_directory_bucket = !zone_id.empty();
  const std::string amazon_endpoint =
      fmt::format("https://{}s3{}{}.{}.amazonaws.com{}",
                  is_virtual_hosted ? options.bucket + "." : "", zone_id.empty() ? "" : "express-",
                  zone_id, location.region, location.region.starts_with("cn-") ? ".cn" : "");
  ASSIGN_OR_RETURN(location.origin,
                   ParseHttpUrl(options.endpoint.empty() ? amazon_endpoint : options.endpoint));

  location.bucket_path = std::exchange(location.origin.path, "");
  if (location.bucket_path.ends_with('/')) location.bucket_path.pop_back();
  if (!is_virtual_hosted) location.bucket_path += "/" + options.bucket;
  location.host_header = location.origin.address.ToString();
  if (location.origin.address.port == (location.origin.uses_tls ? 443 : 80)) {
    location.host_header.erase(location.host_header.rfind(':'));
  }
  return location;
}

}  // namespace wakedb
