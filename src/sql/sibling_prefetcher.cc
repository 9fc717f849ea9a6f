#include "sql/sibling_prefetcher.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kMaxParentCount = 8;
// A lookup or a short range can span two leaves.
constexpr size_t kMinScanLength = 3;
// Bounds the pages that a scan prefetches as a multiple of those that it has read.
constexpr size_t kWindowPagesPerStep = 8;
// Each page can bring a whole block into the cache.
constexpr size_t kMaxWindowPages = 128;

}  // namespace

std::vector<PageNumber> SiblingPrefetcher::Parent::RecordMiss(size_t child_index) {
  if (child_index < scan_begin || child_index > scan_end) scan_begin = scan_end = child_index;
  const size_t scan_length = child_index + 1 - scan_begin;
  const size_t window = scan_length < kMinScanLength
                            ? 0
                            : std::min(scan_length * kWindowPagesPerStep, kMaxWindowPages);
  const size_t begin = std::max(scan_end, child_index + 1);
  scan_end = std::clamp(child_index + 1 + window, begin, page.GetChildCount());
  std::vector<PageNumber> children;
  for (size_t i = begin; i < scan_end; ++i) children.push_back(page.GetChild(i));
  return children;
}

void SiblingPrefetcher::RecordRead(const Snapshot& snapshot, PageNumber page_number,
                                   const PageRef& image, bool has_waited, ReadContext& context) {
  for (auto parent = parents_.begin(); has_waited && parent != parents_.end(); ++parent) {
    const std::optional<size_t> child_index = parent->page.FindChildIndex(page_number);
    if (!child_index) continue;
    ReadContext prefetch_context{context.deadline,
                                 std::max(context.priority, StorePriority::kPrefetch)};
    snapshot.PrefetchPages(parent->RecordMiss(*child_index), prefetch_context);
    context.request_count += prefetch_context.request_count;
    std::rotate(parents_.begin(), parent, parent + 1);
    break;
  }
  const auto page = BtreePage::ParseImage(page_number, {image.get(), snapshot.GetPageSize()});
  if (!page || page->IsLeaf()) return;
  if (parents_.size() == kMaxParentCount) parents_.pop_back();
  parents_.insert(parents_.begin(), {image, *page});
}

}  // namespace wakedb
