#include "tests/storage/storage_fixture.h"

#include <absl/strings/str_join.h>
#include <sqlite3.h>

#include <numeric>

#include "runtime/simulation/simulation.h"

namespace wakedb {

Status InstrumentedStore::BeginRequest(const StoreContext& context) const {
  SleepFor(latency);
  return request_hook ? request_hook(context) : Status();
}

Result<StoredObject> InstrumentedStore::GetObject(const std::string& key,
                                                  std::optional<ByteRange> range,
                                                  const StoreContext& context) {
  ++get_count;
  RETURN_IF_ERROR(BeginRequest(context));
  return ForwardingStore::GetObject(key, range, context);
}

Result<std::string> InstrumentedStore::PutObject(const std::string& key, SharedBytes bytes,
                                                 const PutCondition& condition,
                                                 const StoreContext& context) {
  ++put_count;
  RETURN_IF_ERROR(BeginRequest(context));
  return ForwardingStore::PutObject(key, std::move(bytes), condition, context);
}

StorageOptions MakeSmallOptions() {
  return {.memory_cache_bytes = 16 * kMiB,
          .max_write_set_memory_bytes = 16 * kPageSize,
          .max_resident_write_set_bytes = 0,
          .block_bytes = 4 * kPageSize,
          .base_layer_bytes = 64 * kPageSize};
}

std::string GenerateRandomBytes(size_t size) {
  std::string bytes;
  while (bytes.size() < size) AppendFixed(bytes, GenerateRandom());
  bytes.resize(size);
  return bytes;
}

std::string ConcatenatePages(const PageImages& pages) { return absl::StrJoin(pages, ""); }

ByteSource MakeByteSource(std::string_view bytes) {
  return [bytes](std::span<char> buffer) mutable -> Result<size_t> {
    const size_t count = bytes.copy(buffer.data(), 1 + GenerateRandom() % buffer.size());
    bytes.remove_prefix(count);
    return count;
  };
}

Result<std::string> ExportToString(ObjectStore& store, const StoredSnapshot& snapshot) {
  std::string file;
  RETURN_IF_ERROR(ExportDatabaseFile(store, snapshot, [&](std::string_view bytes) {
    file += bytes;
    return Status();
  }));
  return file;
}

std::string BuildSqliteFile(const std::string& pragmas, int reserved_bytes) {
  sqlite3* connection = nullptr;
  EXPECT_EQ(sqlite3_open(":memory:", &connection), SQLITE_OK);
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes);
  const std::string sql = pragmas + R"(;
      CREATE TABLE items AS
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 2000)
      SELECT id, printf('%080d', id * id) AS name FROM ids)";
  EXPECT_EQ(sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
  sqlite3_int64 size = 0;
  unsigned char* data = sqlite3_serialize(connection, "main", &size, 0);
  std::string file(data, data + size);
  sqlite3_free(data);
  sqlite3_close(connection);
  return file;
}

testing::AssertionResult HasPages(const Snapshot& snapshot, const PageImages& expected) {
  if (snapshot.GetCommit().page_count != expected.size()) {
    return testing::AssertionFailure() << "page_count is " << snapshot.GetCommit().page_count;
  }
  ReadContext context{kNoDeadline};
  for (PageNumber page_number = 1; page_number <= expected.size(); ++page_number) {
    const Result<PageRef> image = snapshot.ReadPage(page_number, context);
    if (!image) return IsOk(image);
    if (std::string_view(image->get(), kPageSize) != expected[page_number - 1]) {
      return testing::AssertionFailure() << "page " << page_number << " differs";
    }
  }
  return testing::AssertionSuccess();
}

ModeledPageStore::ModeledPageStore(const StorageOptions& options)
    : engine(CreateStorageEngine(options)),
      pages(engine->OpenPageStore(store, id, {.page_size = kPageSize})) {}

std::unique_ptr<WriteSet> ModeledPageStore::WriteRandomPages(
    const std::vector<PageNumber>& page_numbers) {
  std::unique_ptr<WriteSet> write_set = pages->CreateWriteSet();
  for (const PageNumber page_number : page_numbers) {
    if (model.size() < page_number) model.resize(page_number, std::string(kPageSize, '\0'));
    model[page_number - 1] = GenerateRandomBytes(kPageSize);
    // Without B-tree pages, layers are in page order.
    model[page_number - 1][page_number == 1 ? kDatabaseHeaderBytes : 0] = 0;
    EXPECT_OK(write_set->WritePage(page_number, model[page_number - 1]));
  }
  return write_set;
}

RecordRef ModeledPageStore::AppendPages(const std::vector<PageNumber>& page_numbers) {
  const PageCommit commit =
      GetValueOrAbort(pages->EncodeCommit(*WriteRandomPages(page_numbers), kWriterEpoch, context));
  EXPECT_OK(pages->AppendCommit(commit));
  return commit.record;
}

RecordRef ModeledPageStore::CommitPages(const std::vector<PageNumber>& page_numbers) {
  RecordRef record = AppendPages(page_numbers);
  pages->PublishCommits(record->commit.lsn);
  return record;
}

void ModeledPageStore::LoadPages(PageNumber first_page, PageNumber last_page) {
  std::vector<PageNumber> page_numbers(last_page - first_page + 1);
  std::iota(page_numbers.begin(), page_numbers.end(), first_page);
  pages->InstallBase(GetValueOrAbort(
      pages->UploadBulkCommit(*WriteRandomPages(page_numbers), kWriterEpoch, context)));
}

void ModeledPageStore::FlushTail() {
  pages->InstallBase(GetValueOrAbort(pages->UploadTail(kWriterEpoch, context)));
}

uint64_t ModeledPageStore::CompactFully() {
  uint64_t page_count = 0;
  while (pages->NeedsCompaction()) {
    const Compaction compaction = GetValueOrAbort(pages->UploadCompaction(kWriterEpoch, context));
    for (const LayerInfo& output : compaction.outputs) page_count += output.page_count;
    StoredSnapshot base = *pages->GetBase();
    WAKEDB_CHECK(!compaction.inputs.empty() && ApplyCompaction(compaction, base));
    pages->InstallBase(base);
  }
  return page_count;
}

void ModeledPageStore::ReopenWithoutCache() {
  pages = engine->OpenPageStore(store, id, *pages->GetBase());
  engine->DropCachedData(id);
  store.get_count = 0;
  context = {kNoDeadline};
}

Result<PageRef> ModeledPageStore::ReadPage(PageNumber page_number) {
  return pages->GetVisibleSnapshot()->ReadPage(page_number, context);
}

void RunInSimulation(const std::function<void()>& body, uint64_t seed) {
  RunSimulation(seed, [&](Simulation&) { body(); });
}

}  // namespace wakedb
