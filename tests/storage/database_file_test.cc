#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

std::string SetByte(std::string file, size_t offset, uint8_t value) {
  file.replace(offset, 1, 1, static_cast<char>(value));
  return file;
}

// The page count is invalid when version-valid-for differs from the change counter.
std::string MakeLegacyFile() { return SetByte(SetByte(BuildSqliteFile(), 92, 0x7f), 31, 2); }

Result<std::string> ImportAndExport(std::string_view file, uint64_t max_size_bytes = kGiB) {
  InstrumentedStore store;
  const Result<StoredSnapshot> snapshot = ImportDatabaseFile(
      store, GenerateUniqueId(), MakeByteSource(file), max_size_bytes, MakeSmallOptions());
  if (snapshot) return ExportToString(store, *snapshot);
  EXPECT_THAT(GetValueOrAbort(store.ListObjects("", "", 10, {kNoDeadline})).objects,
              testing::IsEmpty());
  return std::unexpected(snapshot.error());
}

SIMULATED_TEST(DatabaseFileTest, PreservesEveryPageSizeAndSetting) {
  std::vector<std::string> files = {BuildSqliteFile("PRAGMA encoding = 'UTF-16be'"),
                                    BuildSqliteFile("PRAGMA auto_vacuum = FULL"),
                                    BuildSqliteFile("", 32), MakeLegacyFile()};
  for (int page_size = 512; page_size <= 65536; page_size *= 2) {
    files.push_back(BuildSqliteFile(fmt::format("PRAGMA page_size = {}", page_size)));
  }
  for (const std::string& file : files) EXPECT_TRUE(GetValueOrAbort(ImportAndExport(file)) == file);
}

SIMULATED_TEST(DatabaseFileTest, ConvertsWalModeToRollbackJournal) {
  const std::string file = BuildSqliteFile();
  EXPECT_TRUE(GetValueOrAbort(ImportAndExport(SetByte(SetByte(file, 18, 2), 19, 2))) == file);
}

SIMULATED_TEST(DatabaseFileTest, DropsPreallocatedSpace) {
  const std::string file = BuildSqliteFile();
  EXPECT_TRUE(GetValueOrAbort(ImportAndExport(file + std::string(100'000, '\0'))) == file);
}

SIMULATED_TEST(DatabaseFileTest, RejectsInvalidFilesAndLeavesNoLayer) {
  const std::string file = BuildSqliteFile();
  const std::pair<std::string, std::string_view> cases[] = {
      {"", "empty"},
      {"CREATE TABLE items(id);", "not a SQLite database"},
      {file.substr(0, 50), "truncated"},
      {file.substr(0, 100), "truncated"},
      {file.substr(0, file.size() - 1), "truncated"},
      {file.substr(0, file.size() - 4096), "truncated"},
      {MakeLegacyFile().substr(0, file.size() - 1), "truncated"},
      {SetByte(file, 17, 1), "page size 4097"},
      {SetByte(file, 19, 3), "version 3"},
      {SetByte(file, 21, 0), "payload fractions"}};
  for (const auto& [bytes, cause] : cases) {
    EXPECT_ERROR(ImportAndExport(bytes), ErrorCode::kInvalidArgument, cause);
  }
}

SIMULATED_TEST(DatabaseFileTest, EnforcesTheSizeLimit) {
  for (const std::string& file : {BuildSqliteFile(), MakeLegacyFile()}) {
    EXPECT_OK(ImportAndExport(file, file.size()));
    EXPECT_ERROR(ImportAndExport(file, file.size() - 1), ErrorCode::kLimitExceeded);
  }
  // The header alone is enough to refuse.
  EXPECT_ERROR(ImportAndExport(BuildSqliteFile().substr(0, 100), 4096), ErrorCode::kLimitExceeded);
}

SIMULATED_TEST(DatabaseFileTest, LargeImportNeedsAPermitButNoBackgroundUpload) {
  const std::string file = MakeLegacyFile() + GenerateRandomBytes(3 * kPageBatchBytes);
  InstrumentedStore store;
  TransferLimits limits{.imports = MemoryPool({.max_count = 1}),
                        .background_uploads = MemoryPool({.max_count = 0})};
  TransferPermit permit = limits.imports.ReserveBytes(/*size_bytes=*/0, GetTime());
  const auto import_file = [&] {
    return ImportDatabaseFile(store, GenerateUniqueId(), MakeByteSource(file), kGiB,
                              {.base_layer_bytes = 9 * kMiB}, &limits);
  };
  EXPECT_ERROR(import_file(), ErrorCode::kOverloaded);
  permit = {};
  EXPECT_TRUE(GetValueOrAbort(ExportToString(store, GetValueOrAbort(import_file()))) == file);
  EXPECT_TRUE(limits.imports.ReserveBytes(/*size_bytes=*/0, GetTime()));
}

}  // namespace
}  // namespace wakedb
