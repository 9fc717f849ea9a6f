#pragma once

// A fuzz target is a deterministic run of the product. An input replaces one of the payloads that
// the run produces, before it is compressed, checksummed or signed. The product then decodes and
// uses it. An input is the payload's index (2 bytes) followed by the replacement.

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace wakedb {

inline constexpr size_t kPayloadIndexSize = sizeof(uint16_t);

struct FuzzTarget {
  void (*run)();
  // The kinds of payload that an input can replace. The kind of an envelope is its magic.
  std::set<std::string_view> kinds;
};

// Returns `payload`, or its replacement. `variant` separates the formats within one kind.
// EncodeEnvelope(), CompressBytes() and AppendFrame() call it too.
std::string InterceptPayload(std::string_view kind, std::string_view payload, uint64_t variant = 0);

bool HasReplacedPayload();

// Aborts if `step` failed although no payload has been replaced yet.
void CheckStep(bool has_succeeded, std::string_view step, std::string_view response = "");

// Returns the inputs that replace each payload by itself, grouped by kind and variant. Aborts if
// the target does not produce one of its kinds.
std::map<std::string, std::vector<std::string>> RecordSeedInputs(const FuzzTarget& target);

// Returns whether every step succeeded.
bool RunInput(const FuzzTarget& target, std::string_view input);

}  // namespace wakedb
