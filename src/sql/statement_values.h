#pragma once

// Moves values into and out of a compiled statement.

#include "sql/program.h"
#include "sql/result_writer.h"
#include "sql/sqlite_api.h"

namespace wakedb {

// Copies the arguments into the guest. The buffer, which is null for small ones, must live until
// the statement is reset, and no other statement may be bound meanwhile. A named argument takes
// precedence over a positional one, and its name may omit the prefix character.
SqlResult<GuestBuffer> BindArguments(const CompiledStatement& statement, const Step& step);

// Call it directly after the statement's compilation or step.
SqlStatus WriteColumns(const CompiledStatement& statement, ResultWriter& writer);

// The values are views of the guest's memory.
using RowVisitor = absl::FunctionRef<void(std::span<const ValueView>)>;
// Receives the total size of a row's texts and blobs.
using RowSizeCheck = absl::FunctionRef<SqlStatus(size_t size_bytes)>;

// Visits the row of the last step, unless `check_size` fails. Its values can share their bytes, so
// the guest's memory limit does not bound that size.
SqlStatus VisitCurrentRow(Instance& instance, RowSizeCheck check_size, RowVisitor visit_row);

// Runs a statement whose rows no client receives. Their total size is limited.
SqlStatus VisitRows(const CompiledStatement& statement, RowVisitor visit_row);

StatementDescription DescribeStatement(const CompiledStatement& statement);

}  // namespace wakedb
