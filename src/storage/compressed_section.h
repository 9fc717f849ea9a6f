#pragma once

// History entries and inherited tails store a serialized value as a zstd frame in an envelope.

#include <span>

#include "base/compression.h"
#include "base/envelope.h"
#include "log/record.h"

namespace wakedb {

inline size_t SumPayloadBytes(std::span<const RecordRef> records) {
  size_t payload_bytes = 0;
  for (const RecordRef& record : records) payload_bytes += record->payload.size();
  return payload_bytes;
}

// The encoding of std::vector<LogRecord>, without copying the records.
inline std::string SerializeRecords(std::span<const RecordRef> records) {
  std::string fields = SerializeValue(records.size());
  fields.reserve(SumPayloadBytes(records) + records.size() * sizeof(LogRecord));
  for (const RecordRef& record : records) WriteFields(fields, *record);
  return fields;
}

template <typename T>
Result<T> DecodeCompressedSection(const ObjectFormat& format, std::string_view bytes,
                                  std::string_view key) {
  constexpr size_t kMaxSectionBytes = 4 * kGiB;
  ASSIGN_OR_RETURN(const std::string_view frame, DecodeEnvelope(format, bytes, key));
  ASSIGN_OR_RETURN(const std::string fields, DecompressBytes(frame, kMaxSectionBytes));
  return DeserializeValue<T>(fields, key);
}

}  // namespace wakedb
