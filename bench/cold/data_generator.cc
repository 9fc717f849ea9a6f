#include "bench/cold/data_generator.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cmath>

#include "base/checksum.h"
#include "bench/dataset/random.h"

namespace wakedb::bench {
namespace {

using Random = std::mt19937_64;

// Part of each file name's hash. Increment it when the output of a data function changes.
constexpr uint64_t kGeneratorVersion = 1;
constexpr int64_t kVocabularySize = 50'000;

double DrawFraction(Random& random) { return static_cast<double>(random() >> 11) * 0x1p-53; }

// Returns an integer in [1, max(limit, 1)]. A larger `exponent` favours small results.
int64_t DrawPowerLaw(Random& random, int64_t limit, int exponent) {
  return 1 + static_cast<int64_t>(std::pow(DrawFraction(random), exponent) *
                                  static_cast<double>(std::max<int64_t>(limit, 1)));
}

// Distinct for each positive `rank`, and longer for higher ranks.
void AppendWord(std::string& text, uint64_t rank) {
  for (; rank > 0; rank /= 80) {
    text += "bcdfghklmnprstvw"[rank % 16];
    text += "aeiou"[rank / 16 % 5];
  }
  text += "n";
}

std::string FormatUuid(int64_t number) {
  std::string text = fmt::format("{:016x}{:016x}", HashNumber(1, number), HashNumber(2, number));
  for (const size_t offset : {8, 13, 18, 23}) text.insert(offset, 1, '-');
  return text;
}

template <auto Function>
void RegisterFunction(SqliteFile& file, const char* name, Random& random) {
  const auto call_function = [](sqlite3_context* context, int, sqlite3_value** arguments) {
    const auto result = Function(*static_cast<Random*>(sqlite3_user_data(context)),
                                 sqlite3_value_int64(arguments[0]));
    if constexpr (std::is_integral_v<decltype(result)>) {
      sqlite3_result_int64(context, result);
    } else {
      sqlite3_result_text64(context, result.data(), result.size(), SQLITE_TRANSIENT, SQLITE_UTF8);
    }
  };
  WAKEDB_CHECK(sqlite3_create_function(file.GetConnection(), name, 1, SQLITE_UTF8, &random,
                                       call_function, nullptr, nullptr) == SQLITE_OK);
}

int64_t DrawUniform(Random& random, int64_t limit) { return DrawPowerLaw(random, limit, 1); }
int64_t DrawSkewed(Random& random, int64_t limit) { return DrawPowerLaw(random, limit, 3); }
int64_t DrawRecent(Random& random, int64_t limit) {
  return limit + 1 - DrawPowerLaw(random, limit, 6);
}
std::string GetUuid(Random&, int64_t number) { return FormatUuid(number); }
std::string GetWord(Random&, int64_t rank) {
  std::string text;
  AppendWord(text, rank);
  return text;
}

Status WriteApplicationFile(const Application& application, uint64_t size_bytes,
                            const std::string& path) {
  Random random(ComputeChecksum(application.name));
  ASSIGN_OR_RETURN(SqliteFile file, SqliteFile::OpenFile(path));
  RegisterDataFunctions(file, random);
  RETURN_IF_ERROR(file.ExecuteScript(R"(
      PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -2000000;
      PRAGMA temp_store = MEMORY;
      BEGIN;
      CREATE TEMP TABLE numbers(n INTEGER PRIMARY KEY);
      WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 10000)
      INSERT INTO numbers SELECT n FROM series;)"));
  RETURN_IF_ERROR(file.ExecuteScript(application.schema_sql));
  ASSIGN_OR_RETURN(const auto statements, SplitStatements(application.growth_sql));
  for (int64_t step = 0;; ++step) {
    const int64_t change_count = sqlite3_total_changes64(file.GetConnection());
    for (const std::string& sql : statements)
      RETURN_IF_ERROR(file.ExecuteStatement(sql, sql.contains(":step") ? Row{step} : Row{}));
    if (sqlite3_total_changes64(file.GetConnection()) == change_count) {
      return MakeError(ErrorCode::kInvalidArgument, "growth.sql of {} changes no row in step {}",
                       application.name, step);
    }
    ASSIGN_OR_RETURN(const auto rows,
                     file.ExecuteStatement(
                         "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"));
    if (std::cmp_greater_equal(std::get<int64_t>(rows[0][0]), size_bytes))
      return file.ExecuteScript("COMMIT");
  }
}

}  // namespace

std::string DrawWords(Random& random, int64_t word_count) {
  std::string text;
  for (int64_t index = 0; index < word_count; ++index) {
    if (index > 0) text += ' ';
    AppendWord(text,
               static_cast<uint64_t>(std::exp(DrawFraction(random) * std::log(kVocabularySize))));
  }
  return text;
}

std::string DrawNoise(Random& random, int64_t byte_count) {
  std::string text(std::max<int64_t>(byte_count, 0), ' ');
  uint64_t bits = 0;
  for (size_t index = 0; index < text.size(); ++index, bits >>= 6) {
    if (index % 10 == 0) bits = random();
    text[index] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"[bits % 64];
  }
  return text;
}

void RegisterDataFunctions(SqliteFile& file, Random& random) {
  RegisterFunction<DrawUniform>(file, "uniform", random);
  RegisterFunction<DrawSkewed>(file, "skewed", random);
  RegisterFunction<DrawRecent>(file, "recent", random);
  RegisterFunction<GetWord>(file, "word", random);
  RegisterFunction<DrawWords>(file, "words", random);
  RegisterFunction<GetUuid>(file, "uuid", random);
  RegisterFunction<DrawNoise>(file, "noise", random);
}

Result<std::filesystem::path> PrepareApplicationFile(const Application& application,
                                                     uint64_t size_bytes,
                                                     const std::filesystem::path& directory) try {
  const uint64_t hash =
      ComputeChecksum(application.schema_sql + application.growth_sql, kGeneratorVersion);
  std::filesystem::path path = directory / fmt::format("{}-{}MB-{:06x}.db", application.name,
                                                       size_bytes / 1'000'000, hash >> 40);
  if (std::filesystem::exists(path)) return path;
  spdlog::info("generating file={:?}", path.string());
  std::filesystem::create_directories(directory);
  const std::string partial_path = fmt::format("{}.partial-{}", path.string(), getpid());
  const Status status = WriteApplicationFile(application, size_bytes, partial_path);
  if (status) std::filesystem::rename(partial_path, path);
  std::filesystem::remove(partial_path);
  RETURN_IF_ERROR(status);
  return path;
} catch (const std::filesystem::filesystem_error& error) {
  return MakeError(ErrorCode::kInvalidArgument, "{}", error.what());
}

}  // namespace wakedb::bench
