#pragma once

#include <absl/base/thread_annotations.h>

#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"

namespace wakedb {

// With an empty `access_key_id`, requests are not signed.
struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
};

Status ValidateCredentials(const S3Credentials& credentials);

// Parses the section `profile` of an AWS shared credentials file. Errors contain no secret.
Result<S3Credentials> ParseCredentialsFile(const std::string& text, const std::string& profile);

// Credentials that are replaced while stores use them. Thread-safe.
class RenewableCredentials {
 public:
  explicit RenewableCredentials(S3Credentials credentials) {
    SetCredentials(std::move(credentials));
  }

  std::shared_ptr<const S3Credentials> GetCredentials() {
    const std::lock_guard lock(mutex_);
    return credentials_;
  }

  void SetCredentials(S3Credentials credentials) {
    const std::lock_guard lock(mutex_);
    credentials_ = std::make_shared<S3Credentials>(std::move(credentials));
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<const S3Credentials> credentials_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
