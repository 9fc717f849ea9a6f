#pragma once

// How an S3 Express directory bucket differs from a general purpose bucket.

#include "localstore/object_table.h"
#include "localstore/s3_protocol.h"

namespace wakedb {

inline bool IsDirectoryBucket(std::string_view name) { return name.ends_with("--x-s3"); }

// Checks the signing name, the session token and the parameters of a listing.
S3Result<void> CheckDirectoryRequest(const HttpRequestHead& head, const ParsedS3Request& request);

// The token names the bucket and its expiry time, so the store keeps no state.
std::string FormatSessionXml(const std::string& bucket);

// Lists in the order of a hash of the keys. `start_after` is from a continuation token.
ObjectListing ListUnordered(const ObjectTable& table, const ParsedS3Request& request);

}  // namespace wakedb
