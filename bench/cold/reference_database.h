#pragma once

#include "base/time.h"
#include "bench/cold/application.h"
#include "bench/cold/dependent_rounds.h"

namespace wakedb::bench {

struct SqlRequest {
  std::vector<Query> queries;
  // False if a transaction is open after the request.
  bool closes_stream = true;
};

// An operation with its arguments, and the answers and costs that local SQLite gave for it.
struct SqlOperation {
  std::string name;
  bool is_migration = false;
  std::vector<SqlRequest> requests;
  // Empty for a read.
  std::vector<SqlRequest> verification_requests;
  // One for the wake, those of each request's longest chain, and one per request that commits.
  int dependent_round_count = 1;
  // The distinct pages that SQLite read, and an estimate of their size as one zstd frame each.
  double needed_bytes = 0;
  double compressed_bytes = 0;
  Duration local_time{};

  // 50 ms per dependent round, the needed bytes at 1 GB/s, and local SQLite's time.
  double ComputeIdealMs() const {
    return 50.0 * dependent_round_count + needed_bytes / 1e6 + 1000 * ToSeconds(local_time);
  }
  // Target Q2.
  double ComputeBoundMs() const { return 2 * ComputeIdealMs(); }
};

// Executes operations with local SQLite on a file that never changes. Thread-safe.
class ReferenceDatabase {
 public:
  // Reads the whole file, to find the B-tree of each page.
  static Result<ReferenceDatabase> LoadFile(const std::string& path);

  // `seed` selects the values of the parameters.
  Result<SqlOperation> BuildOperation(const OperationTemplate& definition, uint64_t seed) const;

 private:
  struct PageInfo {
    // 0 for a page of the freelist.
    uint32_t root_page = 0;
    // 0 for an interior page, which the wake fetches; 1 for a leaf; 2 for an overflow page.
    uint8_t round_count = 0;
    bool is_in_shadow_table = false;
  };

  Result<Parameters> DrawParameters(const OperationTemplate& definition, uint64_t seed) const;
  Result<SqlOperation> TraceOperation(const OperationTemplate& definition, uint64_t seed) const;
  int CountRequestRounds(const std::vector<std::vector<Row>>& programs,
                         const std::vector<uint32_t>& new_pages) const;
  double EstimateCompressedBytes(const std::vector<uint32_t>& pages) const;

  std::string path_;
  int64_t page_size_ = 0;
  // By page number.
  std::vector<PageInfo> pages_;
};

}  // namespace wakedb::bench
