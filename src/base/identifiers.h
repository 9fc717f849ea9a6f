#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/serialization.h"
#include "base/tagged_number.h"

namespace wakedb {

// Log sequence number: each commit of a database adds 1.
using Lsn = TaggedNumber<struct LsnTag>;
// Ownership period of a database: each claim adds 1.
using Epoch = TaggedNumber<struct EpochTag>;
// Position in a log stream, from 0.
using SlotNumber = TaggedNumber<struct SlotNumberTag>;
// SQLite page number, from 1.
using PageNumber = uint32_t;

// A random 128-bit identifier that is never reused. All zeros means "none".
struct UniqueId {
  uint64_t high = 0;
  uint64_t low = 0;

  // Accepts exactly the output of ToString(): 32 lowercase hexadecimal digits.
  static std::optional<UniqueId> ParseHex(std::string_view text);
  std::string ToString() const;

  auto operator<=>(const UniqueId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const UniqueId& id) {
    return State::combine(std::move(state), id.high, id.low);
  }
};

template <>
struct Codec<UniqueId> {
  static void Write(std::string& output, const UniqueId& id) {
    AppendFixed(output, id.high);
    AppendFixed(output, id.low);
  }
  static void Read(ByteReader& reader, UniqueId& id) {
    id = {reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>()};
  }
};

// A UniqueId of the kind that `Tag` names. It converts to and from UniqueId, but assignment and
// comparison across tags do not compile.
template <typename Tag>
struct TaggedId : UniqueId {
  constexpr TaggedId() = default;
  constexpr TaggedId(uint64_t high_bits, uint64_t low_bits) : UniqueId{high_bits, low_bits} {}
  constexpr TaggedId(std::same_as<UniqueId> auto id) : UniqueId(id) {}

  static std::optional<TaggedId> ParseHex(std::string_view text) {
    return UniqueId::ParseHex(text);
  }
};

// Without these, both operands would convert to UniqueId.
template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
bool operator==(const TaggedId<LeftTag>&, const TaggedId<RightTag>&) = delete;
template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
std::strong_ordering operator<=>(const TaggedId<LeftTag>&, const TaggedId<RightTag>&) = delete;

template <typename Tag>
struct Codec<TaggedId<Tag>> : Codec<UniqueId> {};

// A database that is deleted and created again under the same name gets a new id.
using DatabaseId = TaggedId<struct DatabaseIdTag>;
// Names the objects of a database in one bucket. It is the database's id until the first
// relocation, and each relocation assigns a new one (M1).
using StorageId = TaggedId<struct StorageIdTag>;
using StreamId = TaggedId<struct StreamIdTag>;

// The storage id that a database has from its creation until its first relocation.
constexpr StorageId GetInitialStorageId(DatabaseId id) { return {id.high, id.low}; }
// The inverse of GetInitialStorageId. The result names no database if a relocation assigned `id`.
constexpr DatabaseId GetUnrelocatedDatabaseId(StorageId id) { return {id.high, id.low}; }

// Accepts 1 to 128 characters from [A-Za-z0-9_-]. `kind` ("database", "region") is for the error.
Status ValidateName(std::string_view kind, std::string_view name);

// A heartbeat that names one stream of a group names all of them.
inline bool AreInSameStreamGroup(StreamId left, StreamId right) { return left.high == right.high; }

}  // namespace wakedb
