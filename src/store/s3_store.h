#pragma once

#include <cstdlib>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "http/client.h"
#include "store/object_store.h"
#include "store/s3_credentials.h"

namespace wakedb {

struct S3StoreOptions {
  std::string bucket;
  // Prepended to every key. Empty or ending in '/'.
  std::string prefix;
  // The URL of an S3-compatible server, addressed path-style. Empty selects Amazon S3.
  std::string endpoint;
  // Empty means us-east-1.
  std::string region;
  S3Credentials credentials;
  // If set, replaces `credentials`.
  std::shared_ptr<RenewableCredentials> renewable_credentials;
  // PEM file of trusted authorities. Empty selects the system's.
  std::string ca_file;
  // If set, replaces `ca_file`.
  std::shared_ptr<TlsContext> tls;
  // If set, each object is written with SSE-KMS under this key, and with an S3 Bucket Key.
  std::string kms_key_id;
  // An S3 Express directory bucket lies in one zone, and each of its listings reads every key of
  // the prefix's directory. So it suits only disposable data.
  bool allows_directory_bucket = false;
  // Every node of the fleet connects to the buckets of other regions, so it keeps few spare
  // connections to them.
  bool is_remote = false;
};

// Parses s3://BUCKET[/PREFIX][?endpoint=URL&region=REGION&kms_key_id=KEY].
Result<S3StoreOptions> ParseS3Url(std::string_view url, bool allows_directory_bucket = false);

// Fills the empty fields of `options` from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY,
// AWS_SESSION_TOKEN, AWS_REGION or AWS_DEFAULT_REGION, AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL,
// and AWS_CA_BUNDLE. No metadata service is contacted.
void ApplyAwsEnvironment(S3StoreOptions& options,
                         const std::function<const char*(const char*)>& get_variable = std::getenv);

// Returns a client that makes one attempt per call: wrap it with CreateScheduledStore(). Call it
// on a fiber. It sends no request. Requests of priority kCommit are exempt from `budget`.
Result<std::shared_ptr<ObjectStore>> CreateS3Store(
    const S3StoreOptions& options,
    std::shared_ptr<ConnectionBudget> budget = std::make_shared<ConnectionBudget>());

}  // namespace wakedb
