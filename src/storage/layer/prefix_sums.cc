#include "storage/layer/prefix_sums.h"

#include <array>

#include "base/compression.h"

namespace wakedb {
namespace {

constexpr size_t kValuesPerCheckpoint = 64;
constexpr size_t kMinCompressedBytes = 24;
constexpr int kRepetitionLevel = 7;

// The sum of the first `count` signed bytes of `chunk`, which has kValuesPerCheckpoint. The
// compiler vectorizes only a loop of fixed length.
int16_t SumChunk(const char* chunk, uint8_t count) {
  int16_t sum = 0;
  for (uint8_t i = 0; i < kValuesPerCheckpoint; ++i) {
    const auto value = static_cast<int8_t>(chunk[i] & (i < count ? -1 : 0));
    sum = static_cast<int16_t>(sum + value);
  }
  return sum;
}

}  // namespace

void AppendSection(std::string& output, std::string_view bytes) {
  std::string smallest(bytes);
  if (bytes.size() >= kMinCompressedBytes) {
    for (const std::string& frame :
         {CompressWithoutMatches(bytes), CompressBytes(bytes, kRepetitionLevel)}) {
      if (frame.size() < smallest.size()) smallest = frame;
    }
  }
  AppendVarint(output, 2 * smallest.size() + (smallest.size() < bytes.size()));
  output += smallest;
}

std::string ReadSection(ByteReader& reader, size_t max_size) {
  const uint64_t header = reader.ReadVarint();
  const std::string_view bytes = reader.ReadBytes(header / 2);
  Result<std::string> section =
      header % 2 == 0 ? std::string(bytes) : DecompressBytes(bytes, max_size);
  if (section && section->size() <= max_size) return *std::move(section);
  reader.MarkFailed();
  return {};
}

void PrefixSums::AppendValues(std::string& output, std::span<const int16_t> values) {
  const PrefixSums sums(values);
  AppendSection(output, sums.low_bytes_);
  AppendSection(output, sums.high_bytes_);
}

PrefixSums::PrefixSums(std::span<const int16_t> values) {
  for (const int16_t value : values) {
    low_bytes_ += static_cast<char>(value);
    high_bytes_ += static_cast<char>((value - static_cast<int8_t>(value)) / 256);
  }
  high_bytes_.erase(high_bytes_.find_last_not_of('\0') + 1);
  BuildCheckpoints();
}

PrefixSums::PrefixSums(ByteReader& reader, size_t value_count)
    : low_bytes_(ReadSection(reader, value_count)), high_bytes_(ReadSection(reader, value_count)) {
  if (low_bytes_.size() != value_count) reader.MarkFailed();
  BuildCheckpoints();
}

inline int64_t PrefixSums::SumValues(size_t first_index, size_t count) const {
  const auto sum_bytes = [&](const std::string& bytes) {
    if (first_index >= bytes.size()) return int16_t{0};
    if (bytes.size() - first_index >= kValuesPerCheckpoint)
      return SumChunk(&bytes[first_index], count);
    std::array<char, kValuesPerCheckpoint> last_chunk{};
    bytes.copy(last_chunk.data(), last_chunk.size(), first_index);
    return SumChunk(last_chunk.data(), count);
  };
  return sum_bytes(low_bytes_) + int64_t{256} * sum_bytes(high_bytes_);
}

void PrefixSums::BuildCheckpoints() {
  checkpoints_.resize(low_bytes_.size() / kValuesPerCheckpoint + 1);
  for (size_t i = 1; i < checkpoints_.size(); ++i) {
    checkpoints_[i] =
        checkpoints_[i - 1] + SumValues((i - 1) * kValuesPerCheckpoint, kValuesPerCheckpoint);
  }
}

int64_t PrefixSums::GetSum(size_t count) const {
  const size_t remainder = count % kValuesPerCheckpoint;
  return checkpoints_[count / kValuesPerCheckpoint] + SumValues(count - remainder, remainder);
}

size_t PrefixSums::GetMemoryBytes() const {
  return low_bytes_.capacity() + high_bytes_.capacity() + checkpoints_.size() * sizeof(int64_t);
}

}  // namespace wakedb
