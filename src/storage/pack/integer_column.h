#pragma once

// Entropy coding of short lists of integers. zstd needs about twice the bytes for the few hundred
// values of a page. See docs/formats/storage.md and journal/wake-pack.md.

#include <span>
#include <string>
#include <vector>

#include "base/encoding.h"

namespace wakedb {

// Arithmetic on the values wraps around, so they may also be signed.
using IntegerColumn = std::vector<uint64_t>;

// Does not store the number of values.
void AppendIntegerColumn(std::string& output, std::span<const uint64_t> values);

// Returns `value_count` values even if `reader` fails, so the caller bounds that count.
IntegerColumn ReadIntegerColumn(ByteReader& reader, size_t value_count);

}  // namespace wakedb
