#include "storage/page_store.h"

#include <algorithm>
#include <set>

#include "storage/layer/layer_index.h"

namespace wakedb {

bool ApplyCompaction(const Compaction& compaction, StoredSnapshot& snapshot) {
  std::vector<LayerInfo>& layers = snapshot.layers;
  const std::set<LayerId> inputs(compaction.inputs.begin(), compaction.inputs.end());
  const auto is_input = [&](const LayerInfo& layer) { return inputs.contains(layer.id); };
  if (std::ranges::count_if(layers, is_input) != std::ssize(inputs)) return false;
  std::erase_if(layers, is_input);
  // Layers are ordered by LSN, so those flushed since the compaction started stay newer.
  for (const LayerInfo& output : compaction.outputs) {
    if (std::ranges::find(layers, output.id, &LayerInfo::id) != layers.end()) continue;
    layers.insert(std::ranges::upper_bound(layers, output.lsn, {}, &LayerInfo::lsn), output);
  }
  LimitInlineIndexes(layers);
  return true;
}

}  // namespace wakedb
