#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "base/envelope.h"
#include "storage/layer/block_format.h"
#include "storage/layer/layer_builder.h"
#include "tests/storage/storage_fixture.h"
#include "tests/storage/version1_layer.h"

namespace wakedb {
namespace {

using ByteEdits = std::vector<std::pair<uint32_t, char>>;

RC_GTEST_PROP(WaveletTreeTest, ReturnsEachSymbolAndItsRank, (const std::vector<uint8_t>& bytes)) {
  std::vector<uint32_t> counts(*rc::gen::inRange(1, 40));
  std::vector<uint32_t> symbols;
  std::vector<uint32_t> ranks;
  ranks.reserve(bytes.size());
  for (const uint8_t byte : bytes)
    ranks.push_back(counts[symbols.emplace_back(byte % counts.size())]++);
  std::string bits = WaveletTree::EncodeSymbols(symbols, counts);
  const WaveletTree tree = WaveletTree::ParseBits(bits, counts).value();
  for (size_t i = 0; i < symbols.size(); ++i) {
    RC_ASSERT(tree.GetOccurrence(i).symbol == symbols[i]);
    RC_ASSERT(tree.GetOccurrence(i).rank == ranks[i]);
  }
  if (bits.empty()) return;
  bits[0] ^= 1;
  RC_ASSERT(!WaveletTree::ParseBits(bits, counts));
}

RC_GTEST_PROP(PrefixSumsTest, AgreesWithAccumulate, ()) {
  const auto values = *rc::gen::container<std::vector<int16_t>>(
      *rc::gen::inRange(0, 400), rc::gen::inRange<int16_t>(INT16_MIN, 32640));
  std::string bytes;
  PrefixSums::AppendValues(bytes, values);
  ByteReader reader(bytes);
  const PrefixSums sums(reader, values.size());
  RC_ASSERT(reader.IsAtEnd() && !reader.HasFailed());
  for (auto end = values.begin(); end != values.end();) {
    ++end;
    RC_ASSERT(sums.GetSum(end - values.begin()) == std::accumulate(values.begin(), end, 0));
  }
}

// Encodes a layer from a SQLite file with `page_edits`. Then applies `index_edits` to its index,
// and returns how many pages cannot be read. A page that can be read must be right.
size_t CountUnreadablePages(const ByteEdits& page_edits, const ByteEdits& index_edits) {
  static const std::string original_file = BuildSqliteFile(R"(PRAGMA page_size = 512;
      CREATE TABLE keys(key PRIMARY KEY, body) WITHOUT ROWID;
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 40)
      INSERT INTO keys SELECT id * 7919 % 41, zeroblob(id * id * 7) FROM ids)");
  std::string file = original_file;
  for (const auto& [offset, value] : page_edits) {
    // Half of the edits hit a page header or an overflow pointer.
    file[offset / 2 % file.size() & (offset % 2 == 0 ? ~size_t{kPageSize - 16} : SIZE_MAX)] = value;
  }
  PageBatch batch;
  const uint32_t omitted_interval = *rc::gen::inRange(2U, 1000U);
  for (PageNumber number = 1; number <= file.size() / kPageSize; ++number) {
    if (number % omitted_interval == 0) continue;
    batch.page_numbers.push_back(number);
    batch.images.push_back(CopyPage(file.substr(size_t{number - 1} * kPageSize, kPageSize)));
  }
  const LayoutPolicy policy{
      *rc::gen::element(LayerOrder::kKey, LayerOrder::kTree, LayerOrder::kPage),
      *rc::gen::element(1U, 4U, 16U), *rc::gen::element(0.0, 2.0, 30.0)};
  LayerBuilder::EncodedLayer layer;
  if (*rc::gen::element(false, false, true)) {
    layer = EncodeVersion1Layer({}, kPageSize, policy.pages_per_block, batch);
  } else {
    RunInSimulation([&] {
      LayerBuilder builder(kPageSize, policy);
      builder.AppendBatch(batch);
      layer = builder.FinishLayer({});
    });
  }

  const VersionedPayload original =
      DecodeVersionedEnvelope({"WKLY", 1}, 2, layer.index, "").value();
  std::string payload(original.bytes);
  for (const auto& [offset, value] : index_edits) payload[offset % payload.size()] = value;
  const LayerInfo info{.first_page = 1,
                       .last_page = batch.page_numbers.back(),
                       .size_bytes = layer.bytes.size(),
                       .page_count = static_cast<uint32_t>(batch.images.size())};
  const Result<LayerIndex> index =
      LayerIndex::DecodeIndex(info, kPageSize, EncodeEnvelope({"WKLY", original.version}, payload));
  size_t unreadable_count = info.page_count;
  for (size_t i = 0; index && i < info.page_count; ++i) {
    const std::optional<uint32_t> number = index->FindBlock(batch.page_numbers[i]);
    if (!number) continue;
    const ByteRange range = index->GetByteRange(*number, *number + 1);
    RC_ASSERT(range.offset + range.size <= layer.bytes.size());
    const std::string_view block = SliceBytes(layer.bytes, range);
    if (!HasValidChecksum(index->GetFingerprint(), *number, block)) continue;
    const Result<PageRef> image =
        BlockReader(info.id, *index, block).DecodePage(batch.page_numbers[i]);
    if (!image) continue;
    RC_ASSERT(std::memcmp(image->get(), batch.images[i].get(), kPageSize) == 0);
    --unreadable_count;
  }
  return unreadable_count;
}

RC_GTEST_PROP(LayerPropertyTest, StoresMalformedPagesExactly, (const ByteEdits& page_edits)) {
  RC_ASSERT(CountUnreadablePages(page_edits, {}) == 0U);
}

RC_GTEST_PROP(LayerPropertyTest, MalformedIndexYieldsNoWrongPage, (uint32_t offset, char value)) {
  RC_TAG(CountUnreadablePages({}, {{offset, value}}) > 0);
}

}  // namespace
}  // namespace wakedb
