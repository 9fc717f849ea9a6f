#pragma once

#include <string>

#include "base/identifiers.h"
#include "database/api/session.h"

namespace wakedb {

// Names an HTTP stream and the next request on it.
struct Baton {
  // The node process that holds the stream.
  std::string node_id;
  std::string region;
  UniqueId incarnation;
  uint64_t stream_number = 0;
  uint64_t sequence_number = 0;
  // If it is resumable, any node can continue the stream from it.
  SessionCheckpoint checkpoint;

  bool operator==(const Baton&) const = default;
};

// Returns base64url text whose HMAC also covers `database_name`. Below level 4, it shows only
// whether the state is in a transaction and resumable, and has no PortableState unless it is.
std::string SignBaton(const Baton& baton, std::string_view database_name, std::string_view secret,
                      FormatLevel level = FormatLevel::kNewest);

// Fails with kInvalidArgument unless SignBaton() produced `text` for this database and secret.
Result<Baton> VerifyBaton(std::string_view text, std::string_view database_name,
                          std::string_view secret);

}  // namespace wakedb
