#include "server/hrana/response_memory.h"

#include <fmt/format.h>
#include <simdjson.h>

#include "runtime/runtime.h"
#include "sql/results.h"

namespace wakedb {
namespace {

size_t EstimateStringBytes(std::string_view text) {
  size_t size_bytes = text.size();
  size_t non_ascii_count = 0;
  const auto count_bytes = [&](auto bytes) {
    uint8_t escape_bytes = 0;
    uint8_t high_bit_count = 0;
    for (const unsigned char byte : bytes) {
      escape_bytes += (byte < 0x20 ? 5 : 0) + (byte == '"' ? 1 : 0) + (byte == '\\' ? 1 : 0);
      high_bit_count += byte >> 7;
    }
    size_bytes += escape_bytes;
    non_ascii_count += high_bit_count;
  };
  // The compiler vectorizes a loop of constant length, whose sums fit a byte.
  constexpr size_t kChunkBytes = 32;
  std::span<const char> remaining = text;
  for (; remaining.size() >= kChunkBytes; remaining = remaining.subspan(kChunkBytes))
    count_bytes(remaining.first<kChunkBytes>());
  count_bytes(remaining);
  // U+FFFD has 3 bytes.
  const bool is_valid = non_ascii_count == 0 || simdjson::validate_utf8(text);
  return is_valid ? size_bytes : size_bytes + 2 * non_ascii_count;
}

// The constants are the sizes of the field names and punctuation in result_encoder.cc.
size_t EstimateValueBytes(const ValueView& value) {
  if (const auto* integer = std::get_if<int64_t>(&value))
    return 30 + fmt::format_int(*integer).size();
  if (const auto* text = std::get_if<std::string_view>(&value))
    return 27 + EstimateStringBytes(*text);
  if (const auto* blob = std::get_if<BlobView>(&value)) return 32 + blob->bytes.size() / 3 * 4;
  return std::holds_alternative<double>(value) ? 56 : 16;
}

class JsonSizeEstimator final : public ResultVisitor {
 public:
  size_t GetSizeBytes() const { return size_bytes_; }

  void VisitStepBegin(uint32_t) override { AddBytes(128); }
  void VisitColumns(std::span<const ColumnView> columns) override {
    for (const auto& [name, declared_type] : columns)
      AddBytes(32 + EstimateStringBytes(name) + EstimateStringBytes(declared_type.value_or("")));
  }
  void VisitRow(std::span<const ValueView> values) override {
    AddBytes(24);
    for (const ValueView& value : values) AddBytes(EstimateValueBytes(value));
  }
  void VisitDescription(const StatementDescription& description) override {
    for (const auto& name : description.parameter_names)
      AddBytes(16 + (name ? EstimateStringBytes(*name) : 0));
  }
  void VisitStepEnd(const StepSummary&) override { AddBytes(256); }
  void VisitStepError(std::string_view code, std::string_view message) override {
    AddBytes(64 + code.size() + EstimateStringBytes(message));
  }

 private:
  void AddBytes(size_t size_bytes) {
    constexpr size_t kBytesPerYield = 2 * kMiB;
    size_bytes_ += size_bytes;
    if (size_bytes_ % kBytesPerYield < size_bytes) YieldFiber();
  }

  size_t size_bytes_ = 0;
};

}  // namespace

size_t EstimateJsonBytes(std::string_view events) {
  JsonSizeEstimator estimator;
  std::ignore = DecodeResults(events, estimator);  // The encoder reports malformed events.
  return estimator.GetSizeBytes();
}

Status ReserveResponseMemory(MemoryReservation& reservation, size_t json_bytes,
                             const Program& program) {
  Status status = reservation.GrowTo(json_bytes);
  if (status) return {};
  if (!IsStatelessRead(program)) {
    if (json_bytes <= MemoryReservation::kExemptBytes) return {};
    return MakeError(ErrorCode::kOutcomeUnknown, "response dropped: {}", status.error().message);
  }
  if (json_bytes <= GetRuntime().GetMemoryBudget().GetThresholdBytes(MemoryBudget::kCacheGrowth))
    return status;
  return MakeError(
      ErrorCode::kLimitExceeded,
      "the response needs {} bytes, too many for memory_limit: select fewer rows or use a cursor",
      json_bytes);
}

}  // namespace wakedb
