#include "bench/dataset/generator.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/bytes.h"
#include "bench/dataset/sqlite_file.h"

namespace wakedb::bench {
namespace {

constexpr uint64_t kSampleBytes = 32 * kMiB;

// Returns the size of the database in bytes.
Result<uint64_t> WriteDatabase(const DatasetSpec& spec, uint32_t page_size,
                               const std::string& path) {
  ASSIGN_OR_RETURN(const auto dataset, CreateDataset(spec));
  ASSIGN_OR_RETURN(SqliteFile file, SqliteFile::OpenFile(path));
  RETURN_IF_ERROR(file.ExecuteScript(
      fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;"
                  "PRAGMA cache_size = -2000000; BEGIN; {}; {}",
                  page_size, FormatSpecSql(spec), dataset->GetSchemaSql())));

  const std::vector<Table> tables = dataset->ListTables();
  std::vector<std::string> insert_sql(tables.size());
  std::ranges::transform(tables, insert_sql.begin(), [](const Table& table) {
    return table.BuildInsert(table.generate_row(0)).sql;
  });
  // All tables grow together, as in an application, so that their pages interleave.
  for (int64_t step = 0; step < spec.scale; ++step) {
    for (size_t index = 0; index < tables.size(); ++index) {
      const int64_t rows_per_step = tables[index].row_count / spec.scale;
      for (int64_t row = step * rows_per_step; row < (step + 1) * rows_per_step; ++row) {
        RETURN_IF_ERROR(file.ExecuteStatement(insert_sql[index], tables[index].generate_row(row)));
      }
    }
  }
  RETURN_IF_ERROR(file.ExecuteScript("COMMIT"));
  ASSIGN_OR_RETURN(const auto page_count, file.ExecuteStatement("PRAGMA page_count"));
  return std::get<int64_t>(page_count[0][0]) * page_size;
}

Result<DatasetSpec> EstimateScale(const GeneratorOptions& options) {
  DatasetSpec spec{options.schema, options.seed, 1};
  uint64_t previous_bytes = 0;
  ASSIGN_OR_RETURN(uint64_t bytes, WriteDatabase(spec, options.page_size, ":memory:"));
  if (bytes >= options.size_bytes) return spec;
  while (bytes < std::min(kSampleBytes, options.size_bytes)) {
    spec.scale *= 2;
    previous_bytes = bytes;
    ASSIGN_OR_RETURN(bytes, WriteDatabase(spec, options.page_size, ":memory:"));
  }
  // The line through the last two samples excludes the fixed size of the schema and root pages.
  const int64_t previous_scale = spec.scale / 2;
  spec.scale = previous_scale + 1 +
               previous_scale * (options.size_bytes - previous_bytes) / (bytes - previous_bytes);
  return spec;
}

}  // namespace

Result<DatasetSpec> GenerateDatasetFile(const GeneratorOptions& options, const std::string& path) {
  ASSIGN_OR_RETURN(DatasetSpec spec, EstimateScale(options));
  const std::string partial_path = fmt::format("{}.partial-{}", path, getpid());
  const Result<uint64_t> written = WriteDatabase(spec, options.page_size, partial_path);
  std::error_code rename_error;
  if (written) std::filesystem::rename(partial_path, path, rename_error);
  unlink(partial_path.c_str());
  if (!written) return std::unexpected(written.error());
  if (rename_error) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot create {}: {}", path,
                     rename_error.message());
  }
  return spec;
}

}  // namespace wakedb::bench
