#pragma once

#include <random>

#include "sql/program.h"

namespace wakedb {

// Generates a seeded random SQL workload for differential tests. Its results depend only on the
// database's content: not on time, randomness or connection state. Some statements fail by design.
class SqlGenerator {
 public:
  explicit SqlGenerator(uint64_t seed) : random_(seed) {}

  // Creates the tables that the other programs use, in one transaction. Run it first.
  static Program MakeSchemaProgram();

  // Returns one transaction: a single statement, or several between BEGIN and COMMIT or ROLLBACK.
  // It commits at most once and has no conditions, so its steps can also run one at a time.
  Program GenerateTransaction();
  // Returns a read-only statement.
  Step GenerateQuery();

 private:
  Step GenerateStatement();
  // Picks one template and replaces its placeholders.
  Step ExpandTemplate(std::initializer_list<std::string_view> templates);
  std::string GenerateWord();
  std::string GenerateText();
  Blob GenerateBlob();
  uint64_t GenerateBelow(uint64_t limit) { return random_() % limit; }

  std::mt19937_64 random_;
};

}  // namespace wakedb
