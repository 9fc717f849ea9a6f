#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/serialization.h"

namespace wakedb {

// A kind of stored object. Its envelope is: magic (4 bytes), version (2), payload, and the
// checksum (8) of everything before it.
struct ObjectFormat {
  std::string_view magic;
  uint16_t version = 0;
};

std::string EncodeEnvelope(const ObjectFormat& format, std::string_view payload);

// Returns the payload as a view into `bytes`, or kCorrupt with a message that names `key`.
Result<std::string_view> DecodeEnvelope(const ObjectFormat& format, std::string_view bytes,
                                        std::string_view key);

struct VersionedPayload {
  uint16_t version = 0;
  std::string_view bytes;
};

// Like DecodeEnvelope(), but accepts each version from `format.version` to `max_version`.
Result<VersionedPayload> DecodeVersionedEnvelope(const ObjectFormat& format, uint16_t max_version,
                                                 std::string_view bytes, std::string_view key);

// Encodes a struct that declares WAKEDB_FIELDS and a static ObjectFormat kFormat. The version is
// that of kFormat plus the number of levels by which the payload's last trailer exceeds level 1.
template <typename T>
std::string EncodeObject(const T& value) {
  ObjectFormat format = T::kFormat;
  std::string payload = SerializeValue(value, FormatLevel::kV1);
  format.version +=
      std::to_underlying(internal::AppendTrailers(payload, FormatLevel::kNewest, value)) - 1;
  return EncodeEnvelope(format, payload);
}

template <typename T>
Result<T> DecodeObject(std::string_view bytes, std::string_view key) {
  constexpr uint16_t kMaxVersion =
      T::kFormat.version + std::to_underlying(internal::kHighestLevel<T>) - 1;
  ASSIGN_OR_RETURN(const VersionedPayload payload,
                   DecodeVersionedEnvelope(T::kFormat, kMaxVersion, bytes, key));
  return DeserializeValue<T>(payload.bytes, key);
}

}  // namespace wakedb
