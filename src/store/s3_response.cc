#include "store/s3_response.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <algorithm>
#include <pugixml.hpp>

namespace wakedb {
namespace {

using enum StoreOperation;

constexpr size_t kMaxErrorTextBytes = 300;

ErrorCode GetUndecidedCode(StoreOperation operation) {
  return IsWrite(operation) ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
}

ErrorCode ClassifyError(StoreOperation operation, int status, std::string_view s3_code) {
  // Absence grants leases (F1), so a 404 for the bucket or from a proxy must not count as absence.
  if (status == 404 && s3_code == "NoSuchKey") return ErrorCode::kNotFound;
  if (status == 412) return ErrorCode::kPreconditionFailed;
  // These can have status 400 or 403, such as the ThrottlingException of SSE-KMS's request quota.
  constexpr std::string_view kThrottlingCodeParts[] = {
      "SlowDown",           "Throttl",         "RequestLimitExceeded",  "PriorRequestNotComplete",
      "ThroughputExceeded", "TooManyRequests", "BandwidthLimitExceeded"};
  const auto is_in_code = [&](std::string_view part) { return s3_code.contains(part); };
  if (status == 503 || status == 429 || std::ranges::any_of(kThrottlingCodeParts, is_in_code)) {
    return ErrorCode::kOverloaded;
  }
  // A retry resolves the endpoint again after a 307, and is signed with the current credentials.
  constexpr std::string_view kTransientCodes[] = {"RequestTimeout", "IncompleteBody",
                                                  "XAmzContentSHA256Mismatch", "ExpiredToken",
                                                  "TokenRefreshRequired"};
  // Statuses from 452 to 499 are unassigned. MinIO cancels its running requests with 499 when it
  // stops, and load balancers use 460.
  if (status < 300 || status >= 452 || status == 307 || status == 408 || status == 409 ||
      std::ranges::count(kTransientCodes, s3_code) > 0) {
    return status == 501 ? ErrorCode::kInternal : GetUndecidedCode(operation);
  }
  // A wrong bucket, region or credential is the operator's to fix. kPermissionDenied or
  // kInvalidArgument would be a 400 for the client whose query needed the object.
  return ErrorCode::kInternal;
}

// A malformed `body` gives an empty document.
pugi::xml_document ParseXml(std::string_view body) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size(),
                            pugi::parse_default | pugi::parse_ws_pcdata_single))
    document.reset();
  return document;
}

Status MakeResponseError(const HttpResponse& response, StoreOperation operation,
                         std::string_view key) {
  const pugi::xml_document document = ParseXml(response.body);
  const pugi::xml_node error = document.child("Error");
  std::string text = fmt::format("HTTP {} {} {}", response.status, error.child_value("Code"),
                                 error.child_value("Message"));
  if (const auto region = FindHeader(response.headers, "x-amz-bucket-region")) {
    text += fmt::format(" (the bucket is in region {})", *region);
  }
  return MakeStoreError(ClassifyError(operation, response.status, error.child_value("Code")),
                        operation, key, absl::CHexEscape(text.substr(0, kMaxErrorTextBytes)));
}

Status CheckStatusOk(const HttpResponse& response, StoreOperation operation, std::string_view key) {
  // Only the body of a GET is object data.
  const bool has_error_body = operation != kGet && response.body.contains("<Error") &&
                              ParseXml(response.body).child("Error");
  if (response.status == 200 && !has_error_body) return {};
  return MakeResponseError(response, operation, key);
}

std::unexpected<Error> MakeMalformedError(StoreOperation operation, std::string_view key,
                                          std::string_view field) {
  return MakeStoreError(GetUndecidedCode(operation), operation, key,
                        fmt::format("the response has a missing or invalid {}", field));
}

Result<std::string> GetEtag(const HttpResponse& response, StoreOperation operation,
                            std::string_view key) {
  const std::string_view etag = FindHeader(response.headers, "etag").value_or("");
  if (etag.empty()) return MakeMalformedError(operation, key, "ETag");
  return std::string(etag);
}

// Whether the body of a 206 response is every byte of `range` that exists.
bool CoversRange(const HttpResponse& response, ByteRange range) {
  const std::string header(FindHeader(response.headers, "content-range").value_or(""));
  uint64_t object_size = 0;
  if (!absl::SimpleAtoi(header.substr(header.rfind('/') + 1), &object_size) ||
      object_size < range.offset)
    return false;
  const uint64_t expected_size = std::min(range.size, object_size - range.offset);
  return response.body.size() == expected_size &&
         header.starts_with(fmt::format("bytes {}-", range.offset));
}

std::optional<WallTime> ParseWallTime(const char* format, const char* text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  return WallTime(std::chrono::microseconds(absl::ToUnixMicros(time)));
}

std::optional<ObjectInfo> ParseListEntry(pugi::xml_node entry, bool is_url_encoded) {
  ObjectInfo object{.key = entry.child_value("Key"), .etag = entry.child_value("ETag")};
  if (is_url_encoded) {
    std::ranges::replace(object.key, '+', ' ');
    Result<std::string> decoded_key = DecodePercent(object.key);
    if (!decoded_key) return std::nullopt;
    object.key = std::move(*decoded_key);
  }
  const auto time = ParseWallTime(absl::RFC3339_full, entry.child_value("LastModified"));
  if (!time || !absl::SimpleAtoi(entry.child_value("Size"), &object.size)) return std::nullopt;
  object.modified_time = StoreTimestamp(*time);
  return object;
}

}  // namespace

std::optional<WallTime> FindServerTimeAfterSkew(const HttpResponse& response) {
  if (response.status != 403 || !response.body.contains("<Code>RequestTimeTooSkewed</Code>")) {
    return std::nullopt;
  }
  const std::string date(FindHeader(response.headers, "date").value_or(""));
  return ParseWallTime("%a, %d %b %Y %H:%M:%S GMT", date.c_str());
}

Result<StoredObject> ParseGetResponse(HttpResponse response, std::string_view key,
                                      std::optional<ByteRange> range) {
  if (range && response.status == 416) return StoredObject{};
  if (range && response.status == 206) {
    if (!CoversRange(response, *range)) return MakeMalformedError(kGet, key, "Content-Range");
  } else {
    RETURN_IF_ERROR(CheckStatusOk(response, kGet, key));
    // A body that ends with the connection cannot be told from a truncated one.
    if (!FindHeader(response.headers, "content-length") &&
        !FindHeader(response.headers, "transfer-encoding")) {
      return MakeMalformedError(kGet, key, "Content-Length");
    }
    // HTTP lets a server ignore Range.
    if (range) response.body = std::string(SliceBytes(response.body, *range));
  }
  ASSIGN_OR_RETURN(std::string etag, GetEtag(response, kGet, key));
  return StoredObject{std::move(response.body), std::move(etag)};
}

Result<std::string> ParsePutResponse(const HttpResponse& response, std::string_view key,
                                     const PutCondition& condition) {
  Status status = CheckStatusOk(response, kPut, key);
  if (condition.kind == PutCondition::Kind::kEtagMatches && status.HasError(ErrorCode::kNotFound)) {
    status.error().code = ErrorCode::kPreconditionFailed;
  }
  RETURN_IF_ERROR(std::move(status));
  return GetEtag(response, kPut, key);
}

Status ParseCopyResponse(const HttpResponse& response, std::string_view key) {
  // S3 sends the status before it copies, and reports a later failure in the body.
  if (response.status == 200 && ParseXml(response.body).child("CopyObjectResult")) return {};
  return MakeResponseError(response, kCopy, key);
}

Status ParseDeleteResponse(const HttpResponse& response, std::string_view key) {
  if (response.status == 204) return {};
  Status status = CheckStatusOk(response, kDelete, key);
  return status.HasError(ErrorCode::kNotFound) ? Status() : status;
}

Result<S3Credentials> ParseSessionResponse(const HttpResponse& response) {
  constexpr std::string_view kKey = "?session";
  RETURN_IF_ERROR(CheckStatusOk(response, kGet, kKey));
  const pugi::xml_document document = ParseXml(response.body);
  const pugi::xml_node fields = document.document_element().child("Credentials");
  S3Credentials credentials{fields.child_value("AccessKeyId"),
                            fields.child_value("SecretAccessKey"),
                            fields.child_value("SessionToken")};
  if (credentials.access_key_id.empty() || credentials.session_token.empty() ||
      !ValidateCredentials(credentials))
    return MakeMalformedError(kGet, kKey, "Credentials");
  return credentials;
}

bool IsSessionRefusal(const HttpResponse& response) {
  return response.status == 403 ||
         (response.status == 400 && response.body.contains("Token</Code>"));
}

Result<S3ListPage> ParseListResponse(const HttpResponse& response, std::string_view prefix) {
  RETURN_IF_ERROR(CheckStatusOk(response, kList, prefix));
  const pugi::xml_document document = ParseXml(response.body);
  const pugi::xml_node root = document.child("ListBucketResult");
  if (!root) return MakeMalformedError(kList, prefix, "ListBucketResult");

  S3ListPage page;
  const bool is_url_encoded = std::string_view(root.child_value("EncodingType")) == "url";
  for (const pugi::xml_node entry : root.children("Contents")) {
    std::optional<ObjectInfo> object = ParseListEntry(entry, is_url_encoded);
    if (!object || !object->key.starts_with(prefix))
      return MakeMalformedError(kList, prefix, "Contents");
    page.objects.push_back(std::move(*object));
  }
  const std::string_view is_truncated = root.child_value("IsTruncated");
  if (is_truncated != "true" && is_truncated != "false")
    return MakeMalformedError(kList, prefix, "IsTruncated");
  if (is_truncated == "true") {
    page.continuation_token = root.child_value("NextContinuationToken");
    if (page.continuation_token.empty())
      return MakeMalformedError(kList, prefix, "NextContinuationToken");
  }
  return page;
}

}  // namespace wakedb
