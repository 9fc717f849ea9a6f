#include "tests/fuzz/targets.h"

#include "cluster/peer_frame.h"
#include "database/replication/record_fragments.h"
#include "server/hrana/baton.h"
#include "server/hrana/request_decoder.h"
#include "server/hrana/stream_url.h"
#include "server/jwt.h"
#include "tests/fuzz/cache_target.h"
#include "tests/fuzz/hrana_samples.h"
#include "tests/fuzz/layer_target.h"
#include "tests/fuzz/node_targets.h"

namespace wakedb {
namespace {

void DecodeHranaJson(std::string_view sample) {
  const std::string json = InterceptPayload("json", sample);
  // Has no spare capacity, so that a read past the padding is detected.
  std::vector<char> padded(json.size() + kJsonPadding);
  const std::string_view view(padded.data(), json.copy(padded.data(), json.size()));
  std::ignore = DecodePipelineBody(view);
  std::ignore = DecodeCursorBody(view);
  std::ignore = DecodeVersion1Execute(view);
  std::ignore = DecodeVersion1Batch(view);
  std::ignore = DecodeClientMessage(view);
}

void VerifyTokens() {
  // The Ed25519 key whose seed is all zeros, so that every process signs the same token.
  const std::string private_key = fmt::format(
      "-----BEGIN {0}-----\nMC4CAQAwBQYDK2VwBCIEI{1:A<43}\n-----END {0}-----\n", "PRIVATE KEY", "");
  const auto keys =
      ParsePublicKeys(InterceptPayload("key", "O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"));
  const std::string payload = InterceptPayload(
      "claims", R"({"id":"a","a":"ro","p":{"rw":{"ns":["b"]}},"nbf":1,"exp":2e9,"admin":false})");
  const std::string token = InterceptPayload("jwt", SignJwt(payload, private_key).value());
  const auto signed_payload = ReadUnverifiedPayload(token);
  const auto claims = VerifyJwt(token, keys.value_or(std::vector<PublicKey>()));
  CheckStep(claims.has_value(), "VerifyJwt");
  WAKEDB_CHECK(!claims || *signed_payload == payload);
  if (claims) std::ignore = claims->CheckValidity(WallTime(1000s));

  const Baton baton{"node", "region", {1, 2}, 3, 4};
  const auto verified =
      VerifyBaton(InterceptPayload("baton", SignBaton(baton, "a", "secret")), "a", "secret");
  CheckStep(verified.has_value(), "VerifyBaton");
  WAKEDB_CHECK(!verified || *verified == baton);

  const CheckpointCipher cipher("secret");
  const SessionCheckpoint checkpoint{.portable = {.pragmas = {{"foreign_keys", "0"}}}};
  const auto decrypted = cipher.DecryptCheckpoint(
      InterceptPayload("stream URL", cipher.EncryptCheckpoint(checkpoint, "a")), "a");
  CheckStep(decrypted.has_value(), "DecryptCheckpoint");
  WAKEDB_CHECK(!decrypted || *decrypted == checkpoint);
}

void ParseFrameBytes() {
  const Frame frame{FrameType::kRequest, 1, "payload", 2};
  std::string bytes;
  AppendFrame(bytes, frame);
  bytes = InterceptPayload("frame bytes", bytes);
  std::string_view input = bytes;
  const std::optional<Frame> parsed = ParseFrame(input).value_or(std::nullopt);
  CheckStep(parsed == frame, "ParseFrame");
}

void AssembleRecord() {
  static const LogRecord record{.payload = std::string(kFragmentBytes + 1, 'x')};
  RecordAssembler assembler;
  Result<RecordRef> assembled;
  for (const size_t offset : {size_t{0}, kFragmentBytes}) {
    const auto fragment = DeserializeValue<FragmentMessage>(
        InterceptPayload("fragment", SerializeValue(EncodeFragment(1, record, offset))),
        "fragment");
    if (fragment) assembled = assembler.AddFragment(*fragment);
  }
  CheckStep(assembled && *assembled && **assembled == record, "AddFragment");
}

// Needs no node, so it runs far more inputs per second than the other targets.
void RunTextTarget() {
  DecodeHranaJson(kSamplePipeline);
  DecodeHranaJson(kSampleCursor);
  for (const std::string& message : MakeSampleMessages()) DecodeHranaJson(message);
  ParseFrameBytes();
  if (!HasReplacedPayload()) AssembleRecord();
  if (!HasReplacedPayload()) VerifyTokens();
}

}  // namespace

const std::map<std::string, FuzzTarget>& GetFuzzTargets() {
  static const std::map<std::string, FuzzTarget> targets = {
      {"text",
       {RunTextTarget,
        {"json", "key", "claims", "jwt", "baton", "stream URL", "frame bytes", "fragment"}}},
      {"layer", {RunLayerTarget, {"page", "WKLY", "block", "interior"}}},
      {"cache", {RunCacheTarget, {"WKDC"}}},
      {"tiers", {RunTiersTarget, {"peer frame", "WKCS"}}},
      {"client", {RunClientTarget, {"request body", "message", "socket bytes"}}},
      {"storage",
       {RunStorageTarget,
        {"sqlite file", "compressed", "WKMF", "WKLY", "WKHS", "WKHR", "WKCT", "WKDR", "WKPN",
         "WKPK"}}},
      {"backup", {RunBackupTarget, {"WKBR", "WKBS", "WLOG"}}},
      {"cluster",
       {RunClusterTarget,
        {"peer frame", "compressed", "WLOG", "WTRM", "WKMF", "WKIT", "WKHB", "WKPH", "WKPP"}}}};
  return targets;
}

}  // namespace wakedb
