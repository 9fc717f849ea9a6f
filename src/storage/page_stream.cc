#include "storage/page_stream.h"

#include <deque>

#include "storage/transfer_limits.h"

namespace wakedb {
namespace {

constexpr size_t kMinPendingBatchCount = 2;

struct PendingBatch {
  PageBatch batch;
  Future<Result<std::vector<PageRef>>> images;
};

}  // namespace

Status StreamPages(std::span<const PageSet> page_sets, uint32_t page_size, const PageReader& reader,
                   const PageBatchConsumer& consumer) {
  const size_t max_pending_count =
      std::max(kMinPendingBatchCount, GetTransferBufferBytes() / kPageBatchBytes);
  std::deque<PendingBatch> queue;
  TaskGroup readers;
  const auto consume_oldest = [&]() -> Status {
    PendingBatch& oldest = queue.front();
    ASSIGN_OR_RETURN(oldest.batch.images, std::move(*oldest.images.WaitForValue()));
    RETURN_IF_ERROR(consumer(oldest.batch));
    queue.pop_front();
    YieldFiber();
    return {};
  };
  for (const PageSet& pages : page_sets) {
    auto page = pages.begin();
    for (uint64_t remaining_count = pages.cardinality(); remaining_count > 0;) {
      if (queue.size() == max_pending_count) RETURN_IF_ERROR(consume_oldest());
      PendingBatch& pending = queue.emplace_back();
      const size_t count = std::min<uint64_t>(remaining_count, kPageBatchBytes / page_size);
      for (size_t i = 0; i < count; ++i, ++page) pending.batch.page_numbers.push_back(*page);
      remaining_count -= count;
      pending.batch.is_last = remaining_count == 0;
      readers.SpawnTask(
          [&pending, &reader] { pending.images.SetValue(reader(pending.batch.page_numbers)); });
      YieldFiber();
    }
  }
  while (!queue.empty()) RETURN_IF_ERROR(consume_oldest());
  return {};
}

}  // namespace wakedb
