#include "storage/pack/pack_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/backoff.h"
#include "runtime/worker_load.h"
#include "storage/layer_key.h"
#include "storage/pack/tree_pack_builder.h"

namespace wakedb {
namespace {

// A pack is rewritten when more than one in this many of its pages would be replaced.
constexpr size_t kWorkingSetChangeDivisor = 16;
constexpr size_t kTreeChangeDivisor = 8;
// Bounds the pages that are examined for a working set pack.
constexpr size_t kMaxCompressionRatio = 4;
// A pack cannot predict a query on a working set of this many times its size, such as a scan's.
constexpr size_t kMaxWorkingSetExcess = 8;
// A rewrite keeps at least one in this many bytes of a full working set pack, used or not.
constexpr size_t kRetainedPackDivisor = 3;
// Packs are evicted in a wake storm, when encoding a new one delays wakes. An evicted pack is
// replaced only by a working set of this many times its pages.
constexpr size_t kMinReplacementFactor = 2;
// A smaller database has no interior level below its roots.
constexpr PageNumber kMinTreePackPageCount = 64;
constexpr size_t kPagesPerYield = 128;
// Encoding this much takes about 0.1 ms, which is the longest that it delays a query.
constexpr size_t kEncodedBytesPerYield = 16 * kKiB;
// A utilization of about 80%. The rest of a busier worker's time is not free: its core shares
// caches and execution units with the others (journal/wake-overload.md).
constexpr double kMinEncodingHeadroom = 0.3;
constexpr Duration kHeadroomPollInterval = 100ms;

StoreContext MakeStoreContext(const ReadContext& context) {
  return {context.deadline, context.priority};
}

// The stored pack stays valid.
Status SkipWorkingSetPack() {
  CountPackEvent(kWorkingSetPack, "skipped");
  return {};
}

bool WaitForCpuHeadroom(TimePoint deadline) {
  for (Backoff backoff(kHeadroomPollInterval, kHeadroomPollInterval);
       GetCpuHeadroom() < kMinEncodingHeadroom;) {
    if (!backoff.WaitBeforeRetry(deadline)) return false;
  }
  return true;
}

bool IsTreePackDue(const LayerSet& layers, const PackDirectory* directory) {
  const StoredSnapshot& base = *layers.GetSnapshot();
  if (base.commit.page_count < kMinTreePackPageCount) return false;
  if (!directory || directory->is_partial) return true;
  // Most awake periods write nothing, and then no page is stale.
  const auto get_fingerprint = [](const LayerInfo& layer) {
    return ComputeLayerFingerprint(layer.id);
  };
  if (std::ranges::equal(base.layers, directory->layers, {}, get_fingerprint,
                         &PackedLayer::fingerprint)) {
    return false;
  }
  const auto needs_index = [&](const LayerInfo& layer) {
    return layer.inline_index.empty() && !directory->FindLayer(get_fingerprint(layer));
  };
  if (std::ranges::any_of(base.layers, needs_index) ||
      base.commit.page_count > directory->page_count + directory->page_count / kTreeChangeDivisor) {
    return true;
  }
  const size_t stale_count = std::ranges::count_if(directory->pages, [&](const PackedPage& page) {
    if (page.page_number % kPagesPerYield == 0) YieldFiber();
    return !layers.FindCurrentPage(*directory, page.page_number);
  });
  // The constant term stands for the rightmost paths, which the working set pack keeps current.
  return stale_count > directory->pages.size() / kTreeChangeDivisor + 16 ||
         (stale_count > 0 && stale_count == directory->pages.size());
}

// Returns the pages of a new working set pack, most valuable first, or none if it would not pay.
std::vector<PageNumber> SelectWorkingSet(const HistorySnapshot& snapshot, WakePacks& packs) {
  const size_t max_page_bytes = packs.GetMaxPageBytes(kWorkingSetPack);
  const size_t max_page_count = max_page_bytes * kMaxCompressionRatio / snapshot.GetPageSize();
  const LayerSet& layers = snapshot.GetGeneration().GetLayers();
  auto previous = packs.GetDirectory(kWorkingSetPack);
  if (!previous) previous = std::make_shared<const PackDirectory>();

  // Pages used in several periods come first, so an oversized working set causes no rewrites.
  std::vector<PageNumber> candidates = snapshot.GetHistory()->ListWorkingSet();
  const auto new_pages = std::ranges::stable_partition(candidates, [&](PageNumber page_number) {
    return page_number == 1 || previous->FindPage(page_number) != nullptr;
  });
  if (new_pages.size() > kMaxWorkingSetExcess * max_page_count) {
    candidates.erase(new_pages.begin(), new_pages.end());
  }
  candidates.resize(std::min(candidates.size(), max_page_count));
  // Without the pack's data, a rewrite would hold only the pages of this period.
  if (packs.IsEvicted(kWorkingSetPack) &&
      candidates.size() < kMinReplacementFactor * previous->pages.size())
    return {};
  const size_t missing_count = std::ranges::count_if(candidates, [&](PageNumber page_number) {
    return !layers.FindCurrentPage(*previous, page_number);
  });
  if (missing_count <= candidates.size() / kWorkingSetChangeDivisor) return {};

  std::vector<PackedPage> earlier_pages = previous->pages;
  std::ranges::sort(earlier_pages, {}, &PackedPage::offset);  // Most recently used first.
  // Pages that this period did not use decay, because every wake transfers them.
  const size_t first_offset = earlier_pages.empty() ? 0 : earlier_pages.front().offset;
  const size_t earlier_bytes =
      earlier_pages.empty() ? 0 : earlier_pages.back().offset - first_offset;
  const size_t retained_bytes = std::max(earlier_bytes / 2, max_page_bytes / kRetainedPackDivisor);
  for (const PackedPage& page : earlier_pages) {
    if (page.offset - first_offset <= retained_bytes) candidates.push_back(page.page_number);
  }
  PageSet visited_pages;
  std::erase_if(candidates, [&](PageNumber page_number) {
    return !snapshot.HasPage(page_number) || !visited_pages.addChecked(page_number);
  });
  candidates.resize(std::min(candidates.size(), max_page_count));
  return candidates;
}

// Adds the pages that are in memory, in the worker's idle time. Returns false at `deadline`.
bool AddCachedPages(const HistorySnapshot& snapshot, std::span<const PageNumber> page_numbers,
                    std::span<const size_t> layer_indexes, TimePoint deadline,
                    PackBuilder& builder) {
  const WorkScope scope(WorkClass::kIdle);
  const LayerSet& layers = snapshot.GetGeneration().GetLayers();
  size_t slice_bytes = kEncodedBytesPerYield;
  for (size_t i = 0; i < page_numbers.size() && !builder.IsFull(); ++i) {
    if (slice_bytes >= kEncodedBytesPerYield) {
      slice_bytes = 0;
      YieldFiber();
      if (GetTime() >= deadline) return false;
    }
    if (const auto packed = layers.FindPackedImage(page_numbers[i]); packed.data) {
      builder.AddEncodedPage(page_numbers[i], layer_indexes[i], packed.bytes);
    } else if (const PageRef image = snapshot.FindCachedPage(page_numbers[i])) {
      builder.AddPage(page_numbers[i], layer_indexes[i], {image.get(), snapshot.GetPageSize()});
      slice_bytes += snapshot.GetPageSize();
    }
  }
  return true;
}

}  // namespace

Status UpdateWorkingSetPack(const HistorySnapshot& snapshot, WakePacks& packs,
                            TransferLimits& limits, ReadContext& context) {
  const std::vector<PageNumber> page_numbers = SelectWorkingSet(snapshot, packs);
  if (page_numbers.empty()) return {};
  const LayerSet& layers = snapshot.GetGeneration().GetLayers();
  ASSIGN_OR_RETURN(const std::vector<size_t> layer_indexes,
                   layers.FindSourceLayers(page_numbers, context));
  // The wait, the encoding and the requests that follow each have a part of the time.
  const Duration stage_timeout = (context.deadline - GetTime()) / 4;
  const TimePoint start_deadline = GetTime() + stage_timeout;
  if (!limits.pack_encodings.AcquirePermit(start_deadline)) return SkipWorkingSetPack();
  absl::Cleanup end_encoding = [&] { limits.pack_encodings.ReleasePermit(); };
  if (!WaitForCpuHeadroom(start_deadline)) return SkipWorkingSetPack();
  const size_t max_page_bytes = packs.GetMaxPageBytes(kWorkingSetPack);
  const size_t buffer_bytes = EstimateCopyBufferBytes(
      std::min(max_page_bytes, page_numbers.size() * snapshot.GetPageSize()));
  ASSIGN_OR_RETURN(const auto permit, ReserveTransferBuffers(limits.working_set_packs, buffer_bytes,
                                                             context.deadline));
  PackBuilder builder(*layers.GetSnapshot(), max_page_bytes);
  if (!AddCachedPages(snapshot, page_numbers, layer_indexes, GetTime() + stage_timeout, builder))
    return SkipWorkingSetPack();
  std::move(end_encoding).Invoke();
  return packs.StorePack(kWorkingSetPack, builder.EncodePack(), MakeStoreContext(context));
}

Status UpdateTreePack(const HistorySnapshot& snapshot, WakePacks& packs, TransferLimits& limits,
                      ReadContext& context) {
  const size_t max_page_bytes = packs.GetMaxPageBytes(kTreePack);
  const auto is_due = [&] {
    return IsTreePackDue(snapshot.GetGeneration().GetLayers(), packs.GetDirectory(kTreePack).get());
  };
  if (max_page_bytes == 0 || !is_due()) return {};
  ASSIGN_OR_RETURN(
      const TransferPermit permit,
      AcquireTransferPermit(limits.tree_packs, snapshot.GetGeneration().GetBase().GetSizeBytes(),
                            context.deadline));
  // One GET of a pack that was evicted, or that failed to arrive, saves one GET for each page.
  if (const auto directory = packs.GetDirectory(kTreePack);
      !directory || !packs.FindData(kTreePack, *directory)) {
    RETURN_IF_ERROR(packs.FetchPack(kTreePack, MakeStoreContext(context)));
    if (!is_due()) return {};
  }
  ASSIGN_OR_RETURN(std::string bytes, BuildTreePack(snapshot, packs, context));
  return packs.StorePack(kTreePack, std::move(bytes), MakeStoreContext(context));
}

}  // namespace wakedb
