#include "storage/spill_file.h"

#include <algorithm>

#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kMaxExtentBytes = 1 * kMiB;
constexpr size_t kDiskConcurrency = 4;

// Calls `function` with the index range of each sequence of consecutive page numbers.
Status VisitExtents(std::span<const PageNumber> page_numbers, uint32_t page_size,
                    const std::function<Status(size_t begin, size_t end)>& function) {
  std::vector<size_t> bounds = {0};
  for (size_t i = 1; i <= page_numbers.size(); ++i) {
    if (i == page_numbers.size() || page_numbers[i] != page_numbers[i - 1] + 1 ||
        (i - bounds.back()) * page_size >= kMaxExtentBytes) {
      bounds.push_back(i);
    }
  }
  return RunConcurrently(bounds.size() - 1, kDiskConcurrency,
                         [&](size_t i) { return function(bounds[i], bounds[i + 1]); });
}

}  // namespace

Status SpillFile::WritePages(const PageBatch& batch) {
  // Scattered pages share a disk call too, because each call switches threads.
  const size_t pages_per_call = kMaxExtentBytes / page_size_;
  const auto write_pages = [&](size_t call_index) {
    const size_t begin = call_index * pages_per_call;
    const size_t end = std::min(begin + pages_per_call, batch.page_numbers.size());
    const auto buffer = std::make_unique_for_overwrite<char[]>((end - begin) * page_size_);
    std::vector<FileWrite> writes;
    for (size_t i = begin; i < end; ++i) {
      const PageNumber page_number = batch.page_numbers[i];
      GetChecksum(page_number) = ComputePageChecksum(page_number, batch.images[i], page_size_);
      char* const image = &buffer[(i - begin) * page_size_];
      std::copy_n(batch.images[i].get(), page_size_, image);
      AppendFileWrite(writes, {GetOffset(page_number), {image, page_size_}});
    }
    return file_->WriteBatch(writes);
  };
  const size_t call_count = (batch.page_numbers.size() + pages_per_call - 1) / pages_per_call;
  RETURN_IF_ERROR(RunConcurrently(call_count, kDiskConcurrency, write_pages));
  pages_.addMany(batch.page_numbers.size(), batch.page_numbers.data());
  return {};
}

Result<std::vector<PageRef>> SpillFile::ReadPages(std::span<const PageNumber> page_numbers) {
  std::vector<PageRef> images(page_numbers.size());
  RETURN_IF_ERROR(VisitExtents(page_numbers, page_size_, [&](size_t begin, size_t end) -> Status {
    const size_t size = (end - begin) * page_size_;
    const auto extent = std::make_shared_for_overwrite<char[]>(size);
    RETURN_IF_ERROR(file_->ReadAt(GetOffset(page_numbers[begin]), {extent.get(), size}));
    for (size_t i = begin; i < end; ++i) {
      images[i] = PageRef(extent, extent.get() + (i - begin) * page_size_);
      if (ComputePageChecksum(page_numbers[i], images[i], page_size_) !=
          GetChecksum(page_numbers[i])) {
        return MakeError(ErrorCode::kUnavailable,
                         "checksum mismatch in page {} of the transaction's spill file",
                         page_numbers[i]);
      }
    }
    return {};
  }));
  return images;
}

}  // namespace wakedb
