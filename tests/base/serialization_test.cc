#include "base/serialization.h"

#include <rapidcheck.h>

#include "base/compression.h"
#include "base/envelope.h"
#include "base/identifiers.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

struct Sample {
  static constexpr ObjectFormat kFormat = {"TEST", 1};

  UniqueId id;
  int64_t number = 0;
  std::vector<std::string> names;
  std::optional<std::variant<std::monostate, uint32_t>> choice;

  bool operator==(const Sample&) const = default;
  WAKEDB_FIELDS(id, number, names, choice)
};

TEST(Serialization, RoundTripsAndRejectsEveryTruncation) {
  EXPECT_TRUE(rc::check([](uint64_t id, int64_t number, const std::vector<std::string>& names) {
    const Sample sample{{id, ~id}, number, names, static_cast<uint32_t>(id)};
    const std::string bytes = SerializeValue(sample);
    RC_ASSERT(DeserializeValue<Sample>(bytes, "sample").value() == sample);
    const size_t size = *rc::gen::inRange<size_t>(0, bytes.size());
    RC_ASSERT(
        DeserializeValue<Sample>(bytes.substr(0, size), "sample").HasError(ErrorCode::kCorrupt));
  }));
}

TEST(Serialization, RejectsOutOfRangeValues) {
  EXPECT_ERROR(DeserializeValue<uint8_t>(SerializeValue(256U), "byte"), ErrorCode::kCorrupt);
  EXPECT_ERROR(DeserializeValue<ErrorCode>(SerializeValue(99U), "code"), ErrorCode::kCorrupt);
}

TEST(Envelope, DetectsEveryChangedByteAndNamesTheKey) {
  const std::string bytes = EncodeObject(Sample{.names = {"a", "b"}});
  EXPECT_OK(DecodeObject<Sample>(bytes, "key"));
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_ERROR(DecodeObject<Sample>(damaged, "some/key"), ErrorCode::kCorrupt, "some/key");
  }
}

TEST(Envelope, RejectsUnknownVersion) {
  EXPECT_ERROR(DecodeObject<Sample>(EncodeEnvelope({"TEST", 2}, ""), "key"), ErrorCode::kCorrupt,
               "format version 2");
}

TEST(Compression, RoundTripsWithinTheSizeLimit) {
  const std::string bytes(1000, 'x');
  EXPECT_EQ(DecompressBytes(CompressBytes(bytes), 1000).value(), bytes);
  EXPECT_ERROR(DecompressBytes(CompressBytes(bytes), 999), ErrorCode::kCorrupt);
  EXPECT_ERROR(DecompressBytes("not zstd", 1000), ErrorCode::kCorrupt);
}

TEST(Identifiers, ValidatesNamesAndHexadecimalIds) {
  const UniqueId id{1, ~uint64_t{0}};
  EXPECT_EQ(UniqueId::ParseHex(id.ToString()), id);
  EXPECT_EQ(UniqueId::ParseHex(std::string(32, 'g')), std::nullopt);
  EXPECT_OK(ValidateName("database", std::string(128, 'a')));
  for (const std::string& name : {std::string(), std::string(129, 'a'), std::string("a/b")}) {
    EXPECT_ERROR(ValidateName("database", name), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace wakedb
