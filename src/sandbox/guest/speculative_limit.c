// Decides how far speculation runs in a loop with a LIMIT, where it cannot know which rows count.

#include "speculation.h"

// Fractions of a row are in these units.
enum { kRowUnits = 3 << 21, kMaxRefutationCount = 7 };

// By RowCertainty: where the last assumption of that kind ends, or null.
static const Op* assumption_ends[kAssumedCondition + 1];
static u32 row_weight = 1;
static u64 uncounted_units;
static const Op* last_exhausted_limit;

void AssumeUntil(RowCertainty certainty, const Op* end) {
  if (end > assumption_ends[certainty]) assumption_ends[certainty] = end;
  shared_state.speculation.is_guessing = assumption_ends[kAssumedCondition] != NULL;
}

void ExpireAssumptions(const Vdbe* machine, const Op* instruction) {
  // A subroutine can lie beyond the end, but the end of an enclosing loop or program cannot.
  const u8 opcode = instruction->opcode;
  const bool ends_loop =
      opcode == OP_Next || opcode == OP_Prev || opcode == OP_VNext || opcode == OP_Halt;
  for (int certainty = kAssumedMatch; certainty <= kAssumedCondition; ++certainty) {
    const Op* const end = assumption_ends[certainty];
    if (end == instruction || (ends_loop && end >= machine->aOp && end < instruction))
      assumption_ends[certainty] = NULL;
  }
  shared_state.speculation.is_guessing = assumption_ends[kAssumedCondition] != NULL;
}

void ClearAssumptions(void) {
  assumption_ends[kAssumedMatch] = assumption_ends[kAssumedCondition] = NULL;
  row_weight = 1;
  uncounted_units = 0;
}

RowCertainty GetRowCertainty(void) {
  if (assumption_ends[kAssumedCondition] != NULL) return kAssumedCondition;
  return assumption_ends[kAssumedMatch] != NULL || row_weight > 1 ? kAssumedMatch : kCertainRow;
}

void SetRowWeight(u32 row_count) {
  row_weight = row_count;
  shared_state.visited_row_count += row_count - 1;
}

Op* CountLimitRows(Vdbe* machine, Op* instruction) {
  struct SpeculationState* const state = &shared_state.speculation;
  i64* const remaining_count = &machine->aMem[instruction->p1].u.i;
  const RowCertainty certainty = GetRowCertainty();
  if (certainty == kCertainRow || *remaining_count <= 0) return NULL;
  // A join usually matches, and a filter is taken to pass two of three rows. Each time that the
  // real statement has run past the predicted end, the estimate falls to an eighth.
  u64 units = certainty == kAssumedCondition ? kRowUnits / 3 * 2 : kRowUnits;
  if (state->refuted_limit_address == (uintptr_t)instruction)
    units >>= 3 * MIN(state->refutation_count, kMaxRefutationCount);
  uncounted_units += units * row_weight;
  *remaining_count -= (i64)(uncounted_units / kRowUnits);
  uncounted_units %= kRowUnits;
  if (*remaining_count > 0) return instruction + 1;

  *remaining_count = 0;
  uncounted_units = 0;
  state->has_dependent_reads = true;
  // One that is exhausted repeatedly belongs to a subquery, and does not predict the end.
  state->exhausted_limit_address = instruction == last_exhausted_limit ? 0 : (uintptr_t)instruction;
  state->exhausted_limit_row_count = shared_state.visited_row_count;
  last_exhausted_limit = instruction;
  return &machine->aOp[instruction->p2];
}

Op* CountOffsetRows(Vdbe* machine, Op* instruction) {
  i64* const remaining_count = &machine->aMem[instruction->p1].u.i;
  if (instruction->p3 != 1 || row_weight == 1 || *remaining_count <= 0) return NULL;
  const u32 skipped_count = MIN(*remaining_count, row_weight);
  *remaining_count -= skipped_count;
  if (skipped_count == row_weight) return &machine->aOp[instruction->p2];
  row_weight -= skipped_count;
  return instruction + 1;
}
