#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <limits>

#include "base/serialization.h"

namespace wakedb {

// A position in the sequence that `Tag` names. It converts to and from plain integers, but
// assignment, comparison and arithmetic across tags do not compile. Position plus or minus integer
// is a position, and the difference of two positions is a uint64_t. Its encoding, hash and text
// are those of uint64_t.
template <typename Tag>
class TaggedNumber {
 public:
  constexpr TaggedNumber() = default;
  constexpr TaggedNumber(std::integral auto value) : value_(value) {}
  constexpr operator uint64_t() const { return value_; }
  constexpr uint64_t GetValue() const { return value_; }

  constexpr TaggedNumber& operator+=(std::integral auto count) { return *this = value_ + count; }
  constexpr TaggedNumber& operator-=(std::integral auto count) { return *this = value_ - count; }
  constexpr TaggedNumber& operator++() { return *this += 1; }
  constexpr TaggedNumber& operator--() { return *this -= 1; }
  constexpr TaggedNumber operator++(int) { return value_++; }
  constexpr TaggedNumber operator--(int) { return value_--; }

  constexpr TaggedNumber operator+(std::integral auto count) const { return value_ + count; }
  constexpr TaggedNumber operator-(std::integral auto count) const { return value_ - count; }
  constexpr uint64_t operator-(TaggedNumber other) const { return value_ - other.value_; }
  friend constexpr TaggedNumber operator+(std::integral auto count, TaggedNumber position) {
    return position + count;
  }

  constexpr bool operator==(const TaggedNumber&) const = default;
  constexpr auto operator<=>(const TaggedNumber&) const = default;
  constexpr bool operator==(std::integral auto other) const {
    return value_ == static_cast<uint64_t>(other);
  }
  constexpr auto operator<=>(std::integral auto other) const {
    return value_ <=> static_cast<uint64_t>(other);
  }

  template <typename State>
  friend State AbslHashValue(State state, TaggedNumber number) {
    return State::combine(std::move(state), number.value_);
  }

 private:
  uint64_t value_ = 0;
};

// Without these, both operands would convert to uint64_t.
template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
bool operator==(TaggedNumber<LeftTag>, TaggedNumber<RightTag>) = delete;
template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
std::strong_ordering operator<=>(TaggedNumber<LeftTag>, TaggedNumber<RightTag>) = delete;
template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
void operator-(TaggedNumber<LeftTag>, TaggedNumber<RightTag>) = delete;
template <typename LeftTag, typename RightTag>
void operator+(TaggedNumber<LeftTag>, TaggedNumber<RightTag>) = delete;

template <typename Tag>
struct Codec<TaggedNumber<Tag>> {
  static void Write(std::string& output, TaggedNumber<Tag> number) { AppendVarint(output, number); }
  static void Read(ByteReader& reader, TaggedNumber<Tag>& number) { number = reader.ReadVarint(); }
};

}  // namespace wakedb

template <typename Tag>
struct fmt::formatter<wakedb::TaggedNumber<Tag>> : fmt::formatter<uint64_t> {};

// The primary template would return 0 from max().
template <typename Tag>
struct std::numeric_limits<wakedb::TaggedNumber<Tag>> : std::numeric_limits<uint64_t> {
  static constexpr wakedb::TaggedNumber<Tag> min() { return 0; }
  static constexpr wakedb::TaggedNumber<Tag> max() { return UINT64_MAX; }
};
