#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace wakedb {

// Returns one zstd frame.
std::string CompressBytes(std::string_view bytes, int level = 1);

// Returns one zstd frame that is almost only Huffman coding. For bytes with few distinct values and
// no real repetitions, it is shorter than one with matches and is decoded faster.
std::string CompressWithoutMatches(std::string_view bytes);

// Returns one zstd frame that refers to `prefix` where `bytes` repeat it.
std::string CompressWithPrefix(std::string_view bytes, std::string_view prefix);

// Fails with kCorrupt if `frame` is invalid or expands to more than `max_size` bytes. `prefix` is
// that of CompressWithPrefix().
Result<std::string> DecompressBytes(std::string_view frame, size_t max_size,
                                    std::string_view prefix = {});

// Returns false unless `frame` expands to exactly the size of `output`.
bool DecompressExactly(std::string_view frame, std::span<char> output);

}  // namespace wakedb
