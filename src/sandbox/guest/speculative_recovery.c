// Continues speculation after an instruction has failed, usually on a missing page.

#include "speculation.h"

// Sorts after the rowids of a table, as a new one does.
static const i64 kAssumedNewRowid = (i64)1 << 62;
static i64 assumed_rowid_count;

// Reading a column either completes a deferred search or follows an overflow chain.
static void RecoverRowAccess(VdbeCursor* cursor, int code) {
  if (cursor->deferredMoveto) {
    RecordFailedMove(cursor, code);
    cursor->seekHit = true;
    ++shared_state.visited_row_count;
  } else {
    cursor->cacheStatus = CACHE_STALE;
    GuessOverflowPages(cursor);
    MarkDependentRead();
  }
}

static Op* RecoverSearch(Vdbe* machine, Op* instruction, int code) {
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  RecordFailedMove(cursor, code);
  const u8 opcode = instruction->opcode;
  if (opcode == OP_SeekRowid || opcode == OP_NotExists) {
    cursor->seekHit = true;
  } else if (opcode == OP_NotFound ||
             ((opcode == OP_SeekGE || opcode == OP_SeekLE) &&
              sqlite3BtreeCursorHasHint(cursor->uc.pCursor, BTREE_SEEK_EQ))) {
    cursor->seekHit = true;
    cursor->movetoTarget = instruction - machine->aOp;
  }
  return PredictSearch(machine, instruction);
}

Op* RecoverInstruction(Vdbe* machine, Op* instruction, int code) {
  if (database->mallocFailed || code == SQLITE_INTERRUPT) return NULL;
  Op* const next = instruction + 1;
  switch (instruction->opcode) {
    case OP_Column:
      RecoverRowAccess(GetCursor(machine, instruction), code);
      return SetUnknown(machine, instruction, instruction->p3);
    case OP_FinishSeek:
      RecoverRowAccess(GetCursor(machine, instruction), code);
      return next;
    case OP_SeekGE:
    case OP_SeekGT:
    case OP_SeekLE:
    case OP_SeekLT:
    case OP_SeekRowid:
    case OP_NotExists:
    case OP_Found:
    case OP_NotFound:
    case OP_NoConflict:
    case OP_Rewind:
    case OP_Last:
    case OP_VFilter:
      return RecoverSearch(machine, instruction, code);
    case OP_Next:
    case OP_Prev:
      RecordFailedMove(GetCursor(machine, instruction), code);
      return ContinueLoop(machine, instruction);
    case OP_Count:
      RecordFailedMove(GetCursor(machine, instruction), code);
      VisitRemainingPages(GetCursor(machine, instruction));
      return SetUnknown(machine, instruction, instruction->p2);
    case OP_NewRowid:
      sqlite3VdbeMemSetInt64(&machine->aMem[instruction->p2],
                             kAssumedNewRowid + assumed_rowid_count++);
      [[fallthrough]];
    case OP_Insert:
    case OP_IdxInsert:
    case OP_IdxDelete: {
      // A cursor that is still on its leaf may be driving the loop.
      VdbeCursor* const cursor = GetCursor(machine, instruction);
      const BtCursor* const tree = cursor->uc.pCursor;
      if (tree->iPage >= 0 && tree->pPage->leaf) break;
      RecordFailedMove(cursor, code);
      if (instruction->opcode == OP_Insert && (instruction->p5 & OPFLAG_PREFORMAT) == 0)
        AllocateRowPages(cursor, &machine->aMem[instruction->p2]);
      break;
    }

    case OP_VColumn:
    case OP_Function:
    case OP_PureFunc:
      SetUnknown(machine, instruction, instruction->p3);
      break;
    case OP_Rowid:
    case OP_IdxRowid:
    case OP_RowData:
      SetUnknown(machine, instruction, instruction->p2);
      break;
    case OP_DeferredSeek:
      ForgetPosition(machine->apCsr[instruction->p3]);
      break;
    case OP_RowCell:
      MarkDependentRead();
      return next + 1;
    case OP_SorterSort:
    case OP_Sort:
      return GetTarget(machine, instruction);
    case OP_Delete:
    case OP_IdxGE:
    case OP_IdxGT:
    case OP_IdxLE:
    case OP_IdxLT:
    case OP_IfEmpty:
    case OP_IfNoHope:
    case OP_IfSizeBetween:
    case OP_SeekEnd:
    case OP_SeekScan:
    case OP_SorterNext:
    case OP_TypeCheck:
    case OP_Clear:
    case OP_Destroy:
    case OP_VNext:
    case OP_VUpdate:
      break;
    default:
      MarkDependentRead();
      return NULL;
  }
  MarkDependentRead();
  return next;
}
