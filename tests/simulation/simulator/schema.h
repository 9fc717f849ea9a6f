#pragma once

// The SQL of the workload. A write appends its id to the table `history`, and a trigger replaces
// one row of `payloads` with text derived from that id. Pages are therefore rewritten, freed and
// reused, and the content of the whole database follows from its list of write ids.

#include "tests/simulation/simulator/promise_checker.h"
#include "tests/support/result_collector.h"

namespace wakedb {

// Returns a database file with the schema and no write.
std::string MakeInitialFile(uint32_t page_size, bool uses_auto_vacuum);

// The statement returns the write's position in `history`, which is the LSN of its commit.
std::string MakeInsertSql(WriteId write_id, size_t payload_bytes);

// Two statements of one transaction, which together equal MakeInsertSql(). Either alone inserts the
// negated id.
std::array<std::string, 2> MakeTwoPartInsertSql(WriteId write_id, size_t payload_bytes);

// The statement returns each write id with `padding_bytes` of padding, and verifies `payloads`.
std::string MakeSelectSql(size_t padding_bytes = 0);

// Decodes the rows of MakeSelectSql(). Fails with kCorrupt if a payload was wrong.
Result<std::vector<WriteId>> ParseWriteIds(const StepResult& step);

// Also runs SQLite's integrity check.
Result<std::vector<WriteId>> ReadWriteIdsFromFile(std::string_view file);

}  // namespace wakedb
