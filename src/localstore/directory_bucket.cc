#include "localstore/directory_bucket.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/decimal.h"

namespace wakedb {
namespace {

constexpr auto kSessionLifetime = 5min;

S3Result<void> CheckSessionToken(std::string_view token, const std::string& bucket) {
  const auto expiry_seconds = token.starts_with(bucket + "/")
                                  ? ParseDecimal<int64_t>(token.substr(bucket.size() + 1))
                                  : std::nullopt;
  if (!expiry_seconds) {
    return MakeS3Error(403, "AccessDenied",
                       "x-amz-s3session-token must be from a CreateSession of bucket " + bucket);
  }
  if (GetWallTime().time_since_epoch() / 1s < *expiry_seconds) return {};
  return MakeS3Error(400, "ExpiredToken", "the session has expired");
}

}  // namespace

S3Result<void> CheckDirectoryRequest(const HttpRequestHead& head, const ParsedS3Request& request) {
  const auto authorization = FindHeader(head.headers, "Authorization");
  if (authorization && !authorization->contains("/s3express/")) {
    return MakeS3Error(400, "AuthorizationHeaderMalformed",
                       "the signing name of a directory bucket is s3express");
  }
  if (request.operation == StoreOperation::kList) {
    if (request.list.has_start_after)
      return MakeS3Error(501, "NotImplemented", "a directory bucket does not support start-after");
    if (!request.list.prefix.empty() && !request.list.prefix.ends_with('/'))
      return MakeS3Error(400, "InvalidRequest", "a directory bucket's prefix must end in '/'");
  }
  const auto token = FindHeader(head.headers, "x-amz-s3session-token");
  const bool is_bucket_request = request.key.empty() && request.operation != StoreOperation::kList;
  if (!is_bucket_request && request.operation != StoreOperation::kCopy)
    return CheckSessionToken(token.value_or(""), request.bucket);
  if (!token) return {};
  return MakeS3Error(403, "AccessDenied", "this request does not accept a session token");
}

std::string FormatSessionXml(const std::string& bucket) {
  const WallTime expiry_time = GetWallTime() + kSessionLifetime;
  // A bucket's name needs no escaping.
  return fmt::format(
      "<CreateSessionResult><Credentials><SessionToken>{}/{}</SessionToken>"
      "<SecretAccessKey>unchecked</SecretAccessKey><AccessKeyId>{}</AccessKeyId>"
      "<Expiration>{}</Expiration></Credentials></CreateSessionResult>",
      bucket, expiry_time.time_since_epoch() / 1s, GenerateUniqueId().ToString(),
      FormatIsoTime(expiry_time));
}

ObjectListing ListUnordered(const ObjectTable& table, const ParsedS3Request& request) {
  const auto get_position = [](std::string_view key) {
    return std::pair(ComputeChecksum(key), key);
  };
  const S3ListParameters& list = request.list;
  ObjectListing listing = table.ListObjects(request.bucket, list.prefix, "", SIZE_MAX);
  if (!list.start_after.empty()) {
    std::erase_if(listing.objects, [&](const ObjectInfo& object) {
      return get_position(object.key) <= get_position(list.start_after);
    });
  }
  std::ranges::sort(listing.objects, {},
                    [&](const ObjectInfo& object) { return get_position(object.key); });
  listing.TruncateObjects(list.max_count);
  listing.is_truncated &= !listing.objects.empty();
  return listing;
}

}  // namespace wakedb
