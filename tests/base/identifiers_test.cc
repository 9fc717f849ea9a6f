#include "base/identifiers.h"

#include <absl/hash/hash.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace wakedb {
namespace {

template <typename Left, typename Right>
constexpr bool kIsAnyOperationAllowed =
    std::is_constructible_v<Left, Right> || std::is_assignable_v<Left&, Right> ||
    std::is_constructible_v<std::optional<Left>, std::optional<Right>> ||
    requires(Left left, Right right) { left == right; } ||
    requires(Left left, Right right) { left != right; } ||
    requires(Left left, Right right) { left < right; } ||
    requires(Left left, Right right) { left >= right; } ||
    requires(Left left, Right right) { left <=> right; } ||
    requires(Left left, Right right) { left + right; } ||
    requires(Left left, Right right) { left - right; } ||
    requires(Left left, Right right) { left += right; };

template <typename Left, typename... Right>
constexpr bool kIsDistinctFrom = std::ranges::none_of(
    std::array{kIsAnyOperationAllowed<Left, Right>..., kIsAnyOperationAllowed<Right, Left>...},
    std::identity());

static_assert(kIsDistinctFrom<Lsn, Epoch, SlotNumber, DatabaseId>);
static_assert(kIsDistinctFrom<Epoch, SlotNumber>);
static_assert(kIsDistinctFrom<DatabaseId, StorageId, StreamId>);
static_assert(kIsDistinctFrom<StorageId, StreamId>);
static_assert(!kIsDistinctFrom<Lsn, Lsn> && !kIsDistinctFrom<Lsn, uint64_t>);
static_assert(!kIsDistinctFrom<DatabaseId, UniqueId>);

// Arithmetic keeps the tag.
static_assert(std::same_as<decltype(Lsn() + 1), Lsn> && std::same_as<decltype(1 + Lsn()), Lsn>);
static_assert(std::same_as<decltype(Lsn() - 1), Lsn>);
static_assert(std::same_as<decltype(Lsn() - Lsn()), uint64_t>);

// Both are passed in registers.
static_assert(std::is_trivially_copyable_v<Lsn> && sizeof(Lsn) == 8);
static_assert(std::is_trivially_copyable_v<DatabaseId> && sizeof(DatabaseId) == 16);

TEST(TaggedNumberTest, ArithmeticMatchesUint64) {
  Lsn lsn = 5;
  EXPECT_EQ(lsn++, 5);
  EXPECT_EQ(++lsn, 7);
  EXPECT_EQ(lsn--, 7);
  EXPECT_EQ(--lsn, 5);
  EXPECT_EQ(lsn += 4, 9);
  EXPECT_EQ(lsn -= 2, 7);
  EXPECT_EQ(lsn - Lsn(3), 4u);
  EXPECT_LT(lsn, 8);
  EXPECT_EQ(Lsn() - 1, UINT64_MAX);
  EXPECT_EQ(std::numeric_limits<Lsn>::max(), UINT64_MAX);
}

TEST(TaggedNumberTest, EncodingHashAndTextMatchUint64) {
  for (const uint64_t value : std::initializer_list<uint64_t>{0, 127, 128, UINT64_MAX}) {
    EXPECT_EQ(SerializeValue(Lsn(value)), SerializeValue(value));
    EXPECT_EQ(DeserializeValue<Lsn>(SerializeValue(value), "LSN").value(), value);
    EXPECT_EQ(absl::HashOf(Lsn(value)), absl::HashOf(value));
    EXPECT_EQ(fmt::format("{0} {0:016x}", Lsn(value)), fmt::format("{0} {0:016x}", value));
  }
}

TEST(TaggedIdTest, EncodingHashAndTextMatchUniqueId) {
  const UniqueId id{0x0123456789abcdef, 42};
  EXPECT_EQ(SerializeValue(DatabaseId(id)), SerializeValue(id));
  EXPECT_EQ(DeserializeValue<DatabaseId>(SerializeValue(id), "id").value(), id);
  EXPECT_EQ(absl::HashOf(DatabaseId(id)), absl::HashOf(id));
  EXPECT_EQ(DatabaseId::ParseHex(id.ToString()), id);
  EXPECT_EQ(DatabaseId::ParseHex("42"), std::nullopt);
  EXPECT_EQ(GetInitialStorageId(id), id);
  EXPECT_EQ(GetUnrelocatedDatabaseId(id), id);
}

}  // namespace
}  // namespace wakedb
