#pragma once

// Where a node gets AWS credentials that expire (docs/deployment.md#credentials).

#include <functional>
#include <optional>

#include "base/time.h"
#include "http/client.h"
#include "store/s3_credentials.h"

namespace wakedb {

struct TemporaryCredentials {
  S3Credentials credentials;
  // Absent if the source does not say.
  std::optional<WallTime> expiry_time;
};

struct CredentialSource {
  enum class Kind : uint8_t { kFile, kWebIdentity, kContainer, kInstanceRole };

  Kind kind = Kind::kFile;
  // Unless kFile.
  HttpUrl endpoint;
  std::string ca_file;
  // The credentials file, or that of the token. It is read for each request.
  std::string file_path;
  // The profile of kFile, or the role of kWebIdentity.
  std::string identity;
  std::string session_name;
  // For kContainer without `file_path`.
  std::string authorization;
};

struct CredentialSourceOptions {
  bool uses_instance_role = false;
  // A development node must not send its machine's token, or use its role, unasked.
  bool ignores_remote_endpoints = false;
};

// Returns nothing if the variables have the credentials themselves, or name no source. It makes no
// request.
Result<std::optional<CredentialSource>> SelectCredentialSource(
    const CredentialSourceOptions& options,
    const std::function<const char*(const char*)>& get_variable);

// Parse the responses of STS, and of the other two endpoints. Errors contain no secret.
Result<TemporaryCredentials> ParseStsCredentials(const std::string& body);
Result<TemporaryCredentials> ParseJsonCredentials(const std::string& body);

// Sets `credentials`, and then renews them on a fiber for as long as the process lives. It repeats
// a first request that fails temporarily until `deadline`.
Status StartCredentialRenewal(const CredentialSource& source,
                              std::shared_ptr<RenewableCredentials> credentials,
                              TimePoint deadline);

}  // namespace wakedb
