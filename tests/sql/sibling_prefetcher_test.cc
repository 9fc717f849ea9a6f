#include "sql/sibling_prefetcher.h"

#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

namespace wakedb {
namespace {

constexpr uint32_t kPageSize = 4096;
constexpr size_t kChildCount = 300;

// A permutation, so that page numbers reveal nothing of the B-tree order.
PageNumber GetChildPage(size_t child_index) { return 10 + child_index * 7919 % 100003; }

// One interior index page, whose leaves count as misses until they are prefetched.
class SiblingPrefetcherTest : public testing::Test, public Snapshot {
 protected:
  SiblingPrefetcherTest() {
    auto* const bytes = reinterpret_cast<unsigned char*>(parent_.get());
    bytes[0] = 2;
    boost::endian::store_big_u16(bytes + 3, kChildCount - 1);
    boost::endian::store_big_u32(bytes + 8, GetChildPage(kChildCount - 1));
    for (size_t i = 0; i + 1 < kChildCount; ++i) {
      const size_t offset = kPageSize - 8 * (i + 1);
      boost::endian::store_big_u16(bytes + 12 + 2 * i, offset);
      boost::endian::store_big_u32(bytes + offset, GetChildPage(i));
    }
    prefetcher_.RecordRead(*this, 2, parent_, /*has_waited=*/true, context_);
  }

  void ReadChild(size_t child_index) {
    const PageNumber page_number = GetChildPage(child_index);
    const bool is_miss = std::ranges::count(prefetched_pages_, page_number) == 0;
    miss_count_ += is_miss ? 1 : 0;
    prefetcher_.RecordRead(*this, page_number, std::make_shared<char[]>(kPageSize), is_miss,
                           context_);
  }

  uint32_t GetPageSize() const override { return kPageSize; }
  void PrefetchPages(std::span<const PageNumber> page_numbers, ReadContext&) const override {
    std::ranges::copy(page_numbers, std::back_inserter(prefetched_pages_));
  }
  const CommitInfo& GetCommit() const override { std::abort(); }
  Result<PageRef> ReadPage(PageNumber, ReadContext&) const override { std::abort(); }
  PageRef FindCachedPage(PageNumber) const override { std::abort(); }
  Status FetchPages(std::span<const PageNumber>, ReadContext&) const override { std::abort(); }

  const std::shared_ptr<char[]> parent_ = std::make_shared<char[]>(kPageSize);
  SiblingPrefetcher prefetcher_;
  ReadContext context_;
  mutable std::vector<PageNumber> prefetched_pages_;
  size_t miss_count_ = 0;
};

TEST_F(SiblingPrefetcherTest, ScanMissesFewLeavesAndRequestsEachOnce) {
  for (size_t i = 0; i < kChildCount; ++i) ReadChild(i);
  EXPECT_LE(miss_count_, 6);
  EXPECT_EQ(miss_count_ + prefetched_pages_.size(), kChildCount);
}

TEST_F(SiblingPrefetcherTest, LookupsAndShortRangesPrefetchNothing) {
  for (const size_t child_index : {5, 6, 40, 90, 91, 200, 7}) ReadChild(child_index);
  EXPECT_THAT(prefetched_pages_, testing::IsEmpty());
}

TEST_F(SiblingPrefetcherTest, CorruptParentPrefetchesNothing) {
  std::fill_n(parent_.get() + 1, kPageSize - 1, '\xff');
  for (size_t i = 0; i < kChildCount; ++i) ReadChild(i);
  EXPECT_THAT(prefetched_pages_, testing::IsEmpty());
}

}  // namespace
}  // namespace wakedb
