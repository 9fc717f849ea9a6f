#include "storage/cache/interior_pages.h"

#include "runtime/simulation/simulated_cache_directory.h"
#include "storage/btree_page.h"
#include "storage/cache/disk_cache.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr size_t kLargePageSize = 2048;
constexpr size_t kPagesPerLayer = 8192;

// About 14,000 pages, which are two layers.
std::string BuildLargeFile() {
  return BuildSqliteFile(R"(
      PRAGMA page_size = 2048;
      CREATE TABLE documents AS
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 13600)
      SELECT id, printf('%01900d', id) AS body FROM ids;
      CREATE INDEX documents_by_id ON documents (id))");
}

// A database whose layers are all in the disk cache.
class LocalDatabase {
 public:
  explicit LocalDatabase(std::string contents, size_t memory_cache_bytes = 64 * kMiB)
      : file(std::move(contents)) {
    const StorageOptions options{.memory_cache_bytes = memory_cache_bytes,
                                 .block_bytes = kLargePageSize,
                                 .base_layer_bytes = kPagesPerLayer * kLargePageSize,
                                 .cache_directory = disk};
    snapshot = GetValueOrAbort(ImportDatabaseFile(store, id, MakeByteSource(file), kGiB, options));
    engine = CreateStorageEngine(options);
    engine->GetDiskCache()->StartCache();
    WakeDatabase();
    SleepFor(10s);
    for (PageNumber page_number = 2; page_number <= snapshot.commit.page_count; ++page_number) {
      const auto page = BtreePage::ParseImage(page_number, GetImage(page_number));
      (page && !page->IsLeaf() ? interior_pages : leaves).push_back(page_number);
    }
  }

  // Starts an awake period with nothing in memory.
  void WakeDatabase() {
    pages.reset();
    engine->DropCachedData(id);
    pages = engine->OpenPageStore(store, id, snapshot, engine->CreateWakePacks("database"),
                                  DatabaseCachePolicy::kAlways);
  }

  // Checks the images, and returns the number of disk reads.
  uint64_t ReadPages(std::span<const PageNumber> page_numbers) {
    const uint64_t initial_count = disk->read_count;
    for (ReadContext context{kNoDeadline}; const PageNumber page_number : page_numbers) {
      const PageRef image =
          GetValueOrAbort(pages->GetVisibleSnapshot()->ReadPage(page_number, context));
      EXPECT_EQ(std::string_view(image.get(), kLargePageSize), GetImage(page_number));
    }
    return disk->read_count - initial_count;
  }

  // Returns the number of disk reads for 8 leaves of each layer.
  uint64_t ReadLeaves(size_t first_index = 0) {
    std::vector<PageNumber> page_numbers;
    for (size_t index = first_index; index < first_index + 8 * 64; index += 64)
      page_numbers.insert(page_numbers.end(), {leaves[index], leaves[kPagesPerLayer + index]});
    return ReadPages(page_numbers);
  }

  const std::shared_ptr<SimulatedCacheDirectory> disk = std::make_shared<SimulatedCacheDirectory>();
  const DatabaseId id = GenerateUniqueId();
  std::string file;
  StoredSnapshot snapshot;
  std::vector<PageNumber> interior_pages;
  std::vector<PageNumber> leaves;
  InstrumentedStore store;
  std::unique_ptr<StorageEngine> engine;
  std::shared_ptr<PageStore> pages;

 private:
  std::string_view GetImage(PageNumber page_number) const {
    return std::string_view(file).substr((page_number - 1) * kLargePageSize, kLargePageSize);
  }
};

SIMULATED_TEST(InteriorPagesTest, BusyDatabaseReadsThemWithOneReadPerLayer) {
  LocalDatabase database(BuildLargeFile());
  ASSERT_GT(database.interior_pages.size(), 50);
  database.WakeDatabase();
  SleepFor(2s);
  EXPECT_EQ(database.ReadLeaves(), 16 + 2);
  // Runahead finds them too.
  for (const PageNumber page_number : std::span(database.interior_pages).first(10))
    EXPECT_NE(database.pages->GetVisibleSnapshot()->FindCachedPage(page_number), nullptr);
  EXPECT_EQ(database.ReadPages(database.interior_pages), 0);
  EXPECT_EQ(database.ReadLeaves(32), 16);
}

SIMULATED_TEST(InteriorPagesTest, FirstPageLoadDoesNotReadThem) {
  LocalDatabase database(BuildLargeFile());
  database.WakeDatabase();
  // One read is that of the file's header.
  EXPECT_EQ(database.ReadLeaves(), 16 + 1);
}

SIMULATED_TEST(InteriorPagesTest, FullMemoryCacheDoesNotLoadThem) {
  LocalDatabase database(BuildLargeFile());
  MemoryCache& cache = database.engine->GetCache();
  const DatabaseId other_id = GenerateUniqueId();
  database.WakeDatabase();
  for (uint32_t position = 0; position < 100'000; ++position)
    cache.InsertEntry({.database_id = other_id, .position = position}, {GetZeroPage()}, kKiB);
  SleepFor(2s);
  EXPECT_EQ(database.ReadLeaves(), 16);
  cache.EraseDatabase(other_id);
  EXPECT_EQ(database.ReadLeaves(32), 16 + 2);
}

SIMULATED_TEST(InteriorPagesTest, NewerLayerSupersedesThem) {
  LocalDatabase database(BuildLargeFile());
  const PageNumber page_number = database.interior_pages[5];
  const std::string image = GenerateRandomBytes(kLargePageSize);
  database.file.replace((page_number - 1) * kLargePageSize, kLargePageSize, image);
  ReadContext context{kNoDeadline};
  const auto write_set = database.pages->CreateWriteSet();
  ASSERT_OK(write_set->WritePage(page_number, image));
  ASSERT_OK_AND_ASSIGN(PageCommit commit,
                       database.pages->EncodeCommit(*write_set, kWriterEpoch, context));
  ASSERT_OK(database.pages->AppendCommit(std::move(commit)));
  database.pages->PublishCommits(1);
  ASSERT_OK_AND_ASSIGN(database.snapshot, database.pages->UploadTail(kWriterEpoch, context));
  database.WakeDatabase();
  SleepFor(2s);
  database.ReadLeaves();
  EXPECT_EQ(database.ReadPages(database.interior_pages), 1);
}

SIMULATED_TEST(InteriorPagesTest, DamagedObjectIsDroppedAndExtractedAtTheNextVisit) {
  LocalDatabase database(BuildLargeFile());
  // They were written last.
  SimulatedCacheDirectory::Image image = database.disk->CopyImage();
  image[database.id.ToString()].rbegin()->second[0] ^= 1;
  database.disk->RestoreImage(image);
  for (const bool is_damaged : {true, false}) {
    database.WakeDatabase();
    SleepFor(2s);
    database.ReadLeaves();
    EXPECT_EQ(database.ReadPages(database.interior_pages) > 0, is_damaged);
    database.pages.reset();
    SleepFor(10s);
  }
}

SIMULATED_TEST(InteriorPagesTest, ExtractionEndsOnACycleOfChildPointers) {
  std::string file = BuildLargeFile();
  // Every child of the first root is that root.
  const std::span<char> root = std::span(file).subspan(kLargePageSize, kLargePageSize);
  std::ranges::fill(root, 0);
  BtreePageBuilder builder(BtreePageType::kTableInterior, root);
  for (int64_t rowid = 1; rowid < 8; ++rowid) builder.AddTableChild(2, rowid);
  builder.FinishPage(2);
  LocalDatabase database(std::move(file));
  const uint64_t read_count = database.disk->read_count;
  EXPECT_LT(read_count, 500);
  SleepFor(10s);
  EXPECT_EQ(database.disk->read_count, read_count);
  database.ReadPages(database.interior_pages);
}

TEST(InteriorPagesTest, RejectsAnotherLayersObjectAndUnorderedPages) {
  const std::string image(kPageSize, 'x');
  const std::string frame = EncodePageFrame(image);
  std::vector<PageFrame> frames = {{3, frame}, {9, image}};
  const std::string bytes = InteriorPages::EncodeObject(7, frames);
  const std::optional<InteriorPages> pages = InteriorPages::DecodeObject(7, bytes);
  ASSERT_TRUE(pages);
  for (const PageNumber page_number : {3, 9})
    EXPECT_EQ(std::string_view(pages->DecodePage(page_number, kPageSize).get(), kPageSize), image);
  EXPECT_EQ(pages->DecodePage(4, kPageSize), nullptr);
  EXPECT_FALSE(InteriorPages::DecodeObject(8, bytes));
  std::swap(frames[0], frames[1]);
  EXPECT_FALSE(InteriorPages::DecodeObject(7, InteriorPages::EncodeObject(7, frames)));
}

}  // namespace
}  // namespace wakedb
