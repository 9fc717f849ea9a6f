#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "storage/layer/block_format.h"
#include "storage/layer_key.h"
#include "storage/page_delta.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr LayerId kLayerId = {{1, 2}, 3, 0xab};

TEST(FormatTest, LayerPathIsPinned) {
  const std::string path = "layers/00000000000000010000000000000002/3-0-00000000000000ab";
  EXPECT_EQ(MakeLayerPath(kLayerId), path);
  EXPECT_EQ(ParseLayerPath(path), kLayerId);
  EXPECT_EQ(ParseLayerPath(path + "0"), std::nullopt);
  for (size_t size = 0; size < path.size(); ++size) {
    EXPECT_EQ(ParseLayerPath(path.substr(0, size)), std::nullopt);
  }
}

TEST(FormatTest, RecordPayloadIsPinned) {
  const std::string previous(kPageSize, 'a');
  PageDeltaEncoder encoder;
  encoder.AddPage(2, previous, std::string(previous).replace(3, 2, "bc").replace(300, 1, "d"),
                  0x11);
  encoder.AddPage(7, "", std::string(kPageSize - 1, '\0') + "z", 0x22);
  EXPECT_EQ(absl::BytesToHexString(encoder.TakePayload()),
            "01"
            "0200110000000000000008"
            "03020302"
            "a7020105"
            "0501220000000000000004"
            "ff03017a");
}

TEST(FormatTest, StoredSnapshotIsPinned) {
  const StoredSnapshot snapshot{
      512, {9, 8, 7, WallTime(6us)}, {{kLayerId, 9, 1, 8, 300, 5, 44, "index"}}};
  EXPECT_EQ(absl::BytesToHexString(SerializeValue(snapshot)),
            "80040908070c01"
            "0100000000000000020000000000000003ab0100"
            "090108ac02052c05696e646578"
            "000000000000");
}

// Compressed bytes may differ between zstd versions, so this pins the decoder.
TEST(FormatTest, DecodesPinnedLayerOfVersion1) {
  std::string block =
      absl::HexStringToBytes("2c65364197e21b141728b52ffd6000036d0000186161620200fc4015fb2ac002");
  block.resize(256);
  const std::string index_bytes = absl::HexStringToBytes(
      "574b4c59010042478c2d1c3766c128b52ffd200b5900008004040201060201010101814dec2e58cba8b3");
  LayerInfo layer{.id = kLayerId,
                  .first_page = 2,
                  .last_page = 9,
                  .size_bytes = block.size() + index_bytes.size(),
                  .page_count = 2};
  ASSERT_OK_AND_ASSIGN(const LayerIndex index,
                       LayerIndex::DecodeIndex(layer, kPageSize, index_bytes));
  EXPECT_EQ(index.GetPages().BuildPageSet().toString(), "{2,9}");
  EXPECT_TRUE(HasValidChecksum(index.GetFingerprint(), 0, block));
  BlockReader reader(kLayerId, index, block);
  for (const auto& [page_number, byte] : {std::pair(2, 'a'), std::pair(9, 'b')}) {
    ASSERT_OK_AND_ASSIGN(const PageRef image, reader.DecodePage(page_number));
    EXPECT_EQ(std::string_view(image.get(), kPageSize), std::string(kPageSize, byte));
  }

  EXPECT_ERROR(LayerIndex::DecodeIndex(layer, 2 * kPageSize, index_bytes), ErrorCode::kCorrupt);
  --layer.last_page;
  EXPECT_ERROR(LayerIndex::DecodeIndex(layer, kPageSize, index_bytes), ErrorCode::kCorrupt);
}

TEST(FormatTest, KeepsTheSmallestInlineIndexes) {
  std::vector<LayerInfo> layers(100, {.inline_index = std::string(kKiB, 'x')});
  layers.push_back({.inline_index = "small"});
  LimitInlineIndexes(layers);
  EXPECT_EQ(layers.back().inline_index, "small");
  EXPECT_EQ(std::ranges::count(layers, std::string(kKiB, 'x'), &LayerInfo::inline_index),
            kMaxTotalInlineIndexBytes / kKiB - 1);
}

using ByteEdits = std::vector<std::pair<uint16_t, char>>;

std::string ApplyEdits(std::string bytes, const ByteEdits& edits) {
  for (const auto& [offset, value] : edits) bytes[offset % bytes.size()] = value;
  return bytes;
}

LogRecord EncodeRecord(std::string_view previous_image, std::string_view image,
                       PageEncoding encoding = PageEncoding::kXor) {
  PageDeltaEncoder encoder(encoding);
  encoder.AddPage(1, previous_image, image, 0);
  return {.commit = {.page_count = 1}, .payload = encoder.TakePayload()};
}

RC_GTEST_PROP(FormatPropertyTest, DeltaProducesTheImageAndXorUndoesIt,
              (const ByteEdits& first_edits, const ByteEdits& second_edits)) {
  const std::string previous_image = ApplyEdits(std::string(kPageSize, '\0'), first_edits);
  const std::string image = ApplyEdits(previous_image, second_edits);
  using enum PageEncoding;
  for (const PageEncoding encoding : {kXor, kImage, kDictionary}) {
    const LogRecord record = EncodeRecord(previous_image, image, encoding);
    const PageDelta delta = GetValueOrAbort(DecodePageDeltas(record, kPageSize, 1)).at(0);
    RC_ASSERT(delta.encoding == encoding);
    std::string page = encoding == kImage ? std::string(kPageSize, '\0') : previous_image;
    RC_ASSERT(ApplyPageDelta(delta, page).has_value());
    RC_ASSERT(page == image);
    if (encoding != kXor) continue;
    RC_ASSERT(ApplyPageDelta(delta, page).has_value());
    RC_ASSERT(page == previous_image);
  }
}

RC_GTEST_PROP(FormatPropertyTest, AcceptedRunsStayInsideThePage, (uint8_t length)) {
  const size_t offset = *rc::gen::inRange(kPageSize - 100, kPageSize + 100);
  const std::string previous_image(2 * kPageSize, '\0');
  const LogRecord record = EncodeRecord(
      previous_image, std::string(previous_image).replace(offset, length + 1, length + 1, 'x'));
  RC_ASSERT(DecodePageDeltas(record, kPageSize, 1).has_value() == (offset + length < kPageSize));
}

RC_GTEST_PROP(PageRunsTest, AgreesWithPageSet,
              (const std::vector<std::tuple<uint16_t, uint8_t, uint8_t>>& runs)) {
  PageSet expected;
  std::vector<PageNumber> probes = {0, 1, UINT32_MAX};
  for (PageNumber end_page = 1; const auto& [gap, length, shift] : runs) {
    const PageNumber first_page = end_page + (gap >> shift % 17);
    end_page = first_page + 1 + (length >> shift % 9);
    expected.addRange(first_page, end_page);
    probes.insert(probes.end(), {first_page - 1, first_page, end_page - 1, end_page});
  }
  std::string bytes;
  PageRuns(expected).AppendLists(bytes);
  ByteReader reader(bytes);
  const PageRuns actual(reader);
  RC_ASSERT(reader.IsAtEnd() && !reader.HasFailed());
  RC_ASSERT((actual.BuildPageSet() ^ expected).isEmpty());
  for (const PageNumber page : probes) {
    const uint32_t ordinal = expected.contains(page) ? expected.rank(page) - 1 : UINT32_MAX;
    RC_ASSERT(actual.FindOrdinal(page).value_or(UINT32_MAX) == ordinal);
  }
  reader =
      ByteReader(std::string_view(bytes).substr(0, *rc::gen::inRange<size_t>(0, bytes.size())));
  RC_ASSERT(PageRuns(reader).GetPageCount() == 0U);
  RC_ASSERT(reader.HasFailed());
}

}  // namespace
}  // namespace wakedb
