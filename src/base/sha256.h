#pragma once

#include <array>
#include <string_view>

namespace wakedb {

struct Sha256Digest {
  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  std::array<unsigned char, 32> bytes{};
};

Sha256Digest ComputeSha256(std::string_view message);
Sha256Digest ComputeHmacSha256(std::string_view key, std::string_view message);

// Takes a time that depends only on the sizes, for comparing MACs.
bool AreEqualInConstantTime(std::string_view left, std::string_view right);

}  // namespace wakedb
