#pragma once

// Parsing of S3 requests and formatting of S3 responses.

#include "http/server.h"
#include "http/url.h"
#include "store/object_store.h"

namespace wakedb {

struct S3Error {
  int status = 500;
  std::string_view code;
  std::string message;
};

template <typename T>
using S3Result = std::expected<T, S3Error>;

inline std::unexpected<S3Error> MakeS3Error(int status, std::string_view code,
                                            std::string message) {
  return std::unexpected(S3Error{status, code, std::move(message)});
}

struct S3ListParameters {
  std::string prefix;
  std::string start_after;
  size_t max_count = 1000;
  bool encodes_keys = false;
  bool has_start_after = false;
};

struct ParsedS3Request {
  std::string GetPath() const { return bucket + "/" + key; }

  // With an empty key, kPut creates the bucket and kGet checks that it exists.
  StoreOperation operation = StoreOperation::kGet;
  bool is_head = false;
  // A kGet with an empty key.
  bool creates_session = false;
  std::string bucket;
  std::string key;
  // For kPut.
  uint64_t body_size = 0;
  PutCondition condition;
  // "BUCKET/KEY".
  std::string copy_source_path;
  S3ListParameters list;
};

S3Result<void> ValidateBucketName(std::string_view name);
// Refuses an S3 feature outside the subset with 501, because ignoring it would give a wrong result.
S3Result<ParsedS3Request> ParseS3Request(const HttpRequestHead& head);
// Clamps the range to the object. As on S3, a malformed header is ignored: the result is absent.
S3Result<std::optional<ByteRange>> ParseRangeHeader(std::string_view header, uint64_t object_size);

std::string FormatHttpDate(WallTime time);
std::string FormatIsoTime(WallTime time);
std::string FormatErrorXml(const S3Error& error);
std::string FormatCopyResultXml(const std::string& etag, WallTime modified_time);
std::string FormatListingXml(const ParsedS3Request& request, const ObjectListing& listing);

}  // namespace wakedb
