#pragma once

#include "tests/sql/experiments/operations.h"

namespace wakedb {

// Commits the dataset's inserts for random keys, with flushes and compactions as on a node. Prints
// the write amplification.
void WriteHistory(TestDatabase& database, const bench::Dataset& dataset, size_t write_count);

// Prints the size of the layers and their indexes, and what a cold read of each B-tree fetches.
void PrintLayout(TestDatabase& database, const StorageOptions& options);

}  // namespace wakedb
