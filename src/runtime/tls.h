#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"

namespace wakedb {

struct TlsOptions {
  // Paths of PEM files.
  std::string certificate_file;
  std::string private_key_file;
  // Trusted authorities. Empty selects the system's.
  std::string ca_file;
  // Whether a server lets clients resume sessions.
  bool allows_resumption = true;
};

// Wraps sockets in TLS 1.2 or later. Thread-safe.
class TlsContext {
 public:
  virtual ~TlsContext() = default;

  // Verifies the server's certificate chain and that it is valid for `host`.
  virtual Result<std::unique_ptr<Socket>> HandshakeAsClient(std::unique_ptr<Socket> socket,
                                                            const std::string& host,
                                                            TimePoint deadline) = 0;
  virtual Result<std::unique_ptr<Socket>> HandshakeAsServer(std::unique_ptr<Socket> socket,
                                                            TimePoint deadline) = 0;
};

Result<std::shared_ptr<TlsContext>> CreateTlsContext(const TlsOptions& options);

}  // namespace wakedb
