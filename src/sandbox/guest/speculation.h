#pragma once

// Speculative execution inside SQLite's virtual machine (journal/checkpoint-runahead.md). The host
// saves the instance at a miss and answers reads of missing pages with an error. Whatever depends
// on such a page becomes *unknown*, and execution continues to the reads that do not. The host
// restores the instance afterwards, so this code may leak memory and leave any structure
// inconsistent.

#include "guest.h"

// Values of VdbeCursor.nullRow beside SQLite's 0 and 1. Every successful move resets them.
enum {
  // The cursor's position is unknown.
  kUnknownPosition = 2,
  // Its row is below a missing child of the page that its B-tree cursor is on.
  kMissingChild = 3,
};

// A value of VdbeCursor.seekHit with kUnknownPosition: `movetoTarget` names the missing child of an
// index that has the row's entry.
enum { kHasMissingEntry = 2 };

// SQLite treats this as NULL, and preserves it in copies and, as serial type 10, in records.
enum { kUnknownFlags = MEM_Null | MEM_Zero, kUnknownSerialType = 10 };

static inline bool IsUnknown(const Mem* value) {
  return (value->flags & kUnknownFlags) == kUnknownFlags;
}

static inline void MarkDependentRead(void) { shared_state.speculation.has_dependent_reads = true; }

static inline Op* SetUnknown(Vdbe* machine, Op* instruction, int register_index) {
  Mem* const value = &machine->aMem[register_index];
  sqlite3VdbeMemSetNull(value);
  value->flags = kUnknownFlags;
  value->n = value->u.nZero = 0;
  return instruction + 1;
}

static inline VdbeCursor* GetCursor(const Vdbe* machine, const Op* instruction) {
  return machine->apCsr[instruction->p1];
}

static inline Op* GetTarget(const Vdbe* machine, const Op* instruction) {
  return &machine->aOp[instruction->p2];
}

// speculation.c

// Continues after a search whose cursor has no known row.
Op* PredictSearch(Vdbe* machine, Op* instruction);
// Starts the iteration of a loop whose cursor has moved to an entry or a missing child.
Op* ContinueLoop(Vdbe* machine, Op* instruction);

// speculative_cursor.c

u32 GetFailedReadCount(void);
// For an access with an unknown key, which reads at least that page.
void LoadRootPage(const VdbeCursor* cursor);
// Whether the columns of the cursor's row are unknown.
bool HasUnknownRow(const VdbeCursor* cursor);
// Also clears `seekHit`, which for a cursor without a row means that the key of its search is
// known.
void ForgetPosition(VdbeCursor* cursor);
// Call it after a move failed with `code`.
void RecordFailedMove(VdbeCursor* cursor, int code);
// For a search of `table` for the unknown row of `index`.
void DeferUnknownSeek(const VdbeCursor* index, VdbeCursor* table);
// Call it when a column of an unknown row is needed. The host may know which leaves can hold it.
void PredictRow(VdbeCursor* cursor);
// Moves a cursor without a known row to the next entry or missing child. Returns false at the end.
bool SkipMissingChild(VdbeCursor* cursor, bool is_forward);
// Call it after a read of the row's overflow chain failed.
void GuessOverflowPages(const VdbeCursor* cursor);
// Reads the rest of the tree.
void VisitRemainingPages(VdbeCursor* cursor);
// These are for a cursor at a missing child. The first returns false if the bound is unknown.
bool FindRowidBound(const VdbeCursor* cursor, bool is_lower, i64* rowid);
u32 EstimateChildRowCount(const VdbeCursor* cursor);

// speculative_write.c

// Counts a write through `cursor`, and returns whether the pass has applied enough of them.
bool ShouldSkipWrite(const VdbeCursor* cursor);
// Reads the pages that an insertion or deletion would change.
Op* SkipWrite(Vdbe* machine, Op* instruction);
// Takes the free pages that a row of a missing leaf will occupy, whose old images the commit needs.
void AllocateRowPages(const VdbeCursor* cursor, const Mem* record);

// speculative_limit.c

typedef enum { kCertainRow, kAssumedMatch, kAssumedCondition } RowCertainty;

// Records that the instructions from `branch` to `end` run only if an assumption holds.
void AssumeUntil(RowCertainty certainty, const Op* branch, const Op* end);
// Call it before each instruction.
void ExpireAssumptions(const Vdbe* machine, const Op* instruction);
void ClearAssumptions(void);
RowCertainty GetRowCertainty(void);
// Sets how many real rows the current iteration stands for.
void SetRowWeight(u32 row_count);
// Call it before an instruction stores a constant, which may start a LIMIT.
void RecordCounterStart(int register_index);
// These intercept the instructions that count rows.
Op* CountLimitRows(Vdbe* machine, Op* instruction);
Op* CountOffsetRows(Vdbe* machine, Op* instruction);
