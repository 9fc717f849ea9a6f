#pragma once

#include "base/checksum.h"
#include "base/compression.h"
#include "base/envelope.h"
#include "storage/layer/layer_builder.h"
#include "storage/layer/layer_index.h"
#include "storage/layer_key.h"

namespace wakedb {

// Encodes a layer as release 0.1.0 did (docs/formats/storage.md), which nodes only read.
inline LayerBuilder::EncodedLayer EncodeVersion1Layer(const LayerId& id, uint32_t page_size,
                                                      uint32_t pages_per_block,
                                                      const PageBatch& batch) {
  const uint64_t fingerprint = ComputeLayerFingerprint(id);
  LayerBuilder::EncodedLayer layer;
  std::vector<uint32_t> block_units;
  for (size_t first = 0; first < batch.images.size(); first += pages_per_block) {
    std::string images;
    for (size_t i = first; i < std::min(first + pages_per_block, batch.images.size()); ++i) {
      images.append(batch.images[i].get(), page_size);
      layer.pages.add(batch.page_numbers[i]);
    }
    std::string body;
    AppendLengthPrefixed(body, CompressBytes(images));
    const size_t unit_count = (sizeof(uint64_t) + body.size() - 1) / kBlockAlignment + 1;
    body.resize(unit_count * kBlockAlignment - sizeof(uint64_t));
    AppendFixed(layer.bytes, ComputeChecksum(body, fingerprint + block_units.size()));
    layer.bytes += body;
    block_units.push_back(unit_count);
  }
  std::string fields;
  WriteFields(fields, page_size, pages_per_block);
  PageRuns(layer.pages).AppendLists(fields);
  WriteFields(fields, block_units);
  std::string payload;
  AppendFixed(payload, fingerprint);
  layer.index = EncodeEnvelope({"WKLY", 1}, payload + CompressBytes(fields));
  layer.bytes += layer.index;
  return layer;
}

}  // namespace wakedb
