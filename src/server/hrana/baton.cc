#include "server/hrana/baton.h"

#include <absl/strings/escaping.h>

#include "base/sha256.h"
#include "server/text.h"

namespace wakedb {
namespace {

constexpr size_t kMacSize = 16;

struct Level3Checkpoint {
  PortableState portable;
  std::optional<CommitToken> token;
  bool is_in_transaction = false;

  WAKEDB_FIELDS(portable, token, is_in_transaction)
};

struct BatonPayload {
  std::string node_id;
  std::string region;
  UniqueId incarnation;
  uint64_t stream_number = 0;
  uint64_t sequence_number = 0;
  // At level 3, a resumable stream has a serialized Level3Checkpoint, and any other the next two.
  std::string level_3_checkpoint;
  bool is_autocommit = false;
  std::optional<CommitToken> token;
  std::optional<SessionCheckpoint> checkpoint;

  WAKEDB_FIELDS(node_id, region, incarnation, stream_number, sequence_number)
  WAKEDB_FIELDS_V2(level_3_checkpoint)
  WAKEDB_FIELDS_V3(is_autocommit, token)
  WAKEDB_FIELDS_V4(checkpoint)
};

std::string EncodePayload(const Baton& baton, FormatLevel level) {
  BatonPayload payload{baton.node_id, baton.region, baton.incarnation, baton.stream_number,
                       baton.sequence_number};
  const auto& [state, portable, token] = baton.checkpoint;
  if (level >= FormatLevel::kV4) {
    payload.checkpoint = baton.checkpoint;
  } else if (state.IsResumable()) {
    payload.level_3_checkpoint =
        SerializeValue(Level3Checkpoint{portable, token, state.IsInTransaction()});
  } else {
    payload.is_autocommit = !state.IsInTransaction();
    payload.token = token;
  }
  return SerializeValue(payload);
}

Result<SessionCheckpoint> ExtractCheckpoint(const BatonPayload& payload) {
  using enum TransactionPhase;
  if (payload.checkpoint) return *payload.checkpoint;
  if (payload.level_3_checkpoint.empty()) {
    return SessionCheckpoint{
        .state = {payload.is_autocommit ? kAutocommit : kOpen, LocalState::kPresent},
        .token = payload.token};
  }
  ASSIGN_OR_RETURN(const auto old,
                   DeserializeValue<Level3Checkpoint>(payload.level_3_checkpoint, "baton"));
  return SessionCheckpoint{{old.is_in_transaction ? kOpen : kAutocommit}, old.portable, old.token};
}

Result<Baton> DecodePayload(std::string_view bytes) {
  ASSIGN_OR_RETURN(auto payload, DeserializeValue<BatonPayload>(bytes, "baton"));
  ASSIGN_OR_RETURN(SessionCheckpoint checkpoint, ExtractCheckpoint(payload));
  return Baton{std::move(payload.node_id), std::move(payload.region), payload.incarnation,
               payload.stream_number,      payload.sequence_number,   std::move(checkpoint)};
}

std::string ComputeMac(std::string_view payload, std::string_view database_name,
                       std::string_view secret) {
  // The prefix separates this use of the cluster secret from the peer handshake.
  std::string message = "wakedb baton 1";
  AppendLengthPrefixed(message, database_name);
  message += payload;
  return std::string(ComputeHmacSha256(secret, message).GetBytes().substr(0, kMacSize));
}

}  // namespace

std::string SignBaton(const Baton& baton, std::string_view database_name, std::string_view secret,
                      FormatLevel level) {
  const std::string payload = EncodePayload(baton, level);
  return absl::WebSafeBase64Escape(ComputeMac(payload, database_name, secret) + payload);
}

Result<Baton> VerifyBaton(std::string_view text, std::string_view database_name,
                          std::string_view secret) {
  std::string bytes;
  if (absl::WebSafeBase64Unescape(ToAbslView(text), &bytes) && bytes.size() > kMacSize) {
    const std::string_view payload = std::string_view(bytes).substr(kMacSize);
    const std::string expected_mac = ComputeMac(payload, database_name, secret);
    if (AreEqualInConstantTime({bytes.data(), kMacSize}, expected_mac)) {
      return DecodePayload(payload);
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "the baton was not issued by this cluster for database \"{}\"", database_name);
}

}  // namespace wakedb
