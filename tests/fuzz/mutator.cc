#include "tests/fuzz/mutator.h"

#include "base/encoding.h"
#include "tests/fuzz/payloads.h"

namespace wakedb {
namespace {

constexpr std::string_view kJsonValues[] = {"null",  "true", "-1", "0",     "4294967296",
                                            "1e999", "[]",   "{}", R"("")", R"("\ud800")"};

// Keeps the following fields decodable, which a change of single bytes rarely does.
void ReplaceVarint(std::string& input, size_t offset, std::mt19937_64& random) {
  while (offset > kPayloadIndexSize && (input[offset - 1] & 0x80) != 0) --offset;
  ByteReader reader(std::string_view(input).substr(offset));
  const uint64_t candidates[] = {reader.ReadVarint(), 0, uint64_t{1} << 31, uint64_t{1} << 32,
                                 uint64_t{1} << random() % 64};
  const uint64_t value = candidates[random() % std::size(candidates)];
  std::string encoded;
  AppendVarint(encoded, value + random() % 3 - 1);
  input.replace(offset, input.size() - offset - reader.GetRemaining().size(), encoded);
}

void ReplaceJsonValue(std::string& input, size_t offset, std::mt19937_64& random) {
  const size_t colon = input.find(':', offset);
  if (colon == std::string::npos) return;
  input.replace(colon + 1, input.find_first_of(",}", colon) - colon - 1,
                kJsonValues[random() % std::size(kJsonValues)]);
}

void ApplyEdit(std::string& input, std::mt19937_64& random) {
  if (input.size() <= kPayloadIndexSize) input.resize(kPayloadIndexSize + 1);
  const size_t size = input.size() - kPayloadIndexSize;
  // Headers are at the start of a large payload.
  const size_t range = random() % 2 == 0 ? size : std::min<size_t>(size, 128);
  size_t offset = kPayloadIndexSize + random() % range;
  // Prefers the last byte of a varint, so that long random ids do not get most of the edits.
  for (int attempt = 0; attempt < 4 && (input[offset] & 0x80) != 0; ++attempt) {
    offset = kPayloadIndexSize + random() % range;
  }
  const size_t length = 1 + random() % 32;
  switch (random() % 12) {
    case 0:
      input.resize(offset);
      break;
    case 1:
      input.erase(offset, length);
      break;
    case 2:
      input.insert(offset, input.substr(kPayloadIndexSize + random() % size, length));
      break;
    case 3:
      input[offset] = static_cast<char>(random());
      break;
    case 4:
    case 5:
      input[offset] ^= 1 << random() % 8;
      break;
    default:
      (input[kPayloadIndexSize] == '{' ? ReplaceJsonValue : ReplaceVarint)(input, offset, random);
  }
}

}  // namespace

void MutateInput(std::string& input, std::mt19937_64& random) {
  constexpr int kEditCounts[] = {1, 1, 1, 2, 3};
  for (int count = kEditCounts[random() % std::size(kEditCounts)]; count > 0; --count) {
    ApplyEdit(input, random);
  }
}

}  // namespace wakedb
