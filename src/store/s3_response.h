#pragma once

// Interprets S3's HTTP responses. `key` is for error messages.

#include "http/client.h"
#include "store/object_store.h"
#include "store/s3_credentials.h"

namespace wakedb {

struct S3ListPage {
  std::vector<ObjectInfo> objects;
  // Empty on the last page.
  std::string continuation_token;
};

// Returns the server's time if it refused the request for the time in its signature.
std::optional<WallTime> FindServerTimeAfterSkew(const HttpResponse& response);

Result<StoredObject> ParseGetResponse(HttpResponse response, std::string_view key,
                                      std::optional<ByteRange> range);
// Returns the ETag.
Result<std::string> ParsePutResponse(const HttpResponse& response, std::string_view key,
                                     const PutCondition& condition);
Status ParseCopyResponse(const HttpResponse& response, std::string_view key);
Status ParseDeleteResponse(const HttpResponse& response, std::string_view key);
// `prefix` is the one in the request. Every returned key starts with it.
Result<S3ListPage> ParseListResponse(const HttpResponse& response, std::string_view prefix);
// Errors contain no secret.
Result<S3Credentials> ParseSessionResponse(const HttpResponse& response);
// Whether a directory bucket may have refused the request for its session.
bool IsSessionRefusal(const HttpResponse& response);

}  // namespace wakedb
