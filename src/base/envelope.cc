#include "base/envelope.h"

#include "base/checksum.h"

namespace wakedb {
namespace {

constexpr size_t kMagicSize = 4;
constexpr size_t kOverheadSize = kMagicSize + sizeof(uint16_t) + sizeof(uint64_t);

}  // namespace

std::string EncodeEnvelope(const ObjectFormat& format, std::string_view payload) {
  WAKEDB_CHECK(format.magic.size() == kMagicSize);
  std::string bytes;
  bytes.reserve(payload.size() + kOverheadSize);
  bytes.append(format.magic);
  AppendFixed(bytes, format.version);
  bytes.append(payload);
  AppendFixed(bytes, ComputeChecksum(bytes));
  return bytes;
}

Result<std::string_view> DecodeEnvelope(const ObjectFormat& format, std::string_view bytes,
                                        std::string_view key) {
  ASSIGN_OR_RETURN(const VersionedPayload payload,
                   DecodeVersionedEnvelope(format, format.version, bytes, key));
  return payload.bytes;
}

Result<VersionedPayload> DecodeVersionedEnvelope(const ObjectFormat& format, uint16_t max_version,
                                                 std::string_view bytes, std::string_view key) {
  ByteReader reader(bytes);
  if (bytes.size() < kOverheadSize || reader.ReadBytes(kMagicSize) != format.magic) {
    return MakeError(ErrorCode::kCorrupt, "object {} has no {} header", key, format.magic);
  }
  const auto version = reader.ReadFixed<uint16_t>();
  const std::string_view payload = reader.ReadBytes(bytes.size() - kOverheadSize);
  bytes.remove_suffix(sizeof(uint64_t));
  if (reader.ReadFixed<uint64_t>() != ComputeChecksum(bytes)) {
    return MakeError(ErrorCode::kCorrupt, "object {} has a checksum mismatch", key);
  }
  if (version < format.version || version > max_version) {
    return MakeError(ErrorCode::kCorrupt,
                     "object {} has format version {}; this release reads {} to {}", key, version,
                     format.version, max_version);
  }
  return VersionedPayload{version, payload};
}

}  // namespace wakedb
