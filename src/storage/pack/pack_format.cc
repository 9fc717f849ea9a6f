#include "storage/pack/pack_format.h"

#include <algorithm>

#include "base/envelope.h"
#include "storage/layer_key.h"
#include "storage/pack/page_codec.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kPackFormat = {"WKPK", 3};
// Bounds the directory, which stays in memory while the database is awake, to 128 KiB.
constexpr size_t kMaxPackedPages = 8192;
constexpr size_t kInitialDataBytes = 512 * kKiB;

bool IsValidDirectory(const PackDirectory& directory, size_t data_size) {
  const auto is_valid_layer = [&](const PackedLayer& layer) {
    return uint64_t{layer.index_offset} + layer.index_size <= data_size;
  };
  const auto is_valid_page = [&](const PackedPage& page) {
    return uint64_t{page.offset} + page.size <= data_size &&
           page.layer_index < directory.layers.size();
  };
  const auto is_valid_group = [&](const PackedOutlineGroup& group) {
    return uint64_t{group.offset} + group.size <= data_size;
  };
  return std::ranges::all_of(directory.layers, is_valid_layer) &&
         std::ranges::all_of(directory.outline_groups, is_valid_group) &&
         std::ranges::is_sorted(directory.outline_groups, {}, &PackedOutlineGroup::first_page) &&
         std::ranges::all_of(directory.pages, is_valid_page) &&
         std::ranges::is_sorted(directory.pages, {}, &PackedPage::page_number);
}

}  // namespace

std::string_view GetPackPrefix(PackKind kind) {
  return kind == kTreePack ? "tree-packs/" : "packs/";
}

std::string MakePackKey(PackKind kind, std::string_view database_name) {
  return MakePartitionedKey(fmt::format("{}{}", GetPackPrefix(kind), database_name));
}

const PackedLayer* PackDirectory::FindLayer(uint64_t fingerprint) const {
  const auto layer = std::ranges::find(layers, fingerprint, &PackedLayer::fingerprint);
  return layer == layers.end() ? nullptr : &*layer;
}

const PackedPage* PackDirectory::FindPage(PageNumber page_number) const {
  const auto page = std::ranges::lower_bound(pages, page_number, {}, &PackedPage::page_number);
  return page == pages.end() || page->page_number != page_number ? nullptr : &*page;
}

Result<DecodedPack> DecodePack(std::string bytes, std::string_view key) {
  ASSIGN_OR_RETURN(const std::string_view payload, DecodeEnvelope(kPackFormat, bytes, key));
  ByteReader reader(payload);
  PackDirectory directory;
  ReadFields(reader, directory);
  const std::string_view data = reader.ReadLengthPrefixed();
  if (reader.HasFailed() || !reader.IsAtEnd() || bytes.size() > UINT32_MAX) {
    return MakeError(ErrorCode::kCorrupt, "{} is malformed ({} bytes)", key, payload.size());
  }
  if (!IsValidDirectory(directory, data.size()))
    return MakeError(ErrorCode::kCorrupt, "{} has an invalid directory", key);
  // Moving the offsets costs less than moving the data.
  const auto data_offset = static_cast<uint32_t>(data.data() - bytes.data());
  for (PackedLayer& layer : directory.layers) layer.index_offset += data_offset;
  for (PackedPage& page : directory.pages) page.offset += data_offset;
  for (PackedOutlineGroup& group : directory.outline_groups) group.offset += data_offset;
  return DecodedPack{std::move(directory), std::move(bytes)};
}

PackBuilder::PackBuilder(const StoredSnapshot& snapshot, size_t max_page_bytes)
    : remaining_bytes_(max_page_bytes) {
  pack_.data.reserve(std::min(max_page_bytes, kInitialDataBytes));
  pack_.directory.page_count = snapshot.commit.page_count;
  for (const LayerInfo& layer : snapshot.layers) {
    pack_.directory.layers.push_back({ComputeLayerFingerprint(layer.id)});
  }
}

void PackBuilder::AddIndex(size_t layer_index, std::string_view encoded_index) {
  PackedLayer& layer = pack_.directory.layers[layer_index];
  layer.index_size = encoded_index.size();
  layer.index_offset = pack_.data.size();
  pack_.data += encoded_index;
}

void PackBuilder::AddPage(PageNumber page_number, size_t layer_index, std::string_view image) {
  if (IsFull() || pages_.contains(page_number)) return;
  AddEncodedPage(page_number, layer_index, EncodePackedPage(image));
}

void PackBuilder::AddEncodedPage(PageNumber page_number, size_t layer_index,
                                 std::string_view encoded) {
  if (IsFull() || pages_.contains(page_number)) return;
  if (encoded.size() + reserved_bytes_ > remaining_bytes_) {
    has_rejected_page_ = true;
    return;
  }
  remaining_bytes_ -= encoded.size();
  pages_[page_number] = {page_number, static_cast<uint32_t>(layer_index),
                         static_cast<uint32_t>(encoded.size()),
                         static_cast<uint32_t>(pack_.data.size())};
  pack_.data += encoded;
}

bool PackBuilder::AddOutlineGroup(PageNumber first_page, std::string_view group) {
  if (group.size() > remaining_bytes_) return false;
  remaining_bytes_ -= group.size();
  pack_.directory.outline_groups.push_back(
      {first_page, static_cast<uint32_t>(group.size()), static_cast<uint32_t>(pack_.data.size())});
  pack_.data += group;
  return true;
}

bool PackBuilder::IsFull() const { return has_rejected_page_ || pages_.size() == kMaxPackedPages; }

std::string PackBuilder::EncodePack() {
  for (const auto& [page_number, page] : pages_) pack_.directory.pages.push_back(page);
  // Each new buffer would cost its page faults, so the payload is built in that of the data.
  std::string header;
  WriteFields(header, pack_.directory, pack_.data.size());
  return EncodeEnvelope(kPackFormat, pack_.data.insert(0, header));
}

}  // namespace wakedb
