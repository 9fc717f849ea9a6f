#include "storage/layer/tree_prefetch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "storage/tree_demand.h"

namespace wakedb {
namespace {

// Receiving and caching this much costs as much as one request of a wide round.
constexpr size_t kBytesPerRequest = 64 * kKiB;
// Further bytes count double, because they take further rounds.
constexpr size_t kBytesPerRound = 64 * kMiB;
// Counting starts with a prefetch of this many pages, which an ordinary wake does not have.
constexpr size_t kMinRequestCount = 64;
constexpr size_t kMinTreeRunCount = 32;
// With fewer runs in all trees, a tree must be within this factor of the bytes needed from it.
constexpr size_t kMinLargeRunCount = 256;
constexpr size_t kMaxSmallWasteFactor = 3;
// Keeps a tree that is too large from being fetched group by group.
constexpr size_t kMaxGroupWasteFactor = 5;

struct LayerGroup {
  size_t GetSizeBytes() const {
    return layer->index->GetByteRange(group->first_block, GetEndBlock()).size;
  }
  uint32_t GetEndBlock() const { return group->first_block + group->block_count; }
  TreeDemand::GroupReads& GetReads(TreeDemand& demand) const {
    return demand.groups[{layer->fingerprint, group->first_block}];
  }

  const LayerHandle* layer;
  const LayerIndex::Group* group;
};

size_t GetCost(const TreeDemand::Reads& reads) {
  return 2 * reads.size_bytes - std::min(reads.size_bytes, kBytesPerRound) +
         reads.run_count * kBytesPerRequest;
}

// Returns the groups of `requests`.
std::vector<LayerGroup> RecordRuns(std::span<const BlockRequest> requests, TreeDemand& demand) {
  std::vector<LayerGroup> groups;
  absl::flat_hash_set<const LayerIndex::Group*> listed_groups;
  for (const BlockRequest& request : requests) {
    const LayerIndex& index = *request.layer->index;
    const LayerGroup group{request.layer, &index.GetGroupOfBlock(request.block_number)};
    if (listed_groups.insert(group.group).second) groups.push_back(group);
    TreeDemand::GroupReads& group_reads = group.GetReads(demand);
    std::vector<bool>& is_counted = group_reads.is_counted;
    is_counted.resize(group.group->block_count);
    const size_t offset = request.block_number - group.group->first_block;
    if (is_counted[offset]) continue;
    is_counted[offset] = true;
    const bool starts_run = (offset == 0 || !is_counted[offset - 1]) &&
                            (offset + 1 == is_counted.size() || !is_counted[offset + 1]);
    const size_t size_bytes =
        index.GetByteRange(request.block_number, request.block_number + 1).size;
    for (TreeDemand::Reads* reads :
         std::array<TreeDemand::Reads*, 2>{&demand.trees[group.group->tree_id], &group_reads}) {
      reads->run_count += starts_run;
      reads->size_bytes += size_bytes;
    }
    demand.run_count += starts_run;
  }
  return groups;
}

// Skips layers whose index is not in memory.
std::vector<LayerGroup> ListGroups(PageLocator& locator, TreeId tree_id) {
  std::vector<LayerGroup> groups;
  for (size_t layer_index = 0; layer_index < locator.GetLayerCount(); ++layer_index) {
    const LayerHandle& layer = locator.GetLayer(layer_index);
    if (!layer.index) continue;
    for (const LayerIndex::Group& group : layer.index->GetGroups()) {
      if (group.tree_id == tree_id) groups.push_back({&layer, &group});
    }
  }
  return groups;
}

}  // namespace

void AppendWholeTrees(PageLocator& locator, size_t max_bytes, TreeDemand& demand,
                      std::vector<BlockRequest>& requests) {
  if (demand.run_count == 0 && requests.size() < kMinRequestCount) return;
  const std::vector<LayerGroup> requested_groups = RecordRuns(requests, demand);
  const bool is_large = demand.run_count >= kMinLargeRunCount;

  const auto append_if_cheaper = [&](TreeDemand::Reads reads, const std::vector<LayerGroup>& groups,
                                     size_t max_waste_factor) {
    TreeDemand::Reads whole{.run_count = groups.size()};
    for (const LayerGroup& group : groups) whole.size_bytes += group.GetSizeBytes();
    if (GetCost(reads) < GetCost(whole) || whole.size_bytes / max_waste_factor > reads.size_bytes ||
        demand.whole_bytes + whole.size_bytes > max_bytes)
      return false;
    for (const LayerGroup& group : groups) {
      if (std::exchange(group.GetReads(demand).is_requested_whole, true)) continue;
      demand.whole_bytes += group.GetSizeBytes();
      for (uint32_t number = group.group->first_block; number < group.GetEndBlock(); ++number)
        requests.push_back({group.layer, number});
    }
    return true;
  };
  std::set<TreeId> tree_ids;
  for (const LayerGroup& group : requested_groups) tree_ids.insert(group.group->tree_id);
  for (const TreeId tree_id : tree_ids) {
    TreeDemand::Reads& reads = demand.trees[tree_id];
    if (reads.is_requested_whole || reads.run_count < kMinTreeRunCount) continue;
    reads.is_requested_whole = append_if_cheaper(reads, ListGroups(locator, tree_id),
                                                 is_large ? SIZE_MAX : kMaxSmallWasteFactor);
    if (reads.is_requested_whole) demand.whole_trees.push_back(tree_id);
  }
  if (!is_large) return;
  for (const LayerGroup& group : requested_groups)
    append_if_cheaper(group.GetReads(demand), {group}, kMaxGroupWasteFactor);
}

}  // namespace wakedb
