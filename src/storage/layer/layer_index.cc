#include "storage/layer/layer_index.h"

#include <algorithm>

#include "base/compression.h"
#include "base/envelope.h"
#include "base/prefetch.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kPrefetchedGroupBytes = 512;

constexpr ObjectFormat kVersion1 = {"WKLY", 1};
constexpr ObjectFormat kVersion2 = {"WKLY", 2};
// Bounds the page runs and group descriptions.
constexpr size_t kMaxFieldBytesPerPage = 32;
constexpr uint64_t kMaxBlockUnits = 16383;

size_t GetMaxFieldBytes(uint32_t page_count) { return 64 + kMaxFieldBytesPerPage * page_count; }

void AppendGroupMap(std::string& output, std::span<const LayerLayout::Group> groups) {
  std::vector<uint32_t> page_counts;
  std::vector<uint32_t> group_indexes;
  for (const LayerLayout::Group& group : groups) {
    group_indexes.resize(std::max<size_t>(group_indexes.size(), group.ordinals.back() + 1));
    for (const uint32_t ordinal : group.ordinals) group_indexes[ordinal] = page_counts.size();
    page_counts.push_back(group.ordinals.size());
  }
  AppendSection(output, WaveletTree::EncodeSymbols(group_indexes, page_counts));
}

// For each page in ascending order: its block less that of the previous page, modulo the count.
void AppendBlockDeltas(std::vector<int16_t>& deltas, const LayerLayout::Group& group) {
  const int block_count = static_cast<int>(group.blocks.size());
  std::vector<std::pair<uint32_t, int>> blocks_by_ordinal;
  for (int block = 0; block < block_count; ++block) {
    for (const uint32_t ordinal : group.blocks[block].ordinals) {
      blocks_by_ordinal.emplace_back(ordinal, block);
    }
  }
  std::ranges::sort(blocks_by_ordinal);
  const int min_delta = -std::min(block_count / 2, 128);
  for (int previous_block = 0; const auto& [ordinal, block] : blocks_by_ordinal) {
    const int delta = block - std::exchange(previous_block, block);
    deltas.push_back(
        static_cast<int16_t>((delta - min_delta + block_count) % block_count + min_delta));
  }
}

void AppendVersion2(std::string& output, uint32_t page_size, const PageSet& pages,
                    const LayerLayout& layout, std::span<const uint32_t> block_sizes) {
  std::string fields;
  WriteFields(fields, page_size);
  PageRuns(pages).AppendLists(fields);
  AppendVarint(fields, layout.groups.size());
  std::vector<int16_t> relative_sizes;
  std::vector<int16_t> block_deltas;
  std::string links;
  for (const LayerLayout::Group& group : layout.groups) {
    const auto sizes = block_sizes.subspan(relative_sizes.size(), group.blocks.size());
    std::vector<uint32_t> sorted_sizes(sizes.begin(), sizes.end());
    std::ranges::sort(sorted_sizes);
    const uint32_t base_size = sorted_sizes[sizes.size() / 2] / kBlockAlignment;
    WriteFields(fields,
                PageGroup{group.tree_id, static_cast<uint32_t>(group.ordinals.size()),
                          group.pages_per_block, static_cast<uint32_t>(sizes.size())},
                base_size);
    for (const uint32_t size : sizes) {
      relative_sizes.push_back(static_cast<int16_t>(size / kBlockAlignment - base_size));
    }
    if (group.pages_per_block == 0) AppendBlockDeltas(block_deltas, group);
    for (const LayerLayout::Block& block : group.blocks) links += static_cast<char>(block.link);
  }
  links.erase(links.find_last_not_of(static_cast<char>(BlockLink::kNone)) + 1);
  AppendSection(output, fields);
  AppendGroupMap(output, layout.groups);
  PrefixSums::AppendValues(output, relative_sizes);
  PrefixSums::AppendValues(output, block_deltas);
  AppendSection(output, links);
}

}  // namespace

size_t MeasureGroupMap(std::span<const LayerLayout::Group> groups) {
  std::string bytes;
  AppendGroupMap(bytes, groups);
  return bytes.size();
}

size_t MeasureBlockMap(const LayerLayout::Group& group) {
  std::vector<int16_t> deltas;
  AppendBlockDeltas(deltas, group);
  std::string bytes;
  PrefixSums::AppendValues(bytes, deltas);
  return bytes.size();
}

std::string EncodeLayerIndex(const LayerId& id, uint32_t page_size, const PageSet& pages,
                             const LayerLayout& layout, std::span<const uint32_t> block_sizes) {
  std::string payload;
  AppendFixed(payload, ComputeLayerFingerprint(id));
  AppendVersion2(payload, page_size, pages, layout, block_sizes);
  return EncodeEnvelope(kVersion2, payload);
}

Result<LayerIndex> LayerIndex::DecodeIndex(const LayerInfo& layer, uint32_t page_size,
                                           std::string_view bytes) {
  const auto payload = DecodeVersionedEnvelope(kVersion1, kVersion2.version, bytes, "index");
  if (!payload) return MakeLayerError(layer.id, payload.error().message);
  ByteReader reader(payload->bytes);
  LayerIndex index;
  index.fingerprint_ = ComputeLayerFingerprint(layer.id);
  if (reader.ReadFixed<uint64_t>() != index.fingerprint_) {
    return MakeLayerError(layer.id, "index belongs to another layer");
  }
  if (payload->version == kVersion1.version) {
    index.ReadVersion1(reader, layer.page_count);
  } else {
    index.ReadVersion2(reader, layer.page_count);
  }
  if (reader.HasFailed() || !reader.IsAtEnd())
    return MakeLayerError(layer.id, "index is malformed");
  index.blocks_size_bytes_ = index.GetBlockOffset(index.GetBlockCount());
  if (index.page_size_ != page_size || index.pages_.FindOrdinal(layer.first_page) != 0 ||
      index.pages_.GetLastPage() != layer.last_page ||
      index.pages_.GetPageCount() != layer.page_count || index.blocks_size_bytes_ < 0 ||
      index.blocks_size_bytes_ + bytes.size() != layer.size_bytes) {
    return MakeLayerError(layer.id, "index contradicts the manifest");
  }
  return index;
}

void LayerIndex::ReadVersion1(ByteReader& reader, uint32_t page_count) {
  const std::string bytes =
      DecompressBytes(reader.ReadBytes(reader.GetRemaining().size()), GetMaxFieldBytes(page_count))
          .value_or("");
  ByteReader fields(bytes);
  has_block_frames_ = true;
  Group& group = groups_.emplace_back(Group{{.page_count = page_count}});
  ReadFields(fields, page_size_, group.pages_per_block);
  pages_ = PageRuns(fields);
  std::vector<int16_t> sizes(ReadBoundedVarint(fields, fields.GetRemaining().size()));
  for (int16_t& size : sizes)
    size = static_cast<int16_t>(ReadBoundedVarint(fields, kMaxBlockUnits));
  block_sizes_ = PrefixSums(sizes);
  group.block_count = sizes.size();
  if (fields.HasFailed() || !fields.IsAtEnd() || group.IsReordered() ||
      group.block_count != (page_count - 1) / group.pages_per_block + 1) {
    reader.MarkFailed();
  }
}

void LayerIndex::ReadVersion2(ByteReader& reader, uint32_t page_count) {
  const std::string bytes = ReadSection(reader, GetMaxFieldBytes(page_count));
  ByteReader fields(bytes);
  ReadFields(fields, page_size_);
  pages_ = PageRuns(fields);
  groups_.resize(ReadBoundedVarint(fields, fields.GetRemaining().size()));
  std::vector<uint32_t> page_counts;
  page_counts.reserve(groups_.size());
  uint32_t remaining_page_count = page_count;
  Group next;
  for (Group& group : groups_) {
    group = next;
    ReadFields(fields, static_cast<PageGroup&>(group));
    group.base_size = ReadBoundedVarint(fields, kMaxBlockUnits);
    if (group.block_count == 0 || group.block_count > group.page_count ||
        group.page_count > remaining_page_count ||
        (!group.IsReordered() &&
         group.block_count != (group.page_count - 1) / group.pages_per_block + 1)) {
      return reader.MarkFailed();
    }
    remaining_page_count -= page_counts.emplace_back(group.page_count);
    next.first_block += group.block_count;
    next.base_offset += uint64_t{group.base_size} * group.block_count;
    if (group.IsReordered()) next.first_block_delta += group.page_count;
  }
  if (fields.HasFailed() || !fields.IsAtEnd() || groups_.empty() || remaining_page_count != 0) {
    return reader.MarkFailed();
  }
  auto group_map =
      WaveletTree::ParseBits(ReadSection(reader, GetMaxFieldBytes(page_count)), page_counts);
  if (!group_map) return reader.MarkFailed();
  group_map_ = *std::move(group_map);
  block_sizes_ = PrefixSums(reader, next.first_block);
  block_deltas_ = PrefixSums(reader, next.first_block_delta);
  links_ = ReadSection(reader, next.first_block - 1);
}

std::optional<uint32_t> LayerIndex::FindBlock(PageNumber page_number) const {
  // With many awake databases, an index has left the CPU's caches before its next search.
  PrefetchMemory(this, sizeof(*this));
  const std::optional<uint32_t> ordinal = pages_.FindOrdinal(page_number);
  if (!ordinal) return std::nullopt;
  PrefetchMemory(groups_.data(), std::min(std::span(groups_).size_bytes(), kPrefetchedGroupBytes));
  const auto [group_index, rank] = group_map_.GetOccurrence(*ordinal);
  const Group& group = groups_[group_index];
  if (!group.IsReordered()) return group.first_block + rank / group.pages_per_block;
  const int64_t sum = block_deltas_.GetSum(group.first_block_delta + rank + 1) -
                      block_deltas_.GetSum(group.first_block_delta);
  return group.first_block + (sum % group.block_count + group.block_count) % group.block_count;
}

const LayerIndex::Group& LayerIndex::GetGroupOfBlock(uint32_t block_number) const {
  return *std::prev(std::ranges::upper_bound(groups_, block_number, {}, &Group::first_block));
}

BlockLink LayerIndex::GetLink(uint32_t block_number) const {
  return block_number < links_.size() ? static_cast<BlockLink>(links_[block_number])
                                      : BlockLink::kNone;
}

int64_t LayerIndex::GetBlockOffset(uint32_t block_number) const {
  const Group& group = GetGroupOfBlock(block_number);
  const uint64_t base_offset =
      group.base_offset + uint64_t{group.base_size} * (block_number - group.first_block);
  return static_cast<int64_t>((base_offset + block_sizes_.GetSum(block_number)) * kBlockAlignment);
}

ByteRange LayerIndex::GetByteRange(uint32_t first_block, uint32_t end_block) const {
  const int64_t begin = std::clamp<int64_t>(GetBlockOffset(first_block), 0, blocks_size_bytes_);
  const int64_t end = std::clamp(GetBlockOffset(end_block), begin, blocks_size_bytes_);
  return {static_cast<uint64_t>(begin), static_cast<uint64_t>(end - begin)};
}

size_t LayerIndex::GetMemoryBytes() const {
  return sizeof(*this) + pages_.GetMemoryBytes() + groups_.capacity() * sizeof(Group) +
         group_map_.GetMemoryBytes() + block_sizes_.GetMemoryBytes() +
         block_deltas_.GetMemoryBytes() + links_.capacity() + encoded_bytes_.capacity();
}

void LimitInlineIndexes(std::vector<LayerInfo>& layers) {
  std::vector<std::string*> indexes;
  indexes.reserve(layers.size());
  for (LayerInfo& layer : layers) indexes.push_back(&layer.inline_index);
  std::ranges::stable_sort(indexes, {}, [](const std::string* index) { return index->size(); });
  size_t total_bytes = 0;
  for (std::string* index : indexes) {
    total_bytes += index->size();
    if (total_bytes > kMaxTotalInlineIndexBytes) std::string().swap(*index);
  }
}

}  // namespace wakedb
