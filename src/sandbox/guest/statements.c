// Runs statements in few calls, because each call switches stacks.

#include "guest.h"

enum { kMaxPrefetchedBytes = 2560, kMaxRetainedTextBytes = 64 };

Vdbe* running_statement;

static struct GuestValue* row_values;
static uint32_t row_capacity;

static void PublishShape(sqlite3_stmt* statement) {
  shared_state.column_count = sqlite3_column_count(statement);
  shared_state.is_read_only = sqlite3_stmt_readonly(statement);
}

int PrepareStatement(const char* sql) {
  sqlite3_stmt* statement = NULL;
  const char* tail = sql;
  const int code =
      sqlite3_prepare_v3(database, sql, -1, SQLITE_PREPARE_PERSISTENT, &statement, &tail);
  shared_state.statement = (uintptr_t)statement;
  shared_state.consumed_sql_bytes = tail - sql;
  if (statement == NULL) return code;
  ExpireOutdatedStatements();
  ((Vdbe*)statement)->expired = 0;
  shared_state.statement_bytes = sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_MEMUSED, 0);
  shared_state.parameter_count = sqlite3_bind_parameter_count(statement);
  shared_state.is_explain = sqlite3_stmt_isexplain(statement);
  if (shared_state.plans_with_stale_indexes)
    shared_state.reads_stale_index = ReadsStaleIndex((Vdbe*)statement);
  PublishShape(statement);
  return code;
}

// If so, SQLite compiles the statement again whenever that parameter is bound, as for `LIMIT ?`.
static bool AffectsPlan(const Vdbe* machine, int number) {
  return (machine->expmask >> MIN(number - 1, 31) & 1) != 0;
}

static bool IsSameValue(const Mem* bound, struct GuestValue value) {
  switch (value.type) {
    case SQLITE_NULL:
      return (bound->flags & MEM_AffMask) == MEM_Null;
    case SQLITE_INTEGER:
      return (bound->flags & MEM_AffMask) == MEM_Int && bound->u.i == (int64_t)value.payload;
    case SQLITE_TEXT:
      return (bound->flags & (MEM_AffMask | MEM_Static)) == MEM_Str && bound->enc == SQLITE_UTF8 &&
             bound->n == (int)value.size_bytes &&
             memcmp(bound->z, (const char*)(uintptr_t)value.payload, value.size_bytes) == 0;
    default:
      return false;
  }
}

static int BindValue(sqlite3_stmt* statement, int number, struct GuestValue value) {
  const char* const bytes = (const char*)(uintptr_t)value.payload;
  const Vdbe* const machine = (Vdbe*)statement;
  const bool is_retained =
      AffectsPlan(machine, number) && value.size_bytes <= kMaxRetainedTextBytes;
  if (is_retained && IsSameValue(&machine->aVar[number - 1], value)) return SQLITE_OK;
  double real;
  switch (value.type) {
    case SQLITE_INTEGER:
      return sqlite3_bind_int64(statement, number, (int64_t)value.payload);
    case SQLITE_FLOAT:
      memcpy(&real, &value.payload, sizeof(real));
      return sqlite3_bind_double(statement, number, real);
    case SQLITE_TEXT:
      return sqlite3_bind_text64(statement, number, bytes, value.size_bytes,
                                 is_retained ? SQLITE_TRANSIENT : SQLITE_STATIC, SQLITE_UTF8);
    case SQLITE_BLOB:
      return sqlite3_bind_blob64(statement, number, bytes, value.size_bytes, SQLITE_STATIC);
    default:
      return sqlite3_bind_null(statement, number);
  }
}

void PrefetchStatementRange(const void* address, size_t size_bytes) {
  const struct GuestRange range = {(uintptr_t)address, MIN(size_bytes, kMaxPrefetchedBytes)};
  NativePrefetchMemory(address, range.size_bytes);
  if (shared_state.statement_range_count < kMaxStatementRangeCount)
    shared_state.statement_ranges[shared_state.statement_range_count++] = range;
}

int BindArguments(sqlite3_stmt* statement, const struct GuestValue* values, uint32_t count) {
  // With many awake databases, a statement has left the CPU's caches before it runs again.
  const Vdbe* const machine = (Vdbe*)statement;
  shared_state.statement_range_count = 0;
  PrefetchStatementRange(machine, sizeof(*machine));
  PrefetchStatementRange(machine->aVar, machine->nVar * sizeof(Mem));
  PrefetchMainCache();
  PrefetchStatementRange(machine->aOp, machine->nOp * sizeof(Op));
  PrefetchStatementRange(machine->aMem, machine->nMem * sizeof(Mem));
  PrefetchStatementRange((void*)machine->apCsr, sizeof(void*));
  PrefetchStatementRange(row_values, machine->nResColumn * sizeof(*row_values));
  PrefetchFreeBlocks();
  int code = SQLITE_OK;
  for (uint32_t index = 0; index < count && code == SQLITE_OK; ++index)
    code = BindValue(statement, (int)index + 1, values[index]);
  return code;
}

// Returns false if converting or expanding the value needs more memory than is allowed.
static bool DescribeValue(sqlite3_value* value, struct GuestValue* output) {
  *output = (struct GuestValue){.type = sqlite3_value_type(value)};
  switch (output->type) {
    case SQLITE_INTEGER:
      output->payload = sqlite3_value_int64(value);
      return true;
    case SQLITE_FLOAT: {
      const double real = sqlite3_value_double(value);
      memcpy(&output->payload, &real, sizeof(real));
      return true;
    }
    case SQLITE_TEXT:
      output->payload = (uintptr_t)sqlite3_value_text(value);
      output->size_bytes = sqlite3_value_bytes(value);
      return output->payload != 0;
    case SQLITE_BLOB:
      output->size_bytes = sqlite3_value_bytes(value);
      output->payload = (uintptr_t)sqlite3_value_blob(value);
      return output->payload != 0 || output->size_bytes == 0;
    default:
      return true;
  }
}

static bool DescribeRow(Vdbe* machine) {
  const uint32_t column_count = machine->nResColumn;
  if (column_count > row_capacity) {
    void* const values = sqlite3_realloc64(row_values, column_count * sizeof(*row_values));
    if (values == NULL) return false;
    row_values = values;
    row_capacity = column_count;
  }
  shared_state.row_address = (uintptr_t)row_values;
  for (uint32_t index = 0; index < column_count; ++index) {
    if (!DescribeValue(&machine->pResultRow[index], &row_values[index])) return false;
  }
  return true;
}

int StepStatement(sqlite3_stmt* statement, bool describes_row) {
  Vdbe* const machine = (Vdbe*)statement;
  if (running_statement != machine && !IsSpeculating()) {
    has_nested_main_access = false;
    has_noncanonical_child_key = false;
    database->lastRowid = shared_state.last_insert_rowid;
    database->nChange = shared_state.change_count;
    database->nTotalChange = shared_state.total_change_count;
  }
  if (machine->eVdbeState != VDBE_RUN_STATE) ExpireOutdatedStatements();
  running_statement = machine;
  const int code = sqlite3_step(statement);
  shared_state.compilation_count = machine->aCounter[SQLITE_STMTSTATUS_REPREPARE];
  PublishShape(statement);
  if (code != SQLITE_ROW || !describes_row || DescribeRow(machine)) return code;
  sqlite3OomFault(database);
  return sqlite3ApiExit(database, SQLITE_NOMEM);
}

int ResetStatement(sqlite3_stmt* statement) {
  if (sqlite3_data_count(statement) > 0) {
    // Resetting a statement between its RETURNING rows would commit it.
    sqlite3_interrupt(database);
    sqlite3_step(statement);
    // SQLite would keep the flag while a virtual table has an open blob handle.
    AtomicStore(&database->u1.isInterrupted, 0);
  }
  const int code = sqlite3_reset(statement);
  ForgetChosenRowid();
  // The host binds every parameter each time, so only references to its buffer and large copies are
  // cleared.
  const Vdbe* const machine = (Vdbe*)statement;
  for (int index = 0; index < sqlite3_bind_parameter_count(statement); ++index) {
    if (machine->aVar[index].flags & MEM_Static ||
        machine->aVar[index].szMalloc > 4 * kMaxRetainedTextBytes)
      sqlite3_bind_null(statement, index + 1);
  }
  if (running_statement == (Vdbe*)statement) {
    shared_state.last_insert_rowid = database->lastRowid;
    shared_state.change_count = database->nChange;
    shared_state.total_change_count = database->nTotalChange;
    running_statement = NULL;
  }
  return code;
}
