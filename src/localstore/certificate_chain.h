#pragma once

#include <filesystem>
#include <vector>

#include "runtime/tls.h"

namespace wakedb {

// The PEM file that clients of the store in `directory` must trust.
inline std::filesystem::path GetStoreAuthorityPath(const std::filesystem::path& directory) {
  return directory / "ca.pem";
}

// Writes a chain of three RSA-2048 certificates for loopback and `host_names`, which may be IP
// addresses, to `directory`. The root is kept, so clients still trust a restarted store.
Result<TlsOptions> IssueCertificateChain(const std::filesystem::path& directory,
                                         const std::vector<std::string>& host_names);

}  // namespace wakedb
