#pragma once

#include <absl/base/thread_annotations.h>

#include <memory>
#include <mutex>

#include "http/client.h"
#include "store/s3_credentials.h"

namespace wakedb {

struct S3SigningScheme {
  const char* service_name = "s3";
  const char* token_header = "x-amz-security-token";
};
// A directory bucket takes the account's credentials for CreateSession and CopyObject, and a
// session's for all other requests.
inline constexpr S3SigningScheme kDirectoryAccountScheme = {"s3express"};
inline constexpr S3SigningScheme kDirectorySessionScheme = {"s3express", "x-amz-s3session-token"};

// AWS Signature Version 4 for S3. Thread-safe.
class S3Signer {
 public:
  S3Signer(S3Credentials credentials, std::string region)
      : S3Signer(std::make_shared<RenewableCredentials>(std::move(credentials)),
                 std::move(region)) {}
  S3Signer(std::shared_ptr<RenewableCredentials> credentials, std::string region,
           S3SigningScheme scheme = {})
      : credentials_(std::move(credentials)), region_(std::move(region)), scheme_(scheme) {}

  // Sets the x-amz-* and authorization headers, signing the body and every header. Header names
  // must be lowercase and include host. The target must be canonical: percent-encoded, with its
  // query parameters sorted and each followed by '='. Does nothing without an access key.
  void SignRequest(HttpRequest& request, WallTime time);

 private:
  struct SigningKey;

  std::shared_ptr<const SigningKey> GetSigningKey(
      const std::shared_ptr<const S3Credentials>& credentials, std::string_view date);

  const std::shared_ptr<RenewableCredentials> credentials_;
  const std::string region_;
  const S3SigningScheme scheme_;
  std::mutex mutex_;
  std::shared_ptr<const SigningKey> signing_key_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
