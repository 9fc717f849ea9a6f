#pragma once

// A directory-backed, path-style subset of S3 for development, tests and benchmarks. It checks no
// credentials. docs/local-cluster.md lists the requests that it serves.

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "http/message.h"
#include "runtime/network.h"
#include "store/store_timestamp.h"

namespace wakedb {

struct LocalStoreOptions {
  // Created if it is missing. Only one store at a time can use it.
  std::filesystem::path directory;
  Address address = {"127.0.0.1", 0};
  // Also serves HTTPS, treating connections as S3 does. Clients trust GetStoreAuthorityPath().
  std::optional<Address> tls_address;
  // Names and IP addresses of the certificate, besides those of loopback.
  std::vector<std::string> tls_host_names;
  // A profile name of store/profile.h.
  std::string profile = "local";
  // By default kUp, as on Amazon S3, if `profile` is one of the s3 profiles, and otherwise kNone.
  std::optional<TimestampRounding> timestamp_rounding;
  // Created if they are missing.
  std::vector<std::string> buckets;
  // If set, a request for which it fails gets 403. Called from every worker.
  std::function<Status(std::span<const HttpHeaderView> headers)> authorize_request;
};

// Serves until it is destroyed.
class LocalStore {
 public:
  virtual ~LocalStore() = default;

  virtual Address GetAddress() const = 0;
  // Needs LocalStoreOptions::tls_address.
  virtual Address GetTlsAddress() const = 0;
  std::string GetUrl() const { return "http://" + GetAddress().ToString(); }
};

// Must be called on a fiber of the real runtime. Requests are served on all its workers.
Result<std::unique_ptr<LocalStore>> StartLocalStore(const LocalStoreOptions& options);

}  // namespace wakedb
