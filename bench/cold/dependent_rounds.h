#pragma once

#include <map>
#include <vector>

#include "bench/dataset/operation.h"

namespace wakedb::bench {

// The store rounds of one access, given its key.
struct AccessRounds {
  // By root page. A missing B-tree takes no round.
  std::map<int64_t, int> trees;
  // A query of a virtual table that has shadow tables.
  int virtual_table = 0;
};

// Returns the rounds of the longest chain of accesses in which each one supplies the key of the
// next. `program` holds the rows of EXPLAIN. Control dependencies and loop iterations add nothing.
int CountDependentRounds(const std::vector<Row>& program, const AccessRounds& access_rounds);

}  // namespace wakedb::bench
