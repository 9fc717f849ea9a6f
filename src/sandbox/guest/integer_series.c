// generate_series is SQLite's own extension. It takes text for a number in a constraint on `value`,
// and applies LIMIT before a sort. Here such a constraint only narrows the range, and SQLite
// evaluates it for each row.

#include <math.h>

#include "guest.h"

// It is linked with SQLite, not loaded.
#define SQLITE_CORE 1
#include <series.c>  // NOLINT(bugprone-suspicious-include)

// The bits of the extension's plan. The operands of constraints on `value` are the last arguments.
enum {
  kIsDescending = 0x08,
  kIsAscending = 0x10,
  kHasLimit = 0x20,
  kHasEqualityOrLowerBound = 0x380,
  kHasUpperBound = 0x3000,
  kHasValueConstraint = kHasEqualityOrLowerBound | kHasUpperBound,
  kMaxArgumentCount = 7,
};

static bool IsLimitOrOffset(const struct sqlite3_index_constraint* constraint) {
  return constraint->op == SQLITE_INDEX_CONSTRAINT_LIMIT ||
         constraint->op == SQLITE_INDEX_CONSTRAINT_OFFSET;
}

// The extension orders its rows only for `value`, and only if it has both START and STOP. Otherwise
// SQLite would sort billions of rows to return the first ones.
static int PlanOrderedSeries(sqlite3_vtab* table, sqlite3_index_info* plan) {
  const int code = seriesBestIndex(table, plan);
  if (code == SQLITE_OK && plan->nOrderBy > 0 && plan->aOrderBy[0].iColumn < SERIES_COLUMN_START) {
    plan->idxNum |= plan->aOrderBy[0].desc ? kIsDescending : kIsAscending;
    plan->orderByConsumed = true;
  }
  return code;
}

static int PlanSeries(sqlite3_vtab* table, sqlite3_index_info* plan) {
  int code = PlanOrderedSeries(table, plan);
  const bool returns_final_rows =
      (plan->idxNum & kHasValueConstraint) == 0 && (plan->nOrderBy == 0 || plan->orderByConsumed);
  if (code == SQLITE_OK && (plan->idxNum & kHasLimit) != 0 && !returns_final_rows) {
    for (int index = 0; index < plan->nConstraint; ++index) {
      plan->aConstraintUsage[index] = (struct sqlite3_index_constraint_usage){};
      if (IsLimitOrOffset(&plan->aConstraint[index])) plan->aConstraint[index].usable = false;
    }
    code = PlanOrderedSeries(table, plan);
  }
  for (int index = 0; index < plan->nConstraint; ++index) {
    const struct sqlite3_index_constraint* const constraint = &plan->aConstraint[index];
    if (!IsLimitOrOffset(constraint) && constraint->iColumn < SERIES_COLUMN_START)
      plan->aConstraintUsage[index].omit = false;
  }
  return code;
}

// Initializes `bound` to a number or NULL that admits every integer that `operand` can admit. It
// owns no memory. Returns false if an allocation fails.
static bool ConvertBound(sqlite3_value* operand, bool is_upper_bound, Mem* bound) {
  // The comparison's affinity, which is unknown here, can convert text to a number.
  sqlite3_value* const copy = sqlite3_value_dup(operand);
  if (copy == NULL) return false;
  const int type = sqlite3_value_numeric_type(copy);
  sqlite3VdbeMemInit(bound, database, MEM_Null);
  if (is_upper_bound && sqlite3_value_type(operand) != SQLITE_NULL &&
      (operand->flags & (MEM_Int | MEM_Real | MEM_IntReal)) == 0) {
    // Every integer precedes TEXT and BLOBs.
    sqlite3VdbeMemSetDouble(bound, INFINITY);
  } else if (type == SQLITE_INTEGER ||
             // The extension admits no integer up to this REAL.
             (type == SQLITE_FLOAT && sqlite3_value_double(copy) == (double)SMALLEST_INT64)) {
    sqlite3VdbeMemSetInt64(bound, sqlite3_value_int64(copy));
  } else if (type == SQLITE_FLOAT) {
    sqlite3VdbeMemSetDouble(bound, sqlite3_value_double(copy));
  }
  sqlite3_value_free(copy);
  return true;
}

static int StartSeries(sqlite3_vtab_cursor* cursor, int plan, const char*, int argument_count,
                       sqlite3_value** arguments) {
  sqlite3_value* converted[kMaxArgumentCount];
  for (int index = 0; index < argument_count; ++index) converted[index] = arguments[index];
  static const int kBoundFlags[] = {kHasUpperBound, kHasEqualityOrLowerBound};
  Mem bounds[ArraySize(kBoundFlags)];
  int position = argument_count;
  for (int index = 0; index < ArraySize(kBoundFlags); ++index) {
    if ((plan & kBoundFlags[index]) == 0) continue;
    converted[--position] = &bounds[index];
    if (!ConvertBound(arguments[position], kBoundFlags[index] == kHasUpperBound, &bounds[index]))
      return SQLITE_NOMEM;
  }
  return seriesFilter(cursor, plan, NULL, argument_count, converted);
}

int DefineSeries(void) {
  seriesModule.xBestIndex = PlanSeries;
  seriesModule.xFilter = StartSeries;
  return sqlite3_series_init(database, NULL, NULL);
}
