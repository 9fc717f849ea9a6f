#include "storage/pack/pack_format.h"

#include <algorithm>

#include "base/envelope.h"
#include "storage/layer_format.h"
#include "storage/pack/page_codec.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kPackFormat = {"WKPK", 1};
// Bounds the directory, which stays in memory while the database is awake, to 128 KiB.
constexpr size_t kMaxPackedPages = 8192;

}  // namespace

std::string_view GetPackPrefix(PackKind kind) {
  return kind == kTreePack ? "tree-packs/" : "packs/";
}

std::string MakePackKey(PackKind kind, std::string_view database_name) {
  return MakePartitionedKey(fmt::format("{}{}", GetPackPrefix(kind), database_name));
}

const PackedLayer* PackDirectory::FindLayer(const LayerId& id) const {
  const auto layer =
      std::ranges::find(layers, ComputeLayerFingerprint(id), &PackedLayer::fingerprint);
  return layer == layers.end() ? nullptr : &*layer;
}

const PackedPage* PackDirectory::FindPage(PageNumber page_number) const {
  const auto page = std::ranges::lower_bound(pages, page_number, {}, &PackedPage::page_number);
  return page == pages.end() || page->page_number != page_number ? nullptr : &*page;
}

Result<DecodedPack> DecodePack(std::string_view bytes, std::string_view key) {
  ASSIGN_OR_RETURN(const std::string_view payload, DecodeEnvelope(kPackFormat, bytes, key));
  ASSIGN_OR_RETURN(DecodedPack pack, DeserializeValue<DecodedPack>(payload, key));
  const PackDirectory& directory = pack.directory;
  const auto is_valid_layer = [&](const PackedLayer& layer) {
    return uint64_t{layer.index_offset} + layer.index_size <= pack.data.size();
  };
  const auto is_valid_page = [&](const PackedPage& page) {
    return uint64_t{page.offset} + page.size <= pack.data.size() &&
           page.layer_index < directory.layers.size();
  };
  if (!std::ranges::all_of(directory.layers, is_valid_layer) ||
      !std::ranges::all_of(directory.pages, is_valid_page) ||
      !std::ranges::is_sorted(directory.pages, {}, &PackedPage::page_number)) {
    return MakeError(ErrorCode::kCorrupt, "{} has an invalid directory", key);
  }
  return pack;
}

PackBuilder::PackBuilder(const StoredSnapshot& snapshot, size_t max_page_bytes)
    : remaining_bytes_(max_page_bytes) {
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
  if (encoded.size() > remaining_bytes_) {
    remaining_bytes_ = 0;
    return;
  }
  remaining_bytes_ -= encoded.size();
  pages_[page_number] = {page_number, static_cast<uint32_t>(layer_index),
                         static_cast<uint32_t>(encoded.size()),
                         static_cast<uint32_t>(pack_.data.size())};
  pack_.data += encoded;
}

bool PackBuilder::IsFull() const {
  return remaining_bytes_ == 0 || pages_.size() == kMaxPackedPages;
}

std::string PackBuilder::EncodePack() {
  for (const auto& [page_number, page] : pages_) pack_.directory.pages.push_back(page);
  return EncodeEnvelope(kPackFormat, SerializeValue(pack_));
}

}  // namespace wakedb
