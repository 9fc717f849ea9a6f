#pragma once

// Seeded schemas and statements, for the search for the worst ratio to the bound of target Q2.

#include <array>

#include "bench/cold/application.h"

namespace wakedb::bench {

// Any numbers are valid. They select the statement kind, table, predicate, selectivity, column,
// order and limit, so a change of one number gives a similar statement.
using StatementChoices = std::array<uint64_t, 7>;

// Returns related tables with random key types, row sizes, skew and indexes, and no operation.
Application GenerateApplication(uint64_t seed);

// Returns one entry of queries.sql. It is valid for every result of GenerateApplication().
std::string GenerateOperationSql(const std::string& name, const StatementChoices& choices);

}  // namespace wakedb::bench
