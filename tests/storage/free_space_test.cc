#include <sqlite3.h>

#include <random>

#include "storage/btree_page.h"
#include "storage/free_list.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

// Only deleted values have this byte twice in a row, and no structure has it 8 times.
constexpr std::string_view kDeletedText = "QQQQQQQQ";

using Connection = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

Connection OpenFile(std::string_view file) {
  sqlite3* connection = nullptr;
  EXPECT_EQ(sqlite3_open(":memory:", &connection), SQLITE_OK);
  if (!file.empty()) {
    auto* const copy = static_cast<unsigned char*>(sqlite3_malloc64(file.size()));
    std::ranges::copy(file, copy);
    sqlite3_deserialize(connection, "main", copy, std::ssize(file), std::ssize(file),
                        SQLITE_DESERIALIZE_FREEONCLOSE);
  }
  return {connection, sqlite3_close};
}

// Returns the values of all rows, and then any error.
std::string RunSql(const Connection& connection, const std::string& sql) {
  std::string output;
  const auto append_row = [](void* text, int column_count, char** values, char**) {
    for (const char* value : std::span(values, column_count))
      static_cast<std::string*>(text)->append(value != nullptr ? value : "NULL").append("\n");
    return 0;
  };
  if (sqlite3_exec(connection.get(), sql.c_str(), append_row, &output, nullptr) != SQLITE_OK)
    output += sqlite3_errmsg(connection.get());
  return output;
}

std::string ReadRows(std::string_view file) {
  return RunSql(OpenFile(file),
                "SELECT * FROM sqlite_schema; SELECT * FROM rows; SELECT * FROM keys;"
                "SELECT value FROM rows INDEXED BY by_value ORDER BY value");
}

// Interleaves kept and deleted values, from a few bytes to several pages. Kept ones reuse the
// space of deleted ones.
std::string BuildFileWithDeletions(uint64_t seed) {
  std::mt19937_64 random(seed);
  const Connection connection = OpenFile("");
  int reserved_bytes = seed % 3 == 0 ? 32 : 0;
  sqlite3_file_control(connection.get(), "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes);
  const size_t page_size = 512 << (seed % 8);
  std::string sql = fmt::format(
      "PRAGMA page_size = {}; PRAGMA auto_vacuum = {}; BEGIN;"
      "CREATE TABLE rows(value); CREATE INDEX by_value ON rows(value);"
      "CREATE TABLE keys(value PRIMARY KEY) WITHOUT ROWID; CREATE TABLE {}(value);",
      page_size, seed % 5 == 0 ? "INCREMENTAL" : "NONE", kDeletedText);
  const std::string deletion =
      "DELETE FROM rows WHERE value GLOB '*Q';"
      "DELETE FROM keys WHERE value GLOB '*Q';";
  for (int index = 0; index < 300; ++index) {
    const size_t size = 8 + random() % (random() % 4 == 0 ? 3 * page_size : 40);
    const bool is_dropped = random() % 8 == 0;
    sql += fmt::format("INSERT INTO {} VALUES ({} || printf('%.*c', {}, '{}'));",
                       is_dropped     ? kDeletedText
                       : random() % 2 ? "rows"
                                      : "keys",
                       random() >> 16, size, is_dropped || random() % 2 ? 'Q' : 'k');
    if (random() % 50 == 0) sql += deletion;
  }
  sql += fmt::format("{} DROP TABLE {}; COMMIT", deletion, kDeletedText);
  EXPECT_EQ(RunSql(connection, sql), "");
  sqlite3_int64 size = 0;
  unsigned char* const data = sqlite3_serialize(connection.get(), "main", &size, 0);
  std::string file(data, data + size);
  sqlite3_free(data);
  return file;
}

Result<std::string> ExportWithoutFreeSpace(std::string_view file) {
  InstrumentedStore store;
  ASSIGN_OR_RETURN(const StoredSnapshot snapshot,
                   ImportDatabaseFile(store, GenerateUniqueId(), MakeByteSource(file), kGiB, {}));
  std::string output;
  const auto append_bytes = [&](std::string_view bytes) {
    output += bytes;
    return Status();
  };
  RETURN_IF_ERROR(
      ExportDatabaseFile(store, snapshot, append_bytes, nullptr, /*erases_free_space=*/true));
  return output;
}

SIMULATED_TEST(FreeSpaceTest, ExportKeepsEveryRowAndNoDeletedOne) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const std::string file = BuildFileWithDeletions(seed);
    ASSERT_TRUE(file.contains(kDeletedText));
    ASSERT_OK_AND_ASSIGN(const std::string exported, ExportWithoutFreeSpace(file));
    EXPECT_EQ(exported.find(kDeletedText), std::string::npos);
    EXPECT_EQ(exported.size(), file.size());
    EXPECT_TRUE(ReadRows(exported) == ReadRows(file));
    EXPECT_EQ(RunSql(OpenFile(exported), "PRAGMA integrity_check"), "ok\n");
  }
}

SIMULATED_TEST(FreeSpaceTest, RefusesAFreeListThatNamesAPageInUse) {
  constexpr size_t kFilePageSize = 1024;
  const std::string file = BuildFileWithDeletions(1);
  const size_t trunk_offset = (ReadFirstTrunkPage(file) - 1) * kFilePageSize;
  const FreeListTrunk trunk(std::string_view(file).substr(trunk_offset, kFilePageSize));
  const size_t last_leaf_offset = trunk_offset + trunk.GetUsedBytes() - sizeof(PageNumber);
  const PageNumber last_leaf = trunk.ListLeaves().back();
  // Root pages, other B-tree pages, overflow pages and the other free pages.
  for (PageNumber page_number = 0; page_number <= file.size() / kFilePageSize + 1; ++page_number) {
    std::string damaged = file;
    StorePageNumber(&damaged[last_leaf_offset], page_number);
    if (page_number == last_leaf) continue;
    EXPECT_ERROR(ExportWithoutFreeSpace(damaged), ErrorCode::kCorrupt, "raw=true") << page_number;
  }
}

SIMULATED_TEST(FreeSpaceTest, KeepsPagesThatAreNeitherInUseNorFree) {
  std::string file = BuildFileWithDeletions(1);
  const std::string lost_page = std::string(4, '\0') + std::string(1020, 'L');
  file += lost_page;
  StorePageNumber(&file[kPageCountOffset], file.size() / lost_page.size());
  ASSERT_OK_AND_ASSIGN(const std::string exported, ExportWithoutFreeSpace(file));
  EXPECT_TRUE(exported.ends_with(lost_page));
}

SIMULATED_TEST(FreeSpaceTest, RandomDamageGivesAnErrorOrKeepsEveryReadableRow) {
  const std::string file = BuildFileWithDeletions(8);
  const std::string rows = ReadRows(file);
  std::mt19937_64 random(1);
  size_t refusal_count = 0;
  for (int attempt = 0; attempt < 300; ++attempt) {
    std::string damaged = file;
    damaged[(1 + random() % (file.size() / 512 - 1)) * 512 + random() % 16] ^= 1 << random() % 8;
    const Result<std::string> exported = ExportWithoutFreeSpace(damaged);
    refusal_count += exported.HasError(ErrorCode::kCorrupt);
    if (!exported || ReadRows(damaged) != rows) continue;
    EXPECT_TRUE(ReadRows(*exported) == rows) << attempt;
  }
  EXPECT_GT(refusal_count, 30);
}

}  // namespace
}  // namespace wakedb
