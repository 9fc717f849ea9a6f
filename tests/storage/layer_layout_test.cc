#include <sqlite3.h>

#include "storage/btree_page.h"
#include "storage/layer/layer_set.h"
#include "storage/layer_key.h"
#include "tests/storage/storage_fixture.h"
#include "tests/storage/version1_layer.h"

namespace wakedb {
namespace {

constexpr PageNumber kPagesPerLayer = 2048;

// Two tables and two indexes, each with the other's shape of records, that grow together.
constexpr char kSchemaSql[] = R"(
    CREATE TABLE large(id INTEGER PRIMARY KEY, first, second, body);
    CREATE TABLE small(id INTEGER PRIMARY KEY, first, second, body);
    CREATE INDEX by_first ON large(first);
    CREATE INDEX by_second ON large(second);
    CREATE TRIGGER copy AFTER INSERT ON large WHEN new.id % 16 = 0
    BEGIN INSERT INTO small VALUES (new.id, new.first, new.second, new.body); END;)";
constexpr PageNumber kLargeRoot = 2;
constexpr PageNumber kSmallRoot = 3;
constexpr PageNumber kFirstIndexRoot = 4;
constexpr PageNumber kSecondIndexRoot = 5;

std::string MakeInsertSql(int row_count, int body_bytes = 60) {
  return fmt::format(R"(
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {})
      INSERT INTO large(first, second, body)
      SELECT seeded_blob(24), seeded_blob(24), seeded_blob({}) FROM ids;)",
                     row_count, body_bytes);
}

StorageOptions MakeOptions(LayerOrder order = LayerOrder::kKey) {
  return {.block_bytes = 4 * kPageSize,
          .layer_order = order,
          .base_layer_bytes = size_t{kPagesPerLayer} * kPageSize,
          .read_ahead = false};
}

// A SQLite database in memory, and a page store that follows it.
class MirroredDatabase : public ModeledPageStore {
 public:
  explicit MirroredDatabase(const StorageOptions& options)
      : ModeledPageStore(options), options_(options) {
    EXPECT_EQ(sqlite3_open(":memory:", &connection_), SQLITE_OK);
    const auto generate_blob = [](sqlite3_context* call, int, sqlite3_value** arguments) {
      const std::string bytes = GenerateRandomBytes(sqlite3_value_int(arguments[0]));
      sqlite3_result_blob64(call, bytes.data(), bytes.size(), SQLITE_TRANSIENT);
    };
    sqlite3_create_function(connection_, "seeded_blob", 1, SQLITE_UTF8, nullptr, generate_blob,
                            nullptr, nullptr);
    ExecuteSql(fmt::format("PRAGMA page_size = {}; {}", kPageSize, kSchemaSql));
  }
  ~MirroredDatabase() { sqlite3_close(connection_); }

  void ExecuteSql(const std::string& sql) {
    ASSERT_EQ(sqlite3_exec(connection_, sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_int64 size = 0;
    unsigned char* data = sqlite3_serialize(connection_, "main", &size, 0);
    model.resize(size / kPageSize);
    for (size_t i = 0; i < model.size(); ++i) {
      model[i].assign(data + i * kPageSize, data + (i + 1) * kPageSize);
    }
    sqlite3_free(data);
  }

  void ImportFile() {
    const std::string file = ConcatenatePages(model);
    pages = engine->OpenPageStore(
        store, id,
        GetValueOrAbort(ImportDatabaseFile(store, id, MakeByteSource(file), kGiB, options_)));
  }

  // Pages that a later layer replaces get its images, too.
  void ConvertLayersToVersion1() {
    StoredSnapshot snapshot = *pages->GetBase();
    for (LayerInfo& layer : snapshot.layers) {
      const std::string key = MakeLayerKey(layer.id);
      const ByteRange index_range{layer.size_bytes - layer.index_size_bytes,
                                  layer.index_size_bytes};
      const LayerIndex index = GetValueOrAbort(LayerIndex::DecodeIndex(
          layer, kPageSize, store.GetObject(key, index_range, {kNoDeadline})->bytes));
      PageBatch batch;
      for (const PageNumber number : index.GetPages().BuildPageSet()) {
        batch.page_numbers.push_back(number);
        batch.images.push_back(CopyPage(model[number - 1]));
      }
      ++layer.id.nonce;
      const auto encoded = EncodeVersion1Layer(layer.id, kPageSize, 4, batch);
      ASSERT_OK(
          store.PutObject(MakeLayerKey(layer.id), ShareBytes(encoded.bytes), {}, {kNoDeadline}));
      layer.size_bytes = encoded.bytes.size();
      layer.index_size_bytes = encoded.index.size();
      layer.inline_index.clear();
    }
    pages = engine->OpenPageStore(store, id, snapshot);
  }

  void CommitAndFlush(const std::string& sql) {
    const PageImages previous = model;
    ExecuteSql(sql);
    const std::unique_ptr<WriteSet> write_set = pages->CreateWriteSet();
    for (size_t i = 0; i < model.size(); ++i) {
      if (i < previous.size() && model[i] == previous[i]) continue;
      ASSERT_OK(write_set->WritePage(i + 1, model[i]));
    }
    ASSERT_OK(pages->AppendCommit(
        GetValueOrAbort(pages->EncodeCommit(*write_set, kWriterEpoch, context))));
    pages->PublishCommits(pages->GetHeadSnapshot()->GetCommit().lsn);
    FlushTail();
  }

  // In key order.
  std::vector<PageNumber> ListLeaves(PageNumber root) const {
    const BtreePage page = BtreePage::ParseImage(root, model[root - 1]).value();
    if (page.IsLeaf()) return {root};
    std::vector<PageNumber> leaves;
    for (size_t i = 0; i < page.GetChildCount(); ++i) {
      std::ranges::copy(ListLeaves(page.GetChild(i)), std::back_inserter(leaves));
    }
    return leaves;
  }

  // Returns the bytes fetched per byte of the pages, which are incompressible but not full.
  double MeasureColdRead(std::span<const PageNumber> page_numbers) {
    ReopenWithoutCache();
    EXPECT_OK(pages->GetVisibleSnapshot()->FetchPages(page_numbers, context));
    return 1.0 * pages->GetStoreUsage().store_read_bytes / page_numbers.size() / kPageSize;
  }

  void ExpectExactTrees() {
    const LayerSet layers(
        std::make_shared<FetchQueue>(store, id, std::make_shared<MemoryCache>(kMiB), options_),
        *pages->GetBase());
    for (const PageNumber root : {kLargeRoot, kSmallRoot, kFirstIndexRoot, kSecondIndexRoot}) {
      EXPECT_THAT(GetValueOrAbort(layers.FindTrees(ListLeaves(root), context)),
                  testing::Each(static_cast<TreeId>(root)));
    }
  }

  void ExpectExactExport() {
    EXPECT_TRUE(GetValueOrAbort(ExportToString(store, *pages->GetBase())) ==
                ConcatenatePages(model));
  }

 private:
  const StorageOptions options_;
  sqlite3* connection_ = nullptr;
};

SIMULATED_TEST(LayerLayoutTest, ScanOfAnImportedTreeFetchesOnlyThatTree) {
  for (const LayerOrder order : {LayerOrder::kPage, LayerOrder::kTree, LayerOrder::kKey}) {
    MirroredDatabase database(MakeOptions(order));
    database.ExecuteSql(MakeInsertSql(20000));
    database.ImportFile();
    for (const PageNumber root : {kSmallRoot, kFirstIndexRoot, kSecondIndexRoot}) {
      EXPECT_EQ(database.MeasureColdRead(database.ListLeaves(root)) < 1.3,
                order != LayerOrder::kPage);
    }
    const SnapshotRef snapshot = database.pages->GetVisibleSnapshot();
    const PageNumber leaf = database.ListLeaves(kSecondIndexRoot).back();
    EXPECT_TRUE(snapshot->MayShareTree(kSecondIndexRoot, leaf));
    EXPECT_EQ(snapshot->MayShareTree(kFirstIndexRoot, leaf), order == LayerOrder::kPage);
    if (order != LayerOrder::kPage) database.ExpectExactTrees();
    database.ExpectExactExport();
    // No provisional layer is left.
    EXPECT_EQ(database.store.ListObjects("", "", 100, {kNoDeadline}).value().objects.size(),
              database.pages->GetBase()->layers.size());
  }
}

SIMULATED_TEST(LayerLayoutTest, KeyRangeIsOneRequestPerLayer) {
  for (const LayerOrder order : {LayerOrder::kTree, LayerOrder::kKey}) {
    MirroredDatabase database(MakeOptions(order));
    database.ExecuteSql(MakeInsertSql(20000));
    database.ImportFile();
    const std::vector<PageNumber> leaves = database.ListLeaves(kFirstIndexRoot);
    EXPECT_EQ(database.MeasureColdRead(std::span(leaves).subspan(500, 200)) < 1.3,
              order == LayerOrder::kKey);
    // The index and the range.
    EXPECT_LE(database.store.get_count, 2 * database.pages->GetBase()->layers.size());
  }
}

SIMULATED_TEST(LayerLayoutTest, FlushesAndCompactionsKeepTheTreesOfReusedPages) {
  MirroredDatabase database(MakeOptions());
  database.ImportFile();
  uint64_t compacted_page_count = 0;
  for (int i = 0; i < 40; ++i) {
    database.CommitAndFlush(MakeInsertSql(300));
    database.CommitAndFlush(fmt::format("DELETE FROM large WHERE id < {}", 100 * i));
    compacted_page_count += database.CompactFully();
    database.ReopenWithoutCache();
  }
  EXPECT_GT(compacted_page_count, kPagesPerLayer);
  database.ExpectExactTrees();
  database.ExpectExactExport();
}

SIMULATED_TEST(LayerLayoutTest, FragmentedOverflowChainIsOneRound) {
  for (const int body_bytes : {4000, 100000}) {
    MirroredDatabase database(MakeOptions());
    database.ExecuteSql(MakeInsertSql(2000) + "DELETE FROM large WHERE id / 20 % 2;" +
                        MakeInsertSql(1, body_bytes));
    database.ImportFile();
    database.ReopenWithoutCache();
    const PageNumber leaf = database.ListLeaves(kLargeRoot).back();
    const BtreePage page = BtreePage::ParseImage(leaf, database.model[leaf - 1]).value();
    ASSERT_OK(database.ReadPage(leaf));
    database.context.round_count = 0;
    size_t jump_count = 0;
    for (PageNumber number = page.ParseCell(page.GetCellCount() - 1)->overflow.first_page;
         number != 0;) {
      ASSERT_OK(database.ReadPage(number));
      const PageNumber next = LoadPageNumber(database.model[number - 1]);
      jump_count += next != std::exchange(number, next) + 1;
    }
    EXPECT_GT(jump_count, 1);
    // A short chain arrives with its leaf.
    EXPECT_EQ(database.context.round_count, body_bytes == 4000 ? 0 : 1);
  }
}

SIMULATED_TEST(LayerLayoutTest, SmallIndexBudgetSeparatesOnlyTheSmallestTrees) {
  StorageOptions options = MakeOptions();
  options.layer_index_bytes = 1000;
  MirroredDatabase database(options);
  database.ExecuteSql(MakeInsertSql(20000));
  database.ImportFile();
  EXPECT_LT(database.MeasureColdRead(database.ListLeaves(kSmallRoot)), 1.3);
  EXPECT_GT(database.MeasureColdRead(database.ListLeaves(kFirstIndexRoot)), 2);
  database.ExpectExactExport();
}

SIMULATED_TEST(LayerLayoutTest, CompactsLayersOfVersion1) {
  MirroredDatabase database(MakeOptions());
  const auto list_versions = [&] {
    std::set<int> versions;
    for (const LayerInfo& layer : database.pages->GetBase()->layers) {
      const ByteRange version_byte{layer.size_bytes - layer.index_size_bytes + 4, 1};
      versions.insert(
          database.store.GetObject(MakeLayerKey(layer.id), version_byte, {kNoDeadline})->bytes[0]);
    }
    return versions;
  };
  database.ExecuteSql(MakeInsertSql(12000));
  database.ImportFile();
  database.CommitAndFlush(MakeInsertSql(10));
  database.ConvertLayersToVersion1();
  EXPECT_THAT(list_versions(), testing::ElementsAre(1));
  while (database.CompactFully() == 0) database.CommitAndFlush(MakeInsertSql(10));
  EXPECT_THAT(list_versions(), testing::ElementsAre(1, 2));
  database.ReopenWithoutCache();
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  database.ExpectExactExport();
}

}  // namespace
}  // namespace wakedb
