#pragma once

#include <string>

#include "base/identifiers.h"
#include "database/api/freshness.h"

namespace wakedb {

// Names an HTTP stream and the next request on it.
struct Baton {
  // The node process that holds the stream.
  std::string node_id;
  std::string region;
  UniqueId incarnation;
  uint64_t stream_number = 0;
  uint64_t sequence_number = 0;
  // A serialized SessionCheckpoint, from which any node can resume the stream. Empty if the stream
  // has other state.
  std::string checkpoint;
  // These are set only without a checkpoint. Whether the client is known to have no transaction,
  // and the newest state that the stream has seen.
  bool is_autocommit = false;
  std::optional<CommitToken> token;

  bool operator==(const Baton&) const = default;
  WAKEDB_FIELDS(node_id, region, incarnation, stream_number, sequence_number)
  WAKEDB_FIELDS_V2(checkpoint)
  WAKEDB_FIELDS_V3(is_autocommit, token)
};

// Returns base64url text whose HMAC also covers `database_name`.
std::string SignBaton(const Baton& baton, std::string_view database_name, std::string_view secret);

// Fails with kInvalidArgument unless SignBaton() produced `text` for this database and secret.
Result<Baton> VerifyBaton(std::string_view text, std::string_view database_name,
                          std::string_view secret);

}  // namespace wakedb
