#pragma once

#include <sys/types.h>

#include <filesystem>

#include "store/s3_store.h"
#include "tests/support/test_certificate.h"

namespace wakedb {

// A MinIO process on loopback, killed with this object or the test process.
class MinioServer {
 public:
  // Relative to the repository root, where tests run.
  static constexpr const char* kExecutablePath = ".deps/conda/bin/minio";

  ~MinioServer();

  // Starts the server and returns the options of an empty bucket. Needs the real runtime.
  Result<S3StoreOptions> StartWithBucket(const std::filesystem::path& directory, bool uses_tls);

 private:
  TestCertificate certificate_;
  pid_t pid_ = 0;
};

}  // namespace wakedb
