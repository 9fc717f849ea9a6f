#include "storage/layer_key.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

// A database of one layer with two blocks, whose index is read from the store.
struct DamagedDatabase : ModeledPageStore {
  DamagedDatabase()
      : ModeledPageStore({.block_bytes = 4 * kPageSize, .layer_order = LayerOrder::kPage}) {
    LoadPages(1, 8);
    StoredSnapshot base = *pages->GetBase();
    base.layers[0].inline_index.clear();
    pages->InstallBase(base);
    key = MakeLayerKey(base.layers[0].id);
    original_bytes = GetValueOrAbort(store.GetObject(key, std::nullopt, {kNoDeadline})).bytes;
    // Page reads do not use the history entry that follows the index.
    original_bytes.resize(base.layers[0].size_bytes);
    block_size = (original_bytes.size() - base.layers[0].index_size_bytes) / 2;
  }

  void ExpectCorrupt() {
    ReopenWithoutCache();
    EXPECT_ERROR(pages->GetVisibleSnapshot()->FetchPages(std::vector<PageNumber>{1, 8}, context),
                 ErrorCode::kCorrupt, key);
    EXPECT_ERROR(ExportToString(store, *pages->GetBase()), ErrorCode::kCorrupt, key);
  }

  void ExpectCorruptWith(const std::string& bytes) {
    ASSERT_OK(store.PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
    ExpectCorrupt();
  }

  std::string key;
  std::string original_bytes;
  size_t block_size = 0;
};

SIMULATED_TEST(DamageTest, MissingLayer) {
  DamagedDatabase database;
  ASSERT_OK(database.store.DeleteObject(database.key, {kNoDeadline}));
  database.ExpectCorrupt();
}

SIMULATED_TEST(DamageTest, FlippedBitAtEveryOffset) {
  DamagedDatabase database;
  for (size_t offset = 0; offset < database.original_bytes.size(); ++offset) {
    std::string bytes = database.original_bytes;
    bytes[offset] ^= 1 << offset % 8;
    database.ExpectCorruptWith(bytes);
  }
}

SIMULATED_TEST(DamageTest, TruncationAtEveryLength) {
  DamagedDatabase database;
  for (size_t size = 0; size < database.original_bytes.size(); ++size) {
    database.ExpectCorruptWith(database.original_bytes.substr(0, size));
  }
}

SIMULATED_TEST(DamageTest, SwappedBlocks) {
  DamagedDatabase database;
  std::string bytes = database.original_bytes;
  std::swap_ranges(bytes.data(), &bytes[database.block_size], &bytes[database.block_size]);
  database.ExpectCorruptWith(bytes);
}

SIMULATED_TEST(DamageTest, BlocksOrIndexOfAnotherLayer) {
  DamagedDatabase database;
  const std::string other_bytes = DamagedDatabase().original_bytes;
  const size_t index_offset = 2 * database.block_size;
  database.ExpectCorruptWith(other_bytes.substr(0, index_offset) +
                             database.original_bytes.substr(index_offset));
  database.ExpectCorruptWith(database.original_bytes.substr(0, index_offset) +
                             other_bytes.substr(index_offset));
}

SIMULATED_TEST(DamageTest, ErrorsAreNotCached) {
  DamagedDatabase database;
  database.ExpectCorruptWith("");
  ASSERT_OK(database.store.PutObject(database.key, ShareBytes(database.original_bytes), {},
                                     {kNoDeadline}));
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
}

SIMULATED_TEST(DamageTest, SnapshotThatOmitsALayer) {
  ModeledPageStore database;
  database.LoadPages(1, 100);
  database.LoadPages(5, 6);
  StoredSnapshot base = *database.pages->GetBase();
  base.layers.pop_back();
  const auto reject_bytes = [](std::string_view) -> Status {
    return MakeError(ErrorCode::kInternal, "the last bytes were written");
  };
  EXPECT_ERROR(ExportDatabaseFile(database.store, base, reject_bytes), ErrorCode::kCorrupt,
               "database checksum");
  base.layers.pop_back();
  database.pages->InstallBase(base);
  EXPECT_ERROR(database.ReadPage(70), ErrorCode::kCorrupt, "page 70");
}

SIMULATED_TEST(DamageTest, DeltaThatProducesAnotherPage) {
  for (const bool is_cached : {false, true}) {
    ModeledPageStore database;
    database.LoadPages(1, 8);
    LogRecord record = *database.CommitPages({3});
    record.payload.back() ^= 1;
    database.ReopenWithoutCache();
    ASSERT_OK(database.ReadPage(is_cached ? 3 : 4));
    ASSERT_OK(database.pages->AppendCommit({std::make_shared<LogRecord>(record)}));
    database.pages->PublishCommits(record.commit.lsn);
    EXPECT_ERROR(database.ReadPage(3), ErrorCode::kCorrupt, "page 3");
    EXPECT_ERROR(database.pages->UploadTail(kWriterEpoch, database.context), ErrorCode::kCorrupt);
  }
}

SIMULATED_TEST(DamageTest, InvalidRecordsLeaveTheHeadUnchanged) {
  ModeledPageStore database;
  const RecordRef original = database.CommitPages({1, 2});
  database.ReopenWithoutCache();
  const auto expect_rejected = [&](std::string_view cause, auto damage) {
    const auto record = std::make_shared<LogRecord>(*original);
    damage(*record);
    EXPECT_ERROR(database.pages->AppendCommit({record}), ErrorCode::kCorrupt, cause);
  };
  expect_rejected("does not follow", [](LogRecord& record) { ++record.commit.lsn; });
  expect_rejected("version 3", [](LogRecord& record) { record.payload[0] = 3; });
  expect_rejected("malformed", [](LogRecord& record) { record.payload.pop_back(); });
  expect_rejected("malformed", [](LogRecord& record) { --record.commit.page_count; });
  expect_rejected("lacks the image", [](LogRecord& record) { ++record.commit.page_count; });
  expect_rejected("page changes", [](LogRecord& record) { record.kind = RecordKind::kSnapshot; });
  ASSERT_OK(database.pages->AppendCommit({original}));
  EXPECT_TRUE(HasPages(*database.pages->GetHeadSnapshot(), database.model));
}

SIMULATED_TEST(DamageTest, FailedUploadCanBeRetried) {
  ModeledPageStore database;
  database.CommitPages({1, 2});
  database.store.request_hook = [](const StoreContext&) -> Status {
    return MakeError(ErrorCode::kOutcomeUnknown, "reply lost");
  };
  EXPECT_ERROR(database.pages->UploadTail(kWriterEpoch, database.context), ErrorCode::kUnavailable);
  database.store.request_hook = nullptr;
  database.FlushTail();
  database.ReopenWithoutCache();
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
}

SIMULATED_TEST(DamageTest, VerificationCoversSupersededBlocksAndStoredIndexes) {
  DamagedDatabase database;
  database.CommitPages({1, 2, 3, 4});
  database.FlushTail();
  const StoredSnapshot snapshot = *database.pages->GetBase();
  TransferLimits limits;
  ASSERT_OK(VerifyDatabaseFile(database.store, snapshot, limits));
  const LayerInfo& delta = snapshot.layers.at(1);
  for (const auto& [key, offset] : {std::pair{database.key, uint64_t{0}},
                                    std::pair{MakeLayerKey(delta.id), delta.size_bytes - 1}}) {
    const std::string original =
        GetValueOrAbort(database.store.GetObject(key, std::nullopt, {kNoDeadline})).bytes;
    std::string bytes = original;
    bytes[offset] ^= 1;
    ASSERT_OK(database.store.PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
    EXPECT_OK(ExportToString(database.store, snapshot));
    EXPECT_ERROR(VerifyDatabaseFile(database.store, snapshot, limits), ErrorCode::kCorrupt, key);
    ASSERT_OK(database.store.PutObject(key, ShareBytes(original), {}, {kNoDeadline}));
  }
}

}  // namespace
}  // namespace wakedb
