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

struct V1Child {
  uint32_t number = 0;

  WAKEDB_FIELDS(number)
};

struct V2Child {
  uint32_t number = 0;
  uint32_t added_number = 7;

  bool operator==(const V2Child&) const = default;
  WAKEDB_FIELDS(number)
  WAKEDB_FIELDS_V2(added_number)
};

template <typename Child>
struct Parent {
  static constexpr ObjectFormat kFormat = {"TEST", 1};

  std::vector<Child> children;
  std::optional<std::variant<std::monostate, std::pair<std::string, Child>>> choice;

  bool operator==(const Parent&) const = default;
  WAKEDB_FIELDS(children, choice)
};

struct V2Root {
  Parent<V2Child> parent;
  std::vector<V2Child> added_children;

  bool operator==(const V2Root&) const = default;
  WAKEDB_FIELDS(parent)
  WAKEDB_FIELDS_V2(added_children)
};

TEST(V2Fields, DefaultsGiveTheEncodingOfVersion1) {
  const Parent<V1Child> v1_parent{{{1}, {2}}, std::pair("a", V1Child{3})};
  const Parent<V2Child> v2_parent{{{1}, {2}}, std::pair("a", V2Child{3})};
  EXPECT_EQ(EncodeObject(v2_parent), EncodeObject(v1_parent));
  EXPECT_EQ(DecodeObject<Parent<V2Child>>(EncodeObject(v1_parent), "key").value(), v2_parent);
}

TEST(V2Fields, Version1ReaderRefusesOtherValuesUnlessTheyAreOmitted) {
  const Parent<V2Child> parent{{{1}, {2, 0}}};
  EXPECT_EQ(DecodeObject<Parent<V2Child>>(EncodeObject(parent), "key").value(), parent);
  EXPECT_ERROR(DecodeObject<Parent<V1Child>>(EncodeObject(parent), "key"), ErrorCode::kCorrupt,
               "format version 2");
  EXPECT_ERROR(DeserializeValue<Parent<V1Child>>(SerializeValue(parent), "message"),
               ErrorCode::kCorrupt);
  EXPECT_EQ(SerializeValue(parent, FormatLevel::kV1), SerializeValue(Parent<V1Child>{{{1}, {2}}}));
}

TEST(V2Fields, RoundTripAtEveryDepth) {
  EXPECT_TRUE(rc::check([] {
    const auto child = rc::gen::construct<V2Child>(rc::gen::arbitrary<uint32_t>(),
                                                   rc::gen::element(7U, 7U, 0U, 300U));
    const auto children = rc::gen::resize(3, rc::gen::container<std::vector<V2Child>>(child));
    const V2Root root{{*children, std::pair("a", *child)}, *children};
    RC_ASSERT(DeserializeValue<V2Root>(SerializeValue(root), "root").value() == root);
  }));
}

struct V3Child {
  uint32_t number = 0;
  uint32_t added_number = 7;
  std::vector<V2Child> v3_children;

  bool operator==(const V3Child&) const = default;
  WAKEDB_FIELDS(number)
  WAKEDB_FIELDS_V2(added_number)
  WAKEDB_FIELDS_V3(v3_children)
};

struct V3Root {
  Parent<V3Child> parent;
  std::vector<V3Child> v2_children;
  std::vector<V3Child> v3_children;

  bool operator==(const V3Root&) const = default;
  WAKEDB_FIELDS(parent)
  WAKEDB_FIELDS_V2(v2_children)
  WAKEDB_FIELDS_V3(v3_children)
};

TEST(V3Fields, DefaultsGiveTheEncodingOfEarlierVersions) {
  for (const uint32_t added_number : {7, 8}) {
    const Parent<V2Child> v2_parent{{{1, added_number}}};
    const Parent<V3Child> v3_parent{{{1, added_number}}};
    EXPECT_EQ(EncodeObject(v3_parent), EncodeObject(v2_parent));
    EXPECT_EQ(DecodeObject<Parent<V3Child>>(EncodeObject(v2_parent), "key").value(), v3_parent);
  }
}

TEST(V3Fields, Version2ReaderRefusesOtherValuesUnlessTheyAreOmitted) {
  const Parent<V3Child> parent{{{1, 8, {{2}}}}};
  EXPECT_EQ(DecodeObject<Parent<V3Child>>(EncodeObject(parent), "key").value(), parent);
  EXPECT_ERROR(DecodeObject<Parent<V2Child>>(EncodeObject(parent), "key"), ErrorCode::kCorrupt,
               "format version 3");
  EXPECT_ERROR(DeserializeValue<Parent<V2Child>>(SerializeValue(parent), "message"),
               ErrorCode::kCorrupt);
  EXPECT_EQ(SerializeValue(parent, FormatLevel::kV2), SerializeValue(Parent<V2Child>{{{1, 8}}}));
}

TEST(V3Fields, RoundTripAtEveryDepth) {
  EXPECT_TRUE(rc::check([] {
    const auto number = rc::gen::element(7U, 7U, 0U, 300U);
    const auto v2_children = rc::gen::resize(
        1, rc::gen::container<std::vector<V2Child>>(rc::gen::construct<V2Child>(number, number)));
    const auto child = rc::gen::construct<V3Child>(number, number, v2_children);
    const auto children = rc::gen::resize(2, rc::gen::container<std::vector<V3Child>>(child));
    const V3Root root{{*children, std::pair("a", *child)}, *children, *children};
    RC_ASSERT(DeserializeValue<V3Root>(SerializeValue(root), "root").value() == root);
  }));
}

struct V4Child {
  uint32_t number = 0;
  std::vector<V3Child> v4_children;

  bool operator==(const V4Child&) const = default;
  WAKEDB_FIELDS(number)
  WAKEDB_FIELDS_V4(v4_children)
};

template <typename Child>
struct LeveledRoot {
  static constexpr ObjectFormat kFormat = {"TEST", 1};

  std::vector<Child> children, v2_children, v3_children;

  bool operator==(const LeveledRoot&) const = default;
  WAKEDB_FIELDS(children)
  WAKEDB_FIELDS_V2(v2_children)
  WAKEDB_FIELDS_V3(v3_children)
};

TEST(V4Fields, Version3ReaderRefusesOtherValuesUnlessTheyAreOmitted) {
  const LeveledRoot<V1Child> v3_root{.v3_children = {{1}}};
  EXPECT_EQ(EncodeObject(LeveledRoot<V4Child>{.v3_children = {{1}}}), EncodeObject(v3_root));
  const LeveledRoot<V4Child> root{.v3_children = {{1, {{2}}}}};
  EXPECT_EQ(DecodeObject<LeveledRoot<V4Child>>(EncodeObject(root), "key").value(), root);
  EXPECT_ERROR(DecodeObject<LeveledRoot<V1Child>>(EncodeObject(root), "key"), ErrorCode::kCorrupt,
               "format version 4");
  EXPECT_EQ(SerializeValue(root, FormatLevel::kV3), SerializeValue(v3_root));
}

TEST(V4Fields, RoundTripAtEveryDepth) {
  EXPECT_TRUE(rc::check([] {
    const auto number = rc::gen::element(7U, 7U, 0U, 300U);
    const auto generate_vector = []<typename T>(const rc::Gen<T>& element) {
      return rc::gen::resize(2, rc::gen::container<std::vector<T>>(element));
    };
    const auto v3_child = rc::gen::construct<V3Child>(
        number, number, generate_vector(rc::gen::construct<V2Child>(number, number)));
    const auto children =
        generate_vector(rc::gen::construct<V4Child>(number, generate_vector(v3_child)));
    const LeveledRoot<V4Child> root{*children, *children, *children};
    RC_ASSERT(DeserializeValue<LeveledRoot<V4Child>>(SerializeValue(root), "root").value() == root);
  }));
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
