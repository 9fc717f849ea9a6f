#include "log/segment.h"

#include <absl/strings/escaping.h>
#include <rapidcheck.h>

#include "tests/log/log_harness.h"

namespace wakedb {
namespace {

constexpr StreamId kStream = {0x11, 0x22};

std::string EncodeSegment(const SlotHeader& header,
                          const std::vector<std::vector<RecordRef>>& runs) {
  const EncodedRuns encoded = EncodeRuns(runs);
  return AssembleSegment(header, {&encoded});
}

std::string EncodeSampleSegment() {
  return EncodeSegment({.stream_id = kStream,
                        .slot = 5,
                        .confirmed_watermark = 3,
                        .previous_directory = {{{1, 1}, kEpoch, 8, 8}}},
                       {{MakeRecord({1, 1}, 9), MakeRecord({1, 1}, 10)}, {MakeRecord({1, 2}, 1)}});
}

TEST(SegmentTest, EncodingsMatchGoldenBytes) {
  EXPECT_EQ(absl::BytesToHexString(EncodeSampleSegment()),
            "73574c4f470100110000000000000022000000000000000500030201000000000000000100000000000000"
            "07090a01000000000000000200000000000000070101010100000000000000010000000000000007080802"
            "001cae94becdbe81bdcf751c12caa480cd98e88af02454b42399b32bad2028b52ffd201399000009000000"
            "0003313a390a0000000004313a313028b52ffd2009490000010000000003323a31");
  EXPECT_EQ(absl::BytesToHexString(EncodeSeal(kStream, 5)),
            "24574c4f47010011000000000000002200000000000000050100000000eeb0b14494f2d588");
  EXPECT_EQ(absl::BytesToHexString(EncodeObject(TrimMark{kStream, 5, 64, 1s})),
            "5754524d010011000000000000002200000000000000054080a8d6b9070000ee38304446b0889e");
}

TEST(SegmentTest, RoundTripsArbitraryRecords) {
  EXPECT_TRUE(rc::check([](const std::vector<std::vector<std::string>>& payloads, uint32_t base_lsn,
                           uint64_t slot, uint64_t checksum) {
    std::vector<std::vector<RecordRef>> runs;
    for (const auto& run_payloads : payloads) {
      std::vector<RecordRef> run;
      run.reserve(run_payloads.size());
      for (Lsn lsn = base_lsn; const std::string& payload : run_payloads) {
        run.push_back(std::make_shared<LogRecord>(LogRecord{
            {1, runs.size()}, kEpoch, {++lsn, 3, checksum}, RecordKind::kSnapshot, payload}));
      }
      if (!run.empty()) runs.push_back(run);
    }
    const SlotContent content =
        DecodeSlot(EncodeSegment({.stream_id = kStream, .slot = slot}, runs), kStream, slot);
    RC_ASSERT(content.header.directory.size() == runs.size());
    for (size_t index = 0; index < runs.size(); ++index) {
      const auto are_equal = [](RecordRef left, RecordRef right) { return *left == *right; };
      RC_ASSERT(std::ranges::equal(DecodeChunk(content, index).value(), runs[index], are_equal));
    }
  }));
}

TEST(SegmentTest, EveryBitFlipDamagesTheHeaderOrExactlyOneChunk) {
  const std::string original = EncodeSampleSegment();
  for (size_t bit = 0; bit < 8 * original.size(); ++bit) {
    std::string bytes = original;
    bytes[bit / 8] ^= 1 << (bit % 8);
    const SlotContent content = DecodeSlot(bytes, kStream, 5);
    if (content.kind == SlotKind::kDamaged) continue;
    EXPECT_NE(DecodeChunk(content, 0).has_value(), DecodeChunk(content, 1).has_value()) << bit;
  }
}

TEST(SegmentTest, EveryTruncationIsDetected) {
  const std::string original = EncodeSampleSegment();
  for (size_t size = 0; size < original.size(); ++size) {
    const SlotContent content = DecodeSlot(original.substr(0, size), kStream, 5);
    if (content.kind == SlotKind::kDamaged) continue;
    EXPECT_ERROR(DecodeChunk(content, 1), ErrorCode::kCorrupt, "truncated");
  }
}

TEST(SegmentTest, ObjectOfAnotherSlotOrStreamIsDamaged) {
  EXPECT_EQ(DecodeSlot(EncodeSampleSegment(), kStream, 6).kind, SlotKind::kDamaged);
  EXPECT_EQ(DecodeSlot(EncodeSeal({9, 9}, 5), kStream, 5).kind, SlotKind::kDamaged);
}

TEST(SegmentTest, UnknownVersionIsNamed) {
  const std::string bytes = SerializeValue(EncodeEnvelope({"WLOG", 2}, ""));
  EXPECT_THAT(DecodeSlot(bytes, kStream, 5).damage_description, testing::HasSubstr("version 2"));
}

}  // namespace
}  // namespace wakedb
