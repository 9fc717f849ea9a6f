#pragma once

#include <random>

#include "bench/cold/application.h"
#include "bench/dataset/sqlite_file.h"

namespace wakedb::bench {

// Word frequencies follow Zipf's law with exponent 1.
std::string DrawWords(std::mt19937_64& random, int64_t word_count);

// Returns uniformly random characters of the Base64 alphabet.
std::string DrawNoise(std::mt19937_64& random, int64_t byte_count);

// Adds the SQL functions uniform, skewed, recent, word, words, uuid and noise to `file`. They draw
// from `random`, which must outlive their calls.
void RegisterDataFunctions(SqliteFile& file, std::mt19937_64& random);

// Returns the path of the application's SQLite file in `directory`, and generates it if it is
// missing. The file name has a hash of the schema and growth SQL, so a stale file is never used.
Result<std::filesystem::path> PrepareApplicationFile(const Application& application,
                                                     uint64_t size_bytes,
                                                     const std::filesystem::path& directory);

}  // namespace wakedb::bench
