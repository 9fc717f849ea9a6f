#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "storage/database_file.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {

inline constexpr uint32_t kPageSize = 512;
inline constexpr Epoch kWriterEpoch = 1;

// The model of a database: page N is element N - 1.
using PageImages = std::vector<std::string>;

// For steps whose failure makes the rest of a test meaningless.
template <typename T>
T GetValueOrAbort(Result<T> result) {
  EXPECT_OK(result);
  WAKEDB_CHECK(result.has_value());
  return std::move(*result);
}

// A memory store that counts requests and lets a test delay or fail them.
class InstrumentedStore final : public ForwardingStore {
 public:
  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override;
  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override;

  // Applies to each GET and PUT, before `request_hook`.
  Duration latency{};
  std::function<Status(const StoreContext&)> request_hook;
  std::atomic<size_t> get_count = 0;
  std::atomic<size_t> put_count = 0;

 private:
  Status BeginRequest(const StoreContext& context) const;
};

// 4 pages per block, 64 pages per base layer, and a write set that spills above 16 pages.
StorageOptions MakeSmallOptions();

std::string GenerateRandomBytes(size_t size);
std::string ConcatenatePages(const PageImages& pages);
// One table of 2,000 rows.
std::string BuildSqliteFile(const std::string& pragmas = "", int reserved_bytes = 0);
ByteSource MakeByteSource(std::string_view bytes);
Result<std::string> ExportToString(ObjectStore& store, const StoredSnapshot& snapshot);
testing::AssertionResult HasPages(const Snapshot& snapshot, const PageImages& expected);

// A page store on its own node, with the model of its head.
struct ModeledPageStore {
  explicit ModeledPageStore(const StorageOptions& options = MakeSmallOptions());

  // Writes random images to the pages, without publishing.
  RecordRef AppendPages(const std::vector<PageNumber>& page_numbers);
  RecordRef CommitPages(const std::vector<PageNumber>& page_numbers);
  // Writes random images to a range of pages with a bulk commit.
  void LoadPages(PageNumber first_page, PageNumber last_page);
  void FlushTail();
  // Compacts until NeedsCompaction() is false, and returns the number of pages written.
  uint64_t CompactFully();
  void ReopenWithoutCache();
  Result<PageRef> ReadPage(PageNumber page_number);

  InstrumentedStore store;
  const DatabaseId id = GenerateUniqueId();
  const std::unique_ptr<StorageEngine> engine;
  std::shared_ptr<PageStore> pages;
  PageImages model;
  ReadContext context{kNoDeadline};

 private:
  std::unique_ptr<WriteSet> WriteRandomPages(const std::vector<PageNumber>& page_numbers);
};

void RunInSimulation(const std::function<void()>& body, uint64_t seed = 1);

}  // namespace wakedb

// Like TEST, with the body on a simulated fiber.
#define SIMULATED_TEST(suite, name)                        \
  void Run##suite##name();                                 \
  TEST(suite, name) { RunInSimulation(Run##suite##name); } \
  void Run##suite##name()
