#include "storage/layer/layout_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "storage/layer/block_format.h"

namespace wakedb {
namespace {

using Group = LayerLayout::Group;

// A larger database gets less, because its interior pages take more of the tree pack.
constexpr double kFullBudgetPageCount = 1 << 19;
constexpr double kBitsPerBlockSize = 3;
// Blocks grow by up to this factor to keep their sizes within a share of the index.
constexpr size_t kMaxBlockGrowth = 4;
constexpr double kMaxBlockSizeShare = 0.25;
// Lets a small flush keep the trees of its pages, which later layers inherit.
constexpr double kMinMapBytes = 128;
constexpr size_t kMinInteriorGroupPages = 4;
// A longer overflow chain is not fetched with its leaf.
constexpr size_t kMaxShortChainPages = 16;
// Key order pays for a group if more of its pages than this are far from their predecessor.
constexpr double kMinScatteredShare = 0.25;

class LayoutPlanner {
 public:
  LayoutPlanner(std::span<const PageSummary> pages, std::vector<TreeId> tree_ids,
                const LayoutPolicy& policy)
      : pages_(pages),
        tree_ids_(std::move(tree_ids)),
        policy_(policy),
        remaining_bytes_(kMinMapBytes + policy.map_bits_per_page * pages.size() / 8),
        chains_(pages.size()),
        is_in_chain_(pages.size()) {}

  LayerLayout BuildLayout() {
    if (policy_.order == LayerOrder::kPage) {
      Group& group = groups_.emplace_back(Group{.ordinals = std::vector<uint32_t>(pages_.size())});
      std::iota(group.ordinals.begin(), group.ordinals.end(), 0);
    } else {
      FindChains();
      GroupByTree();
      MergeLargestGroups();
    }
    for (Group& group : groups_) DivideInPageOrder(group);
    if (policy_.order == LayerOrder::kKey) ReorderGroups();
    return {std::move(groups_)};
  }

 private:
  // Ordinals of overflow pages, in the order of their pointers.
  using Chain = std::vector<uint32_t>;

  std::optional<uint32_t> FindUnclaimedOverflowPage(PageNumber page_number) const {
    const auto page = std::ranges::lower_bound(pages_, page_number, {}, &PageSummary::page_number);
    if (page == pages_.end() || page->page_number != page_number ||
        page->kind != PageSummary::Kind::kOther || is_in_chain_[page - pages_.begin()]) {
      return std::nullopt;
    }
    return page - pages_.begin();
  }

  // Assigns the part of the chain that is in this layer to `owner`.
  void ClaimChain(uint32_t owner, PageNumber page_number) {
    Chain chain;
    while (const std::optional<uint32_t> ordinal = FindUnclaimedOverflowPage(page_number)) {
      is_in_chain_[chain.emplace_back(*ordinal)] = true;
      tree_ids_[*ordinal] = tree_ids_[owner];
      const std::vector<PageNumber>& next_pages = pages_[*ordinal].overflow_pages;
      page_number = next_pages.empty() ? 0 : next_pages.front();
    }
    if (!chain.empty()) chains_[owner].push_back(std::move(chain));
  }

  // Afterwards every page is either a B-tree page or in exactly one chain. A chain whose cell is in
  // another layer is owned by its own first page.
  void FindChains() {
    PageSet successors;
    for (uint32_t ordinal = 0; ordinal < pages_.size(); ++ordinal) {
      for (const PageNumber page_number : pages_[ordinal].overflow_pages) {
        if (pages_[ordinal].kind == PageSummary::Kind::kOther) {
          successors.add(page_number);
        } else {
          ClaimChain(ordinal, page_number);
        }
      }
    }
    for (const bool includes_cycles : {false, true}) {
      for (uint32_t ordinal = 0; ordinal < pages_.size(); ++ordinal) {
        const PageSummary& page = pages_[ordinal];
        if (page.kind == PageSummary::Kind::kOther && !is_in_chain_[ordinal] &&
            (includes_cycles || !successors.contains(page.page_number))) {
          ClaimChain(ordinal, page.page_number);
        }
      }
    }
  }

  // Interior pages are read a round before their leaves, so they have their own group.
  void GroupByTree() {
    std::map<TreeId, size_t> interior_counts;
    for (size_t i = 0; i < pages_.size(); ++i) {
      if (pages_[i].kind == PageSummary::Kind::kInterior) ++interior_counts[tree_ids_[i]];
    }
    std::map<std::pair<TreeId, bool>, std::vector<uint32_t>> ordinals;
    for (size_t i = 0; i < pages_.size(); ++i) {
      const bool is_interior = pages_[i].kind == PageSummary::Kind::kInterior &&
                               chains_[i].empty() &&
                               interior_counts[tree_ids_[i]] >= kMinInteriorGroupPages;
      ordinals[{tree_ids_[i], is_interior}].push_back(i);
    }
    for (auto& [key, members] : ordinals) {
      groups_.push_back({.tree_id = key.first, .ordinals = std::move(members)});
    }
    std::ranges::stable_sort(groups_, {}, [](const Group& group) { return group.ordinals.size(); });
  }

  // The largest trees cost the most bits, and their scans waste the least if they stay interleaved.
  void MergeLargestGroups() {
    size_t map_bytes = MeasureGroupMap(groups_);
    for (size_t step = 1; groups_.size() > 1 && map_bytes > remaining_bytes_; ++step) {
      for (size_t i = 0; i < (step + 1) / 2 && groups_.size() > 1; ++i) {
        Group merged;
        std::ranges::merge(groups_.back().ordinals, groups_[groups_.size() - 2].ordinals,
                           std::back_inserter(merged.ordinals));
        groups_.pop_back();
        groups_.back() = std::move(merged);
      }
      map_bytes = MeasureGroupMap(groups_);
    }
    remaining_bytes_ -= map_bytes;
  }

  void DivideInPageOrder(Group& group) const {
    group.pages_per_block = policy_.pages_per_block;
    group.blocks.emplace_back();
    AppendPages(group, group.ordinals, BlockLink::kNone);
  }

  // Fills the last block of `group`, and continues in new ones that `link` connects.
  void AppendPages(Group& group, std::span<const uint32_t> ordinals, BlockLink link) const {
    for (const uint32_t ordinal : ordinals) {
      if (group.blocks.back().ordinals.size() == policy_.pages_per_block) {
        group.blocks.back().link = link;
        group.blocks.emplace_back();
      }
      group.blocks.back().ordinals.push_back(ordinal);
    }
  }

  // Pages that are fetched together share a block with others only if all of them fit in it.
  void AppendCluster(Group& group, std::span<const uint32_t> ordinals, BlockLink link) const {
    if (ordinals.empty()) return;
    const size_t block_count = group.blocks.size();
    if (block_count == 0 ||
        group.blocks.back().ordinals.size() + ordinals.size() > policy_.pages_per_block ||
        (block_count > 1 && group.blocks[block_count - 2].link != BlockLink::kNone)) {
      group.blocks.emplace_back();
    }
    AppendPages(group, ordinals, link);
  }

  // Stores each of `owners` with its short chains, followed by its long ones.
  Group BuildReorderedGroup(const Group& original, std::span<const uint32_t> owners) const {
    Group group{.tree_id = original.tree_id, .ordinals = original.ordinals};
    for (const uint32_t owner : owners) {
      std::vector<uint32_t> cluster;
      if (!is_in_chain_[owner]) cluster.push_back(owner);
      for (const Chain& chain : chains_[owner]) {
        if (chain.size() <= kMaxShortChainPages) std::ranges::copy(chain, back_inserter(cluster));
      }
      AppendCluster(group, cluster,
                    is_in_chain_[owner] ? BlockLink::kRestOfChain : BlockLink::kOverflowOfLeaf);
      for (const Chain& chain : chains_[owner]) {
        if (chain.size() > kMaxShortChainPages)
          AppendCluster(group, chain, BlockLink::kRestOfChain);
      }
    }
    return group;
  }

  bool TryReorder(Group& group, std::span<const uint32_t> owners) {
    Group reordered = BuildReorderedGroup(group, owners);
    if (reordered.blocks.size() > kMaxReorderedGroupBlocks) return false;
    const size_t map_bytes = MeasureBlockMap(reordered);
    if (map_bytes > remaining_bytes_) return false;
    remaining_bytes_ -= map_bytes;
    group = std::move(reordered);
    return true;
  }

  // Returns `owners` in key order, or nothing if page order is about the same.
  std::optional<std::vector<uint32_t>> SortIfScattered(std::span<const uint32_t> owners) const {
    std::vector<int64_t> ranks(owners.size());
    std::iota(ranks.begin(), ranks.end(), 0);
    std::ranges::stable_sort(
        ranks, {}, [&](int64_t rank) -> std::string_view { return pages_[owners[rank]].sort_key; });
    std::vector<uint32_t> sorted;
    size_t jump_count = 0;
    for (int64_t previous_rank = 0; const int64_t rank : ranks) {
      jump_count += std::abs(rank - std::exchange(previous_rank, rank)) > policy_.pages_per_block;
      sorted.push_back(owners[rank]);
    }
    if (jump_count <= kMinScatteredShare * owners.size()) return std::nullopt;
    return sorted;
  }

  // Smallest first. The pages of a sparse layer are far apart in any order.
  void ReorderGroups() {
    const bool is_dense =
        pages_.back().page_number - pages_.front().page_number < 2 * pages_.size();
    for (Group& group : groups_) {
      if (group.blocks.size() == 1) continue;
      std::vector<uint32_t> owners;
      std::ranges::copy_if(group.ordinals, std::back_inserter(owners), [&](uint32_t ordinal) {
        return !is_in_chain_[ordinal] || !chains_[ordinal].empty();
      });
      const auto sorted = is_dense ? SortIfScattered(owners) : std::nullopt;
      if (sorted && TryReorder(group, *sorted)) continue;
      if (owners.size() < group.ordinals.size()) TryReorder(group, owners);
    }
  }

  const std::span<const PageSummary> pages_;
  std::vector<TreeId> tree_ids_;
  const LayoutPolicy policy_;
  double remaining_bytes_;
  // Both by ordinal.
  std::vector<std::vector<Chain>> chains_;
  std::vector<bool> is_in_chain_;
  // By ascending page count.
  std::vector<Group> groups_;
};

}  // namespace

LayoutPolicy ChooseLayoutPolicy(const StorageOptions& options, uint32_t page_size,
                                PageNumber database_page_count) {
  const auto count_pages = [&](size_t block_bytes) -> uint32_t {
    return std::bit_floor(std::clamp<size_t>(block_bytes, page_size, kMaxBlockBytes)) / page_size;
  };
  const double page_count = std::max(database_page_count, 1U);
  const double bits_per_page = 8.0 * options.layer_index_bytes / page_count *
                               std::min(1.0, std::sqrt(kFullBudgetPageCount / page_count));
  uint32_t pages_per_block = count_pages(options.block_bytes);
  while (kBitsPerBlockSize / pages_per_block > kMaxBlockSizeShare * bits_per_page &&
         pages_per_block < count_pages(kMaxBlockGrowth * options.block_bytes)) {
    pages_per_block *= 2;
  }
  return {options.layer_order, pages_per_block,
          std::max(bits_per_page - kBitsPerBlockSize / pages_per_block, 0.0)};
}

LayerLayout PlanLayout(std::span<const PageSummary> pages, std::vector<TreeId> tree_ids,
                       const LayoutPolicy& policy) {
  return LayoutPlanner(pages, std::move(tree_ids), policy).BuildLayout();
}

}  // namespace wakedb
