#pragma once

#include "http/url.h"
#include "store/s3_store.h"

namespace wakedb {

// Where the requests for one bucket go.
struct S3Location {
  HttpUrl origin;
  std::string host_header;
  // Empty for a virtual-hosted bucket; otherwise it ends in "/BUCKET".
  std::string bucket_path;
  std::string region;
  bool is_directory_bucket = false;
};

// Validates `options`. It uses no network.
Result<S3Location> ResolveS3Location(const S3StoreOptions& options);

}  // namespace wakedb
