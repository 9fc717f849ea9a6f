#include "sql/sandbox.h"

#include <algorithm>
#include <climits>

#include "runtime/runtime.h"
#include "sql/resource_governor.h"

namespace wakedb {
namespace {

constexpr uint64_t kMaxPageCount = 0xfffffffe;
constexpr int kPageCacheKiB = 2000;

void SetLimits(sqlite3* handle, const SqlOptions& options) {
  const std::pair<int, size_t> limits[] = {
      {SQLITE_LIMIT_LENGTH, options.max_value_bytes},
      {SQLITE_LIMIT_SQL_LENGTH, options.max_sql_bytes},
      {SQLITE_LIMIT_EXPR_DEPTH, 1000},
      // Matching recurses at each wildcard, without allocating.
      {SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 4096},
      {SQLITE_LIMIT_VARIABLE_NUMBER, 32766},
      {SQLITE_LIMIT_ATTACHED, 1},  // For VACUUM.
      {SQLITE_LIMIT_WORKER_THREADS, 0},
  };
  for (const auto& [limit, value] : limits)
    sqlite3_limit(handle, limit, std::min<size_t>(value, INT_MAX));
}

void ReturnRandomInteger(sqlite3_context* context, int, sqlite3_value**) {
  // abs(random()) must not overflow.
  sqlite3_result_int64(context, std::max(static_cast<int64_t>(GenerateRandom()), -INT64_MAX));
}

void ReturnRandomBlob(sqlite3_context* context, int, sqlite3_value** arguments) {
  constexpr size_t kWordsPerYieldCheck = 1024;
  ResourceGovernor& governor = *ResourceGovernor::GetCurrent();
  const uint64_t size = std::max<int64_t>(sqlite3_value_int64(arguments[0]), 1);
  if (size > governor.GetOptions().max_value_bytes) return sqlite3_result_error_toobig(context);
  const size_t word_count = size / sizeof(uint64_t) + 1;
  auto* words = static_cast<uint64_t*>(sqlite3_malloc64(word_count * sizeof(uint64_t)));
  if (words == nullptr) return sqlite3_result_error_nomem(context);
  for (size_t index = 0; index < word_count; ++index) {
    words[index] = GenerateRandom();
    if ((index + 1) % kWordsPerYieldCheck == 0) governor.YieldIfDue();
  }
  sqlite3_result_blob64(context, words, size, sqlite3_free);
}

void RejectCall(sqlite3_context* context, int, sqlite3_value**) {
  sqlite3_result_error(context, "load_extension() and fts3_tokenizer() are not allowed", -1);
  sqlite3_result_error_code(context, SQLITE_AUTH);
}

// Unlike the authorizer, a replacement also covers calls in the schema of an imported file.
SqlStatus ReplaceFunctions(sqlite3* handle) {
  for (const char* name : {"load_extension", "fts3_tokenizer"}) {
    RETURN_IF_ERROR(DefineFunction(handle, name, 1, RejectCall));
    RETURN_IF_ERROR(DefineFunction(handle, name, 2, RejectCall));
  }
  RETURN_IF_ERROR(DefineFunction(handle, "random", 0, ReturnRandomInteger));
  return DefineFunction(handle, "randomblob", 1, ReturnRandomBlob);
}

}  // namespace

SqlStatus ConfigureSandbox(sqlite3* handle, uint32_t page_size, uint64_t max_size_bytes,
                           const SqlOptions& options) {
  // These statements load the schema of the still empty file, and the last one unloads it.
  RETURN_IF_ERROR(QueryText(
      handle,
      fmt::format("PRAGMA page_size = {}; PRAGMA max_page_count = {}; PRAGMA cache_size = -{};"
                  "PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF; PRAGMA foreign_keys = ON;"
                  "PRAGMA cell_size_check = ON; PRAGMA writable_schema = RESET",
                  page_size, std::clamp<uint64_t>(max_size_bytes / page_size, 1, kMaxPageCount),
                  kPageCacheKiB)));
  const char* allowed_modules[] = {"dbstat", "fts3",      "fts3tokenize", "fts4",      "fts4aux",
                                   "fts5",   "fts5vocab", "geopoly",      "json_each", "json_tree",
                                   "rtree",  "rtree_i32", nullptr};
  WAKEDB_CHECK(sqlite3_drop_modules(handle, allowed_modules) == SQLITE_OK);
  SetHandleOption(handle, SQLITE_DBCONFIG_DEFENSIVE, true);
  SetLimits(handle, options);
  return ReplaceFunctions(handle);
}

}  // namespace wakedb
