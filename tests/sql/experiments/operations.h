#pragma once

#include "bench/dataset/dataset.h"
#include "tests/sql/test_database.h"

namespace wakedb {

std::unique_ptr<TestDatabase> ImportFile(const std::string& path);

Step MakeStep(const bench::Query& query);

// `database` holds a file of `wakedb-bench generate`.
std::unique_ptr<bench::Dataset> LoadDataset(TestDatabase& database);

// Checks the number of rows of a read, and ends a write with `end_sql`.
void RunOperation(TestSession& session, const bench::Operation& operation,
                  const char* end_sql = "ROLLBACK");

}  // namespace wakedb
