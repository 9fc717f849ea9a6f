#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/dataset/table.h"

namespace wakedb::bench {

// Determines every row of a dataset. A generated database stores its own specification.
struct DatasetSpec {
  std::string schema = "shop";
  uint64_t seed = 1;
  // Row counts are proportional to it.
  int64_t scale = 1;
};

// Builds operations and their exact answers without access to the database. No write changes the
// answer of a read. Thread-safe.
class Dataset {
 public:
  Dataset() = default;
  Dataset(const Dataset&) = delete;
  virtual ~Dataset() = default;

  virtual std::string GetSchemaSql() const = 0;
  virtual std::vector<Table> ListTables() const = 0;

  // `key` selects existing rows, uniformly. Inserts into one database must differ in `key` or
  // `nonce`.
  Operation BuildOperation(OperationKind kind, uint64_t key, uint64_t nonce = 0) const;

 private:
  virtual Query BuildIndexLookup(uint64_t key) const = 0;
  virtual Query BuildPrimaryKeyLookup(uint64_t key) const = 0;
  virtual Query BuildList(uint64_t key) const = 0;
  virtual Query BuildJoin(uint64_t key) const = 0;
  virtual Query BuildRange(uint64_t key) const = 0;
  // Five queries, each with an argument from the previous one's answer.
  virtual std::vector<Query> BuildPageLoad(uint64_t key) const = 0;
  virtual Operation BuildInsert(uint64_t key, uint64_t write_id) const = 0;
  virtual Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const = 0;
};

std::vector<std::string> ListSchemaNames();

Result<std::unique_ptr<Dataset>> CreateDataset(const DatasetSpec& spec);

// Returns the SQL that stores `spec` in a database.
std::string FormatSpecSql(const DatasetSpec& spec);

inline constexpr char kSelectSpecSql[] = "SELECT version, schema, seed, scale FROM bench_dataset";

// Parses the answer to kSelectSpecSql.
Result<DatasetSpec> ParseSpecRows(const std::vector<Row>& rows);

}  // namespace wakedb::bench
