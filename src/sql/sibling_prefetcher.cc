#include "sql/sibling_prefetcher.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kMaxCursorCount = 8;
// A lookup or a short range can span two leaves.
constexpr size_t kMinScanLength = 3;
// Bounds the pages that a scan prefetches as a multiple of those that it has read.
constexpr size_t kWindowPagesPerStep = 8;
// Each page can bring a whole block into the cache.
constexpr size_t kMaxWindowPages = 128;
// Bounds the search for the missing pages of a window among cached ones.
constexpr size_t kVisitsPerWindowPage = 4;

std::optional<BtreePage> ParseInteriorPage(const Snapshot& snapshot, PageNumber page_number,
                                           const PageRef& image) {
  const auto page = BtreePage::ParseImage(page_number, {image.get(), snapshot.GetPageSize()});
  return page && !page->IsLeaf() ? page : std::nullopt;
}

// Returns the index that precedes the first child in the direction of `step`.
int64_t GetStartIndex(const BtreePage& page, int64_t step) {
  return step > 0 ? -1 : static_cast<int64_t>(page.GetChildCount());
}

}  // namespace

bool SiblingPrefetcher::Cursor::MoveTo(PageNumber page_number) {
  for (auto parent = path.rbegin(); parent != path.rend(); ++parent) {
    const std::optional<int64_t> index = parent->page.FindChildIndex(page_number);
    if (!index) continue;
    const int64_t distance =
        *index -
        std::exchange(parent->child_index, index).value_or(GetStartIndex(parent->page, step));
    if (distance == step) {
      ++scan_length;
    } else if (distance == -step) {
      step = distance;
      scan_length = 2;
    } else {
      scan_length = 1;
    }
    path.erase(parent.base(), path.end());
    return true;
  }
  return false;
}

std::vector<PageNumber> SiblingPrefetcher::Cursor::ListNextMissingPages(
    const Snapshot& snapshot) const {
  const size_t window = std::min(scan_length * kWindowPagesPerStep, kMaxWindowPages);
  std::vector<PageNumber> missing_pages;
  std::vector<Parent> stack = path;
  for (size_t visit_count = 0; visit_count < kVisitsPerWindowPage * window &&
                               missing_pages.size() < window && !stack.empty();
       ++visit_count) {
    Parent& parent = stack.back();
    parent.child_index = parent.child_index.value_or(GetStartIndex(parent.page, step)) + step;
    const PageNumber child = parent.page.GetChild(*parent.child_index);
    if (child == 0 || child > snapshot.GetCommit().page_count) {
      stack.pop_back();
    } else if (PageRef image = snapshot.FindCachedPage(child); !image) {
      missing_pages.push_back(child);
    } else if (const auto page = ParseInteriorPage(snapshot, child, image);
               page && stack.size() < kMaxTreeDepth) {
      stack.push_back({std::move(image), *page});
    }
  }
  return missing_pages;
}

void SiblingPrefetcher::RecordRead(const Snapshot& snapshot, PageNumber page_number,
                                   const PageRef& image, bool has_waited, ReadContext& context) {
  const std::optional<BtreePage> page = ParseInteriorPage(snapshot, page_number, image);
  auto match = cursors_.begin();
  while (match != cursors_.end() && !match->MoveTo(page_number)) ++match;
  if (match != cursors_.end()) {
    std::rotate(cursors_.begin(), match, match + 1);
  } else if (page) {
    if (cursors_.size() == kMaxCursorCount) cursors_.pop_back();
    cursors_.emplace(cursors_.begin());
  } else {
    return;
  }
  Cursor& cursor = cursors_.front();
  if (page && cursor.path.size() < kMaxTreeDepth) cursor.path.push_back({image, *page});
  if (!has_waited || cursor.scan_length < kMinScanLength) return;
  ReadContext prefetch_context{context.deadline,
                               std::max(context.priority, StorePriority::kPrefetch)};
  snapshot.PrefetchPages(cursor.ListNextMissingPages(snapshot), prefetch_context);
  context.request_count += prefetch_context.request_count;
}

}  // namespace wakedb
