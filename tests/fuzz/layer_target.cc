#include "tests/fuzz/layer_target.h"

#include "base/checksum.h"
#include "runtime/simulation/simulation.h"
#include "storage/btree_page.h"
#include "storage/cache/interior_page_extractor.h"
#include "storage/database_file.h"
#include "storage/layer/block_format.h"
#include "storage/layer/layer_builder.h"
#include "storage/layer_key.h"
#include "tests/fuzz/payloads.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 512;
constexpr PageNumber kRootPage = 2;
constexpr PageNumber kLeafCount = 11;
constexpr PageNumber kFirstOverflowPage = kRootPage + kLeafCount + 1;
constexpr PageNumber kPageCount = kFirstOverflowPage + 2;
// With pages of 512 bytes, a payload that fills its overflow pages keeps this much in its cell.
constexpr size_t kLocalPayloadBytes = 39;

std::string BuildPage(PageNumber page_number) {
  if (page_number == 1) return MakeEmptyDatabaseFile(kPageSize);
  std::string image(kPageSize, '\0');
  if (page_number >= kFirstOverflowPage) {
    StorePageNumber(image.data(), page_number == kFirstOverflowPage ? 0 : page_number - 1);
    return image;
  }
  using enum BtreePageType;
  BtreePageBuilder builder(page_number == kRootPage ? kTableInterior : kTableLeaf, image);
  if (page_number == kRootPage) {
    for (PageNumber i = 1; i < kLeafCount; ++i) builder.AddTableChild(kRootPage + i, i);
  } else if (page_number == kRootPage + 1) {
    std::string cell;
    AppendSqliteVarint(cell, kLocalPayloadBytes + 3 * (kPageSize - sizeof(PageNumber)));
    cell.append(1 + kLocalPayloadBytes + sizeof(PageNumber), '\1');
    StorePageNumber(&cell[cell.size() - sizeof(PageNumber)], kPageCount);
    builder.AddCell(cell);
  } else {
    constexpr std::string_view kRecord = "\2\1x";
    std::string cell;
    AppendSqliteVarint(cell, kRecord.size());
    AppendSqliteVarint(cell, page_number * 4 % kLeafCount);
    builder.AddCell(cell.append(kRecord));
  }
  builder.FinishPage(page_number == kRootPage ? kRootPage + kLeafCount : 0);
  return image;
}

// Walks the layer's trees, and decodes an object with the frame of the root.
void ExerciseInteriorPages(const LayerBuilder::EncodedLayer& layer, LayerInfo info) {
  info.inline_index = layer.index;
  const StoredSnapshot snapshot{
      .page_size = kPageSize, .commit = {.page_count = kPageCount * 128}, .layers = {info}};
  InteriorPageExtractor extractor(snapshot, [&](const LayerInfo&, ByteRange range) {
    return std::string(SliceBytes(layer.bytes, range));
  });
  RunSimulation(
      1, [&](Simulation&) { CheckStep(extractor.SelectPages().has_value(), "SelectPages"); });
  const std::optional<std::string> object = extractor.ExtractPages(0, std::array{kRootPage});
  CheckStep(object.has_value(), "ExtractPages");
  if (!object) return;
  const std::string frames =
      InterceptPayload("interior", std::string_view(*object).substr(kBlockChecksumBytes));
  const uint64_t fingerprint = ComputeLayerFingerprint(info.id);
  std::string bytes;
  AppendFixed(bytes, ComputeChecksum(frames, InteriorPages::ComputeFingerprint(fingerprint)));
  const auto pages = InteriorPages::DecodeObject(fingerprint, bytes + frames);
  CheckStep(pages && pages->DecodePage(kRootPage, kPageSize), "InteriorPages");
}

}  // namespace

void RunLayerTarget() {
  PageBatch batch{.previous_tree_ids = {TreeId::kSchema, static_cast<TreeId>(kRootPage)}};
  for (PageNumber page_number = 1; page_number <= kPageCount; ++page_number) {
    std::string image = InterceptPayload("page", BuildPage(page_number));
    image.resize(kPageSize);
    batch.page_numbers.push_back(page_number);
    batch.images.push_back(CopyPage(image));
  }
  // A layer stores any page, so only a later replacement may cause an error.
  const bool has_replaced_page = HasReplacedPayload();
  LayerBuilder::EncodedLayer layer;
  RunSimulation(1, [&](Simulation&) {
    LayerBuilder builder(kPageSize, {LayerOrder::kKey, 2, 32});
    builder.AppendBatch(batch);
    layer = builder.FinishLayer({});
  });
  const LayerInfo info{.first_page = 1,
                       .last_page = kPageCount,
                       .size_bytes = layer.bytes.size(),
                       .page_count = kPageCount};
  const Result<LayerIndex> index = LayerIndex::DecodeIndex(info, kPageSize, layer.index);
  size_t exact_page_count = 0;
  for (PageNumber page_number = 1; index && page_number <= kPageCount; ++page_number) {
    const uint32_t number = index->FindBlock(page_number).value_or(0);
    const std::string_view stored =
        SliceBytes(layer.bytes, index->GetByteRange(number, number + 1));
    if (!HasValidChecksum(index->GetFingerprint(), number, stored)) continue;
    const std::string block = std::string(sizeof(uint64_t), '\0') +
                              InterceptPayload("block", stored.substr(sizeof(uint64_t)));
    const Result<PageRef> image = BlockReader(info.id, *index, block).DecodePage(page_number);
    exact_page_count +=
        image && std::memcmp(image->get(), batch.images[page_number - 1].get(), kPageSize) == 0;
  }
  WAKEDB_CHECK(exact_page_count == kPageCount || !has_replaced_page);
  CheckStep(exact_page_count == kPageCount, "DecodePage");
  ExerciseInteriorPages(layer, info);
}

}  // namespace wakedb
