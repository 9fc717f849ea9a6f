#pragma once

#include <string>

#include "bench/dataset/dataset.h"

namespace wakedb::bench {

struct GeneratorOptions {
  std::string schema = "shop";
  uint64_t seed = 1;
  // The scale is extrapolated from a sample. Integer keys widen as it grows, so a large file
  // exceeds this size by a few percent.
  uint64_t size_bytes = 2'000'000'000;
  uint32_t page_size = 4096;
};

// Writes a SQLite file, which appears at `path` only when it is complete. Blocks the thread.
Result<DatasetSpec> GenerateDatasetFile(const GeneratorOptions& options, const std::string& path);

}  // namespace wakedb::bench
