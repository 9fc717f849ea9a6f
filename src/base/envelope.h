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

// Encodes a struct that declares WAKEDB_FIELDS and a static ObjectFormat kFormat.
template <typename T>
std::string EncodeObject(const T& value) {
  return EncodeEnvelope(T::kFormat, SerializeValue(value));
}

template <typename T>
Result<T> DecodeObject(std::string_view bytes, std::string_view key) {
  ASSIGN_OR_RETURN(const std::string_view payload, DecodeEnvelope(T::kFormat, bytes, key));
  return DeserializeValue<T>(payload, key);
}

}  // namespace wakedb
