// Decides how far speculation runs in a loop with a LIMIT, where it cannot know which rows count.

#include "speculation.h"

enum {
  // A pass looks at most this many times as far ahead as its loop has come.
  kMaxGrowthFactor = 8,
  kCounterCount = 16,
};

typedef struct {
  const Op* branch;
  // Null if the assumption has expired.
  const Op* end;
} Assumption;

// The positions are values of `visited_row_count`.
typedef struct {
  int register_index;
  u64 start_position;
  // The estimated end of the loop, or 0 before its first assumed row.
  u64 end_position;
  // Thirds of a row that the counter has not been charged.
  u64 remainder;
} Counter;

// By RowCertainty.
static Assumption assumptions[kAssumedCondition + 1];
// By register index, modulo the size.
static Counter counters[kCounterCount];
static u32 row_weight = 1;

void AssumeUntil(RowCertainty certainty, const Op* branch, const Op* end) {
  Assumption* const assumption = &assumptions[certainty];
  if (assumption->end == NULL) assumption->branch = branch;
  assumption->end = MAX(assumption->end, end);
}

void ExpireAssumptions(const Vdbe* machine, const Op* instruction) {
  const u8 opcode = instruction->opcode;
  const bool ends_iteration = opcode == OP_Next || opcode == OP_Prev || opcode == OP_VNext;
  for (int certainty = kAssumedMatch; certainty <= kAssumedCondition; ++certainty) {
    Assumption* const assumption = &assumptions[certainty];
    // A subroutine can lie beyond the end, so passing the end proves nothing.
    if (assumption->end == instruction || (ends_iteration && assumption->branch < instruction &&
                                           assumption->branch >= GetTarget(machine, instruction))) {
      assumption->end = NULL;
    }
  }
  shared_state.speculation.is_guessing = assumptions[kAssumedCondition].end != NULL;
}

void ClearAssumptions(void) {
  memset(assumptions, 0, sizeof(assumptions));
  memset(counters, 0, sizeof(counters));
  shared_state.visited_row_count = 0;
  row_weight = 1;
}

RowCertainty GetRowCertainty(void) {
  if (assumptions[kAssumedCondition].end != NULL) return kAssumedCondition;
  return assumptions[kAssumedMatch].end != NULL || row_weight > 1 ? kAssumedMatch : kCertainRow;
}

void SetRowWeight(u32 row_count) {
  row_weight = row_count;
  shared_state.visited_row_count += row_count - 1;
}

void RecordCounterStart(int register_index) {
  counters[register_index % kCounterCount] =
      (Counter){register_index, shared_state.visited_row_count};
}

// Returns 0 unless the LIMIT is a literal or an argument.
static i64 FindInitialCount(const Vdbe* machine, int register_index) {
  for (const Op* store = machine->aOp; store < machine->aOp + machine->nOp; ++store) {
    if (store->p2 != register_index) continue;
    if (store->opcode == OP_Integer) return store->p1;
    if (store->opcode == OP_Variable) return sqlite3VdbeIntValue(&machine->aVar[store->p1 - 1]);
  }
  return 0;
}

// Extrapolates from the entries that the loop has visited for its rows so far.
static u64 EstimateEndPosition(const Vdbe* machine, const Counter* counter, bool has_filter) {
  const double remaining_count = (double)machine->aMem[counter->register_index].u.i;
  const double found_count =
      MAX(0, FindInitialCount(machine, counter->register_index) - remaining_count);
  const u64 position = shared_state.visited_row_count - (row_weight - 1);
  const double factor = MIN(has_filter ? 2 * remaining_count / (found_count + 0.5)
                                       : 0.9 * remaining_count / (found_count + 1),
                            kMaxGrowthFactor);
  return position + (u64)(factor * (double)(position - MIN(position, counter->start_position + 2)));
}

Op* CountLimitRows(Vdbe* machine, Op* instruction) {
  i64* const remaining_count = &machine->aMem[instruction->p1].u.i;
  const RowCertainty certainty = GetRowCertainty();
  if (certainty == kCertainRow || *remaining_count <= 0) return NULL;
  Counter* const counter = &counters[instruction->p1 % kCounterCount];
  if (counter->register_index != instruction->p1) *counter = (Counter){instruction->p1};
  // A join usually matches. A filter is taken to pass at most two of three rows.
  const bool has_filter = certainty == kAssumedCondition;
  if (counter->end_position == 0)
    counter->end_position = EstimateEndPosition(machine, counter, has_filter);
  counter->remainder += (has_filter ? 2 : 3) * row_weight;
  *remaining_count -= (i64)(counter->remainder / 3);
  counter->remainder %= 3;
  *remaining_count = MAX(*remaining_count, shared_state.visited_row_count < counter->end_position);
  if (*remaining_count > 0) return instruction + 1;
  MarkDependentRead();
  return GetTarget(machine, instruction);
}

Op* CountOffsetRows(Vdbe* machine, Op* instruction) {
  i64* const remaining_count = &machine->aMem[instruction->p1].u.i;
  if (instruction->p3 != 1 || row_weight == 1 || *remaining_count <= 0) return NULL;
  const u32 skipped_count = MIN(*remaining_count, row_weight);
  *remaining_count -= skipped_count;
  if (skipped_count == row_weight) return GetTarget(machine, instruction);
  row_weight -= skipped_count;
  return instruction + 1;
}
