#include "localstore/s3_protocol.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <pugixml.hpp>
#include <sstream>

#include "base/decimal.h"

namespace wakedb {
namespace {

constexpr size_t kMaxKeySize = 1024;
constexpr uint64_t kMaxObjectSize = 5 * kGiB;

template <typename T>
S3Result<T> RequireValidUri(Result<T> result) {
  if (!result) return MakeS3Error(400, "InvalidURI", result.error().message);
  return std::move(*result);
}

S3Result<std::string> DecodePath(std::string_view path) {
  return RequireValidUri(DecodePercent(path.substr(path.starts_with('/') ? 1 : 0)));
}

std::unexpected<S3Error> MakeNotImplementedError(const std::string& feature) {
  return MakeS3Error(501, "NotImplemented", "the local store does not implement " + feature);
}

S3Result<void> ParseQueryParameter(const std::string& name, const std::string& value,
                                   ParsedS3Request& request) {
  S3ListParameters& list = request.list;
  const bool is_list = request.operation == StoreOperation::kList;
  bool is_valid = true;
  if (is_list && name == "list-type") {
    is_valid = value == "2";
  } else if (is_list && name == "prefix") {
    list.prefix = value;
  } else if (is_list && name == "continuation-token") {
    is_valid = absl::WebSafeBase64Unescape(value, &list.start_after);
  } else if (is_list && name == "start-after") {
    list.has_start_after = true;
    if (list.start_after.empty()) list.start_after = value;
  } else if (is_list && name == "encoding-type") {
    is_valid = list.encodes_keys = value == "url";
  } else if (is_list && name == "max-keys") {
    const std::optional<uint64_t> count = ParseDecimal<uint64_t>(value);
    is_valid = count.has_value();
    list.max_count = std::min(list.max_count, count.value_or(0));
  } else if (is_list && name == "session") {
    request.operation = StoreOperation::kGet;
    request.creates_session = true;
  } else if (name != "x-id") {  // AWS SDKs name the operation in x-id.
    return MakeNotImplementedError("the query parameter " + name);
  }
  if (is_valid) return {};
  return MakeS3Error(400, "InvalidArgument", fmt::format("{} cannot be '{}'", name, value));
}

S3Result<PutCondition> ParseCondition(const HttpRequestHead& head) {
  const auto if_match = FindHeader(head.headers, "If-Match");
  const auto if_none_match = FindHeader(head.headers, "If-None-Match");
  if (!if_match && !if_none_match) return PutCondition{};
  if (head.method == "PUT" && !if_match && if_none_match == "*")
    return PutCondition::RequireAbsent();
  if (head.method == "PUT" && !if_none_match && if_match != "*") {
    return PutCondition::RequireEtag(if_match->starts_with('"') ? std::string(*if_match)
                                                                : fmt::format("\"{}\"", *if_match));
  }
  return MakeNotImplementedError(
      "conditions other than 'If-None-Match: *' or 'If-Match: ETAG' on PUT");
}

S3Result<uint64_t> ParseBodySize(const HttpRequestHead& head) {
  if (FindHeader(head.headers, "x-amz-content-sha256").value_or("").starts_with("STREAMING-")) {
    return MakeNotImplementedError("the aws-chunked encoding");
  }
  if (!head.content_length)
    return MakeS3Error(411, "MissingContentLength", "PUT needs Content-Length");
  if (*head.content_length > kMaxObjectSize) {
    return MakeS3Error(400, "EntityTooLarge",
                       fmt::format("object exceeds {} bytes", kMaxObjectSize));
  }
  return *head.content_length;
}

std::tm ToUtc(WallTime time) { return fmt::gmtime(std::chrono::system_clock::to_time_t(time)); }

void AppendElement(pugi::xml_node parent, const char* name, const std::string& text) {
  parent.append_child(name).text().set(text.c_str());
}

std::string SerializeXml(const pugi::xml_document& document) {
  std::ostringstream stream;
  document.save(stream, "", pugi::format_raw);
  return std::move(stream).str();
}

}  // namespace

S3Result<void> ValidateBucketName(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_';
  };
  if (!name.empty() && name.size() <= 255 && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeS3Error(400, "InvalidBucketName",
                     fmt::format("bucket name '{}' must match [A-Za-z0-9][A-Za-z0-9._-]{{0,254}}",
                                 EncodePercent(name)));
}

S3Result<ParsedS3Request> ParseS3Request(const HttpRequestHead& head) {
  ASSIGN_OR_RETURN(const std::string path, DecodePath(head.path));
  ParsedS3Request request{.is_head = head.method == "HEAD",
                          .bucket = path.substr(0, path.find('/'))};
  RETURN_IF_ERROR(ValidateBucketName(request.bucket));
  request.key = path.substr(std::min(path.size(), request.bucket.size() + 1));
  if (request.key.size() > kMaxKeySize) {
    return MakeS3Error(400, "KeyTooLongError", fmt::format("key exceeds {} bytes", kMaxKeySize));
  }
  if (request.key.contains('\0')) return MakeS3Error(400, "InvalidURI", "key contains a NUL byte");
  ASSIGN_OR_RETURN(request.condition, ParseCondition(head));

  const auto copy_source = FindHeader(head.headers, "x-amz-copy-source");
  if (head.method == "GET" && request.key.empty()) {
    request.operation = StoreOperation::kList;
  } else if (head.method == "PUT" && copy_source && !request.key.empty()) {
    request.operation = StoreOperation::kCopy;
    ASSIGN_OR_RETURN(request.copy_source_path, DecodePath(*copy_source));
  } else if (head.method == "PUT") {
    request.operation = StoreOperation::kPut;
    ASSIGN_OR_RETURN(request.body_size, ParseBodySize(head));
  } else if (head.method == "DELETE" && !request.key.empty()) {
    request.operation = StoreOperation::kDelete;
  } else if (head.method != "GET" && !request.is_head) {
    return MakeNotImplementedError(fmt::format("{} {}", head.method, head.path));
  }

  ASSIGN_OR_RETURN(const QueryParameters parameters, RequireValidUri(ParseQuery(head.query)));
  for (const auto& [name, value] : parameters)
    RETURN_IF_ERROR(ParseQueryParameter(name, value, request));
  return request;
}

S3Result<std::optional<ByteRange>> ParseRangeHeader(std::string_view header, uint64_t object_size) {
  constexpr std::string_view kUnit = "bytes=";
  if (!header.starts_with(kUnit) || !header.contains('-')) return std::nullopt;
  header.remove_prefix(kUnit.size());
  const std::string_view first_text = header.substr(0, header.find('-'));
  const std::string_view last_text = header.substr(first_text.size() + 1);
  std::optional<uint64_t> first = ParseDecimal<uint64_t>(first_text);
  std::optional<uint64_t> last = ParseDecimal<uint64_t>(last_text);
  if (first_text.empty() && last) first = object_size - std::min(*last, object_size);
  if (first_text.empty() || last_text.empty()) last = UINT64_MAX;
  if (!first || !last || *last < *first) return std::nullopt;
  if (*first >= object_size) {
    return MakeS3Error(416, "InvalidRange", fmt::format("the object has {} bytes", object_size));
  }
  return ByteRange{*first, std::min(*last, object_size - 1) - *first + 1};
}

std::string FormatHttpDate(WallTime time) {
  return fmt::format("{:%a, %d %b %Y %T} GMT", ToUtc(time));
}

std::string FormatIsoTime(WallTime time) {
  return fmt::format("{:%FT%T}.{:03}Z", ToUtc(time), time.time_since_epoch() / 1ms % 1000);
}

std::string FormatErrorXml(const S3Error& error) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("Error");
  AppendElement(root, "Code", std::string(error.code));
  AppendElement(root, "Message", error.message);
  return SerializeXml(document);
}

std::string FormatCopyResultXml(const std::string& etag, WallTime modified_time) {
  pugi::xml_document document;
  const pugi::xml_node root = document.append_child("CopyObjectResult");
  AppendElement(root, "LastModified", FormatIsoTime(modified_time));
  AppendElement(root, "ETag", etag);
  return SerializeXml(document);
}

std::string FormatListingXml(const ParsedS3Request& request, const ObjectListing& listing) {
  const auto encode_key = [&](const std::string& key) {
    return request.list.encodes_keys ? EncodePercent(key, "/") : key;
  };
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("ListBucketResult");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  AppendElement(root, "Name", request.bucket);
  AppendElement(root, "Prefix", encode_key(request.list.prefix));
  AppendElement(root, "KeyCount", std::to_string(listing.objects.size()));
  AppendElement(root, "MaxKeys", std::to_string(request.list.max_count));
  if (request.list.encodes_keys) AppendElement(root, "EncodingType", "url");
  AppendElement(root, "IsTruncated", listing.is_truncated ? "true" : "false");
  if (listing.is_truncated) {
    AppendElement(root, "NextContinuationToken",
                  absl::WebSafeBase64Escape(listing.objects.back().key));
  }
  for (const ObjectInfo& object : listing.objects) {
    const pugi::xml_node contents = root.append_child("Contents");
    AppendElement(contents, "Key", encode_key(object.key));
    AppendElement(contents, "LastModified", FormatIsoTime(object.modified_time.GetReportedTime()));
    AppendElement(contents, "ETag", object.etag);
    AppendElement(contents, "Size", std::to_string(object.size));
  }
  return SerializeXml(document);
}

}  // namespace wakedb
