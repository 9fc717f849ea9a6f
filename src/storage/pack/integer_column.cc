#include "storage/pack/integer_column.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/serialization.h"

namespace wakedb {
namespace {

enum ColumnFlag : uint8_t { kHoldsDifferences = 1, kHoldsRuns = 2 };

// Runs of this mean length take about as many bytes as entropy coding, and far less time.
constexpr size_t kMinMeanRunLength = 32;

// A symbol is the bit width of a deviation and its second highest bit. Lower bits are not modelled.
constexpr size_t kSymbolCount = 128;
constexpr int kScaleBits = 8;
constexpr uint32_t kTotalFrequency = 1 << kScaleBits;
// The coder is range ANS with a 32-bit state, which is renormalized by 16-bit words.
constexpr int kWordBits = 16;
constexpr uint32_t kMinState = 1 << kWordBits;

using SymbolTable = std::array<uint32_t, kSymbolCount>;

uint8_t ComputeSymbol(uint64_t deviation) {
  const int low_bit_count = std::bit_width(deviation | 3) - 2;
  return 2 * low_bit_count + (deviation >> low_bit_count);
}

int GetLowBitCount(uint8_t symbol) { return std::max(symbol / 2, 1) - 1; }

// The zigzag distances of values from their approximate median.
struct Deviations {
  explicit Deviations(std::span<const uint64_t> input) : values(input.size()) {
    std::array<int64_t, 9> sample{};
    for (size_t i = 0; i < sample.size(); ++i) {
      sample[i] = input[i * input.size() / sample.size()];
    }
    std::ranges::sort(sample);
    // The members could alias `values`.
    const uint64_t median = sample[sample.size() / 2];
    size_t total_width = 0;
    for (size_t i = 0; i < input.size(); ++i) {
      values[i] = EncodeZigzag(input[i] - median);
      total_width += std::bit_width(2 * values[i] + 1);
    }
    center = median;
    bit_count = total_width;
  }

  IntegerColumn values;
  uint64_t center = 0;
  size_t bit_count = 0;
};

// The result sums to kTotalFrequency, and each frequency fits in a byte.
SymbolTable ComputeFrequencies(std::span<const uint64_t> deviations) {
  SymbolTable frequencies{};
  for (const uint64_t deviation : deviations) ++frequencies[ComputeSymbol(deviation)];
  // At least two symbols occur: 0 for the center, and another because the column is not constant.
  const size_t shared_total = kTotalFrequency - kSymbolCount + std::ranges::count(frequencies, 0);
  size_t cumulative_count = 0;
  size_t previous_share = 0;
  for (uint32_t& frequency : frequencies) {
    if (frequency == 0) continue;
    cumulative_count += frequency;
    const size_t share = cumulative_count * shared_total / deviations.size();
    frequency = 1 + share - std::exchange(previous_share, share);
  }
  return frequencies;
}

void AppendDeviations(std::string& output, std::span<const uint64_t> deviations) {
  const SymbolTable frequencies = ComputeFrequencies(deviations);
  SymbolTable starts{};
  for (uint32_t symbol = 0, next_symbol = 0, start = 0; start < kTotalFrequency; ++symbol) {
    if (frequencies[symbol] == 0) continue;
    if (symbol > next_symbol) output += {'\0', static_cast<char>(symbol - next_symbol)};
    output += static_cast<char>(frequencies[symbol]);
    next_symbol = symbol + 1;
    starts[symbol] = std::exchange(start, start + frequencies[symbol]);
  }
  std::vector<uint16_t> words;
  words.reserve(deviations.size());
  uint32_t state = kMinState;
  const auto renormalize = [&](uint32_t frequency, int scale_bits) {
    if (state >> (32 - scale_bits) < frequency) return;
    words.push_back(state);
    state >>= kWordBits;
  };
  // The decoder reads in the opposite order.
  for (uint64_t deviation : std::views::reverse(deviations)) {
    const uint8_t symbol = ComputeSymbol(deviation);
    for (int remaining_bits = GetLowBitCount(symbol); remaining_bits > 0;) {
      const int bit_count = (remaining_bits - 1) % kWordBits + 1;
      renormalize(1, bit_count);
      state = state << bit_count | (deviation & ((1U << bit_count) - 1));
      deviation >>= bit_count;
      remaining_bits -= bit_count;
    }
    const uint32_t frequency = frequencies[symbol];
    renormalize(frequency, kScaleBits);
    state = (state / frequency << kScaleBits) + state % frequency + starts[symbol];
  }
  AppendFixed(output, state);
  for (const uint16_t word : std::views::reverse(words)) AppendFixed(output, word);
}

void ReadDeviations(ByteReader& input, std::span<uint64_t> deviations) {
  ByteReader reader = input;  // Unlike `input`, it cannot alias `deviations`.
  std::array<uint8_t, kSymbolCount> frequencies{};
  std::array<uint8_t, kSymbolCount> starts{};
  std::array<uint8_t, kTotalFrequency> symbols{};
  for (size_t symbol = 0, start = 0; start < kTotalFrequency; ++symbol) {
    auto frequency = reader.ReadFixed<uint8_t>();
    if (frequency == 0) {
      symbol += reader.ReadFixed<uint8_t>();
      frequency = reader.ReadFixed<uint8_t>();
    }
    if (symbol >= kSymbolCount || start + frequency > kTotalFrequency) {
      input.MarkFailed();
      return;
    }
    std::fill_n(&symbols[start], frequency, symbol);
    frequencies[symbol] = frequency;
    starts[symbol] = std::exchange(start, start + frequency);
  }
  auto state = reader.ReadFixed<uint32_t>();
  // Whether a word is needed is unpredictable, so one is always loaded: past the end, the last one.
  const std::string_view words = reader.GetRemaining().size() < sizeof(uint16_t)
                                     ? std::string_view("\0", sizeof(uint16_t))
                                     : reader.GetRemaining();
  size_t offset = 0;
  const auto renormalize = [&] {
    const char* const word = words.data() + std::min(offset, words.size() - sizeof(uint16_t));
    const uint32_t mask = -static_cast<uint32_t>(state < kMinState);
    state = state << (kWordBits & mask) |
            (ByteReader({word, sizeof(uint16_t)}).ReadFixed<uint16_t>() & mask);
    offset += sizeof(uint16_t) & mask;
  };
  for (uint64_t& deviation : deviations) {
    const uint32_t slot = state % kTotalFrequency;
    const uint8_t symbol = symbols[slot];
    state = frequencies[symbol] * (state >> kScaleBits) + slot - starts[symbol];
    renormalize();
    deviation = symbol - 2 * GetLowBitCount(symbol);
    for (int remaining_bits = GetLowBitCount(symbol); remaining_bits > 0;) {
      const int bit_count = std::min(remaining_bits, kWordBits);
      deviation = deviation << bit_count | (state & ((1U << bit_count) - 1));
      state >>= bit_count;
      renormalize();
      remaining_bits -= bit_count;
    }
  }
  reader.ReadBytes(offset);
  input = reader;
}

// Returns false, and appends nothing, if the runs are short.
bool AppendRuns(std::string& output, uint8_t flags, std::span<const uint64_t> values) {
  size_t remaining_run_count = 3 + values.size() / kMinMeanRunLength;
  const size_t original_size = output.size();
  AppendFixed<uint8_t>(output, flags | kHoldsRuns);
  for (; !values.empty() && remaining_run_count > 0; --remaining_run_count) {
    const auto last = std::ranges::adjacent_find(values, std::not_equal_to());
    const size_t length = std::min<size_t>(last - values.begin() + 1, values.size());
    AppendVarint(output, EncodeZigzag(values.front()));
    AppendVarint(output, length - 1);
    values = values.subspan(length);
  }
  if (!values.empty()) output.resize(original_size);
  return values.empty();
}

void ReadRuns(ByteReader& reader, std::span<uint64_t> values) {
  while (!values.empty()) {
    const uint64_t value = reader.ReadSignedVarint();
    const size_t length = 1 + ReadBoundedVarint(reader, values.size() - 1);
    std::ranges::fill(values.first(length), value);
    values = values.subspan(length);
  }
}

}  // namespace

void AppendIntegerColumn(std::string& output, std::span<const uint64_t> values) {
  if (values.empty() || AppendRuns(output, 0, values)) return;
  IntegerColumn differences(values.size());
  std::adjacent_difference(values.begin(), values.end(), differences.begin());
  if (AppendRuns(output, kHoldsDifferences, differences)) return;
  const Deviations absolute(values);
  const Deviations relative(differences);
  const bool holds_differences = relative.bit_count < absolute.bit_count;
  const Deviations& deviations = holds_differences ? relative : absolute;
  AppendFixed<uint8_t>(output, holds_differences ? kHoldsDifferences : 0);
  AppendVarint(output, EncodeZigzag(deviations.center));
  AppendDeviations(output, deviations.values);
}

IntegerColumn ReadIntegerColumn(ByteReader& reader, size_t value_count) {
  IntegerColumn values(value_count);
  if (values.empty()) return values;
  const auto flags = reader.ReadFixed<uint8_t>();
  if ((flags & kHoldsRuns) != 0) {
    ReadRuns(reader, values);
  } else {
    const uint64_t center = reader.ReadSignedVarint();
    ReadDeviations(reader, values);
    for (uint64_t& value : values) value = center + DecodeZigzag(value);
  }
  if ((flags & kHoldsDifferences) != 0) {
    std::partial_sum(values.begin(), values.end(), values.begin());
  }
  return values;
}

}  // namespace wakedb
