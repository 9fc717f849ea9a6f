#include "tests/sql/experiments/layout.h"

#include "bench/dataset/random.h"
#include "storage/layer/block_format.h"
#include "storage/layer/layer_set.h"
#include "storage/layer/tree_labeler.h"

namespace wakedb {
namespace {

constexpr size_t kWritesPerFlush = 5000;
constexpr size_t kWritesPerTransaction = 50;
constexpr uint64_t kHistoryKeyCount = 100000;
constexpr size_t kScanWindowPageCount = 16384;
constexpr double kMinScannedTreeBytes = 1e6;

struct Tree {
  std::vector<PageNumber> pages;
  double frame_bytes = 0;
};

std::map<TreeId, Tree> ReadTrees(const LayerSet& layers) {
  const StoredSnapshot& snapshot = *layers.GetSnapshot();
  const PageSet pages = MakePageRange(1, snapshot.commit.page_count);
  TreeLabeler labeler;
  std::vector<size_t> frame_sizes;
  ReadContext context{kNoDeadline};
  WAKEDB_CHECK(layers.StreamPages({&pages, 1}, context, [&](const PageBatch& batch) {
    for (size_t i = 0; i < batch.images.size(); ++i) {
      const std::string_view image(batch.images[i].get(), snapshot.page_size);
      PageSummary summary = SummarizePage(batch.page_numbers[i], image);
      labeler.AddPage(summary);
      frame_sizes.push_back(batch.frames[i].empty() ? EncodePageFrame(image).size()
                                                    : batch.frames[i].size());
    }
    return Status();
  }));
  std::map<TreeId, Tree> trees;
  for (const PageNumber page_number : pages) {
    Tree& tree = trees[labeler.FindTree(page_number)];
    tree.pages.push_back(page_number);
    tree.frame_bytes += frame_sizes[page_number - 1];
  }
  trees.erase(TreeId::kUnknown);
  return trees;
}

}  // namespace

void WriteHistory(TestDatabase& database, const bench::Dataset& dataset, size_t write_count) {
  TestSession session(database, {.runahead = false});
  PageStore& pages = database.GetPages();
  double flushed_bytes = 0;
  double compacted_bytes = 0;
  const auto sum_sizes = [](std::span<const LayerInfo> layers) {
    double size_bytes = 0;
    for (const LayerInfo& layer : layers) size_bytes += layer.size_bytes;
    return size_bytes;
  };
  bench::Operation transaction;
  for (size_t count = 1; count <= write_count; ++count) {
    const bench::Operation write = dataset.BuildOperation(
        bench::OperationKind::kInsert,
        bench::HashNumber(2, bench::HashNumber(3, count) % kHistoryKeyCount), count);
    std::ranges::copy(write.queries, std::back_inserter(transaction.queries));
    transaction.read_back = write.read_back;
    if (count % kWritesPerTransaction == 0)
      RunOperation(session, std::exchange(transaction, {}), "COMMIT");
    if (count % kWritesPerFlush != 0) continue;
    flushed_bytes -= sum_sizes(pages.GetBase()->layers);
    WAKEDB_CHECK(database.FlushTail());
    flushed_bytes += sum_sizes(pages.GetBase()->layers);
    while (pages.NeedsCompaction()) {
      ReadContext context{GetTime() + 1h};
      const Compaction compaction = pages.UploadCompaction(1, context).value();
      compacted_bytes += sum_sizes(compaction.outputs);
      StoredSnapshot base = *pages.GetBase();
      WAKEDB_CHECK(ApplyCompaction(compaction, base));
      pages.InstallBase(std::move(base));
    }
  }
  fmt::print("History: {:.0f} MB flushed, write amplification {:.2f}\n", flushed_bytes / 1e6,
             1 + compacted_bytes / flushed_bytes);
}

void PrintLayout(TestDatabase& database, const StorageOptions& options) {
  const StoredSnapshot base = *database.GetPages().GetBase();
  const auto create_queue = [&] {
    return std::make_shared<FetchQueue>(*database.GetBucket(), DatabaseId(),
                                        std::make_shared<MemoryCache>(options.memory_cache_bytes),
                                        options);
  };
  double stored_bytes = 0;
  double index_bytes = 0;
  for (const LayerInfo& layer : base.layers) {
    stored_bytes += layer.size_bytes;
    index_bytes += layer.index_size_bytes;
  }
  std::vector<double> ratios;
  for (const auto& [id, tree] : ReadTrees(LayerSet(create_queue(), base))) {
    if (tree.frame_bytes < kMinScannedTreeBytes) continue;
    const auto queue = create_queue();
    const LayerSet layers(queue, base);
    ReadContext context{kNoDeadline};
    WAKEDB_CHECK(layers.FindSourceLayers(tree.pages, context));
    const uint64_t start_bytes = queue->GetReader().GetUsage().store_read_bytes;
    for (std::span remaining = tree.pages; !remaining.empty();) {
      const auto window = remaining.first(std::min(remaining.size(), kScanWindowPageCount));
      WAKEDB_CHECK(layers.ReadPages(window, CachePolicy::kFill, context));
      remaining = remaining.subspan(window.size());
    }
    ratios.push_back((queue->GetReader().GetUsage().store_read_bytes - start_bytes) /
                     tree.frame_bytes);
  }
  std::ranges::sort(ratios);
  fmt::print("Layout: {} layers, {:.0f} MB, {:.0f} KB of indexes", base.layers.size(),
             stored_bytes / 1e6, index_bytes / 1e3);
  if (!ratios.empty()) {
    fmt::print("; scans of {} trees fetch a median {:.2f} and at most {:.2f} times their frames",
               ratios.size(), ratios[ratios.size() / 2], ratios.back());
  }
  fmt::print("\n");
}

}  // namespace wakedb
