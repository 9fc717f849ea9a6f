#include "sql/sibling_prefetcher.h"

#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

#include "tests/sql/test_database.h"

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
  const CommitInfo& GetCommit() const override { return commit_; }
  Result<PageRef> ReadPage(PageNumber, ReadContext&) const override { std::abort(); }
  PageRef FindCachedPage(PageNumber page_number) const override {
    return std::ranges::count(prefetched_pages_, page_number) > 0
               ? std::make_shared<char[]>(kPageSize)
               : nullptr;
  }
  Status FetchPages(std::span<const PageNumber>, ReadContext&) const override { std::abort(); }

  const std::shared_ptr<char[]> parent_ = std::make_shared<char[]>(kPageSize);
  const CommitInfo commit_{.page_count = 200000};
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

TEST_F(SiblingPrefetcherTest, DescendingScanMissesFewLeavesAndRequestsEachOnce) {
  for (size_t i = kChildCount; i > 0; --i) ReadChild(i - 1);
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

// The tree has about 3,000 pages, and 8 children per interior page.
SQL_TEST(ColdScanTest, PrefetchContinuesAcrossParentsInBothDirections) {
  TestDatabase database({}, 1024, MakePageGranularOptions(1024));
  TestSession(database).RunScript(R"sql(
      CREATE TABLE tasks(id PRIMARY KEY, padding) WITHOUT ROWID;
      WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 20000)
      INSERT INTO tasks SELECT n * 2654435761 % 4294967296, printf('%100d', n) FROM r)sql");
  for (const char* sql :
       {"SELECT max(padding) FROM tasks",
        "SELECT id FROM tasks WHERE padding = '' ORDER BY id DESC", "PRAGMA quick_check"}) {
    database.DropCache();
    TestSession session(database, {.read_statement_timeout = 1h, .runahead = false});
    database.get_count = 0;
    const TimePoint start_time = GetTime();
    EXPECT_EQ(session.RunSql(sql).error_message, "");
    EXPECT_GT(database.get_count, 2000) << sql;
    EXPECT_LE((GetTime() - start_time) / TestDatabase::kReadLatency, 200) << sql;
  }
}

}  // namespace
}  // namespace wakedb
