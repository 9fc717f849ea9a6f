// Propagates unknown values through the instructions of SQLite's virtual machine. An instruction
// that is not handled here treats them as NULL, which can only cost rounds or requests.

#include "speculation.h"

enum { kMaxUnknownAggregateCount = 16 };

static const Mem* unknown_aggregates[kMaxUnknownAggregateCount];
// The nested statement that has skipped a result row since it started.
static const Vdbe* incomplete_statement;

static bool HasUnknownRegister(const Vdbe* machine, int first_index, int count) {
  for (int index = first_index; index < first_index + count; ++index) {
    if (IsUnknown(&machine->aMem[index])) return true;
  }
  return false;
}

// Whether one of the first `count` fields is unknown.
static bool HasUnknownField(const Mem* record, int count) {
  if ((record->flags & MEM_Blob) == 0) return IsUnknown(record);
  const u8* const bytes = (const u8*)record->z;
  u32 header_size;
  u32 serial_type;
  for (u32 offset = getVarint32(bytes, header_size); offset < header_size && count > 0; --count) {
    offset += getVarint32(bytes + offset, serial_type);
    if (serial_type == kUnknownSerialType) return true;
  }
  return false;
}

// SQLite's conditions jump to reject a row.
static Op* PredictCondition(Vdbe* machine, Op* instruction, RowCertainty certainty) {
  Op* const target = GetTarget(machine, instruction);
  if (target <= instruction) return instruction + 1;
  if (shared_state.speculation.rejects_unknown_rows) return target;
  AssumeUntil(certainty, instruction, target);
  return instruction + 1;
}

Op* PredictSearch(Vdbe* machine, Op* instruction) {
  ++shared_state.visited_row_count;
  Op* const target = GetTarget(machine, instruction);
  switch (instruction->opcode) {
    case OP_NoConflict:
      return target;
    case OP_NotExists:
      // A jump over one instruction is the uniqueness check of an insert.
      return target == instruction + 2 ? target : instruction + 1;
    case OP_SeekRowid:
    case OP_Found:
    case OP_NotFound:
      return PredictCondition(machine, instruction, kAssumedMatch);
    default:
      if (GetCursor(machine, instruction)->nullRow == kUnknownPosition)
        return PredictCondition(machine, instruction, kAssumedMatch);
      if (target > instruction) AssumeUntil(kAssumedMatch, instruction + 1, target);
      return instruction + 1;
  }
}

static Op* SkipSearch(Vdbe* machine, Op* instruction) {
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  ForgetPosition(cursor);
  if (cursor->isEphemeral) return PredictCondition(machine, instruction, kAssumedCondition);
  MarkDependentRead();
  LoadRootPage(cursor);
  return PredictSearch(machine, instruction);
}

Op* ContinueLoop(Vdbe* machine, Op* instruction) {
  const VdbeCursor* const cursor = GetCursor(machine, instruction);
  const struct SpeculationState* const state = &shared_state.speculation;
  if (cursor->nullRow == kUnknownPosition || (state->is_guessing && state->refuses_guesses))
    return instruction + 1;
  ++shared_state.visited_row_count;
  SetRowWeight(EstimateChildRowCount(cursor));
  return GetTarget(machine, instruction);
}

static Op* InterceptStep(Vdbe* machine, Op* instruction) {
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  if (cursor->nullRow != kUnknownPosition) SetRowWeight(1);
  if (cursor->nullRow < kUnknownPosition) return NULL;
  return SkipMissingChild(cursor, instruction->opcode == OP_Next)
             ? ContinueLoop(machine, instruction)
             : instruction + 1;
}

// The entry that a search for an equal key will find starts with that key.
static Op* InterceptColumn(Vdbe* machine, Op* instruction) {
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  if (!HasUnknownRow(cursor)) return NULL;
  PredictRow(cursor);
  if (cursor->nullRow == kMissingChild && cursor->seekHit && !cursor->isTable) {
    const Op* const search = &machine->aOp[cursor->movetoTarget];
    if (instruction->p2 < search->p4.i) {
      const Mem* const key = &machine->aMem[search->p3 + instruction->p2];
      if (key != &machine->aMem[instruction->p3])
        sqlite3VdbeMemCopy(&machine->aMem[instruction->p3], key);
      return instruction + 1;
    }
  }
  return SetUnknown(machine, instruction, instruction->p3);
}

// The dividers around a missing leaf decide whether a range of rowids reaches it.
static Op* InterceptRowid(Vdbe* machine, Op* instruction) {
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  if (!HasUnknownRow(cursor)) return NULL;
  if (cursor->nullRow == kMissingChild && cursor->seekHit) {
    sqlite3VdbeMemSetInt64(&machine->aMem[instruction->p2], cursor->movetoTarget);
    return instruction + 1;
  }
  const Op* const test = instruction + 1;
  const bool tests_upper_end = test->opcode == OP_Gt || test->opcode == OP_Ge;
  const bool tests_lower_end = test->opcode == OP_Lt || test->opcode == OP_Le;
  if ((!tests_upper_end && !tests_lower_end) || test->p3 != instruction->p2)
    return SetUnknown(machine, instruction, instruction->p2);
  i64 rowid = tests_upper_end ? SMALLEST_INT64 : LARGEST_INT64;
  FindRowidBound(cursor, /*is_lower=*/tests_upper_end, &rowid);
  sqlite3VdbeMemSetInt64(&machine->aMem[instruction->p2], rowid);
  const Mem* const end = &machine->aMem[test->p1];
  if (IsUnknown(end)) MarkDependentRead();
  if (IsUnknown(end) ||
      ((end->flags & MEM_Int) && FindRowidBound(cursor, /*is_lower=*/tests_lower_end, &rowid) &&
       (tests_upper_end ? rowid > end->u.i : rowid < end->u.i))) {
    ForgetPosition(cursor);
  }
  return instruction + 1;
}

// In a recursive query, each unknown row of the queue would add another without reading a page.
static bool IsEndlessRecursion(const Vdbe* machine, const Op* insertion) {
  enum { kMaxRowsPerFailedRead = 4 };
  static u32 failed_read_count;
  static u32 row_count;
  if (!GetCursor(machine, insertion)->isEphemeral ||
      !HasUnknownField(&machine->aMem[insertion->p2], SQLITE_MAX_COLUMN)) {
    return false;
  }
  row_count = failed_read_count == GetFailedReadCount() ? row_count + 1 : 1;
  failed_read_count = GetFailedReadCount();
  return row_count > kMaxRowsPerFailedRead;
}

static Op* InterceptWrite(Vdbe* machine, Op* instruction) {
  return ShouldSkipWrite(GetCursor(machine, instruction)) ? SkipWrite(machine, instruction) : NULL;
}

static Op* InterceptIndexInsert(Vdbe* machine, Op* instruction) {
  if (IsEndlessRecursion(machine, instruction)) return instruction + 1;
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  const bool is_transient = cursor->isEphemeral || cursor->eCurType == CURTYPE_SORTER;
  if (!HasUnknownField(&machine->aMem[instruction->p2],
                       is_transient ? 1 : cursor->pKeyInfo->nKeyField)) {
    return InterceptWrite(machine, instruction);
  }
  // An index does not use this flag. Here it marks that entries are missing.
  cursor->useRandomRowid = true;
  if (instruction->opcode == OP_IdxInsert) MarkDependentRead();
  LoadRootPage(cursor);
  return instruction + 1;
}

// The cursor that drives a loop keeps its row, because it could not find its position again beside
// missing pages. The loop reads the siblings that a deletion needs anyway.
static Op* InterceptDelete(Vdbe* machine, Op* instruction) {
  const VdbeCursor* const cursor = GetCursor(machine, instruction);
  if (HasUnknownRow(cursor)) return instruction + 1;
  const bool drives_loop = (instruction->p5 & OPFLAG_SAVEPOSITION) != 0 && !cursor->isEphemeral;
  if (!drives_loop && !ShouldSkipWrite(cursor)) return NULL;
  BtCursor* const tree = cursor->uc.pCursor;
  char last_byte;
  if (tree->eState == CURSOR_VALID &&
      sqlite3BtreePayload(tree, sqlite3BtreePayloadSize(tree) - 1, 1, &last_byte) != SQLITE_OK) {
    GuessOverflowPages(cursor);
  }
  return SkipWrite(machine, instruction);
}

static Op* InterceptSort(Vdbe* machine, Op* instruction) {
  if (!GetCursor(machine, instruction)->useRandomRowid) return NULL;
  // If an index provides the first terms of the order, a subroutine sorts each run of rows. An
  // empty run would end the query.
  Op* const end = GetTarget(machine, instruction);
  const bool follows_loop = (end[-2].opcode == OP_Next || end[-2].opcode == OP_SorterNext) &&
                            end[-2].p1 == instruction->p1;
  if (follows_loop && end[-1].opcode == OP_Return) return end - 1;
  // The first rows of an incomplete sort with a LIMIT are not the real ones.
  return instruction->opcode == OP_Sort ? end : NULL;
}

static const Mem** FindAggregate(const Mem* accumulator) {
  for (int index = 0; index < kMaxUnknownAggregateCount; ++index) {
    if (unknown_aggregates[index] == accumulator) return &unknown_aggregates[index];
  }
  return NULL;
}

static Op* InterceptAggregateStep(Vdbe* machine, Op* instruction) {
  if (GetRowCertainty() == kCertainRow &&
      !HasUnknownRegister(machine, instruction->p2, instruction->p5)) {
    return NULL;
  }
  const Mem* const accumulator = &machine->aMem[instruction->p3];
  const Mem** const entry = FindAggregate(accumulator) ?: FindAggregate(NULL);
  if (entry != NULL) *entry = accumulator;
  return instruction + 1;
}

static Op* InterceptAggregateResult(Vdbe* machine, Op* instruction) {
  const Mem** const entry = FindAggregate(&machine->aMem[instruction->p1]);
  if (entry == NULL) return NULL;
  *entry = NULL;
  return SetUnknown(machine, instruction, instruction->p1);
}

// A nested statement, such as one of a virtual table, fails instead of returning unknown values.
static Op* InterceptHalt(Vdbe* machine, Op* instruction) {
  // Unlike SQLITE_IOERR, this code does not roll the transaction back.
  enum { kIncompleteCode = SQLITE_EMPTY };
  const bool is_violation = instruction->p1 != SQLITE_OK && instruction->p1 != kIncompleteCode;
  if (is_violation) return instruction + 1;
  if (machine->pFrame != NULL) return NULL;
  instruction->p1 = machine == incomplete_statement ? kIncompleteCode : SQLITE_OK;
  instruction->p2 = OE_Fail;
  if (machine == incomplete_statement) incomplete_statement = NULL;
  return NULL;
}

// For the instructions whose registers SQLite's table of properties describes.
static Op* InterceptOperator(Vdbe* machine, Op* instruction) {
  const u8 flags = sqlite3OpcodeProperty[instruction->opcode];
  const Mem* const registers = machine->aMem;
  if (!((flags & OPFLG_IN1) && IsUnknown(&registers[instruction->p1])) &&
      !((flags & OPFLG_IN2) && IsUnknown(&registers[instruction->p2])) &&
      !((flags & OPFLG_IN3) && IsUnknown(&registers[instruction->p3]))) {
    return NULL;
  }
  if (flags & OPFLG_OUT2) return SetUnknown(machine, instruction, instruction->p2);
  if (flags & OPFLG_OUT3) return SetUnknown(machine, instruction, instruction->p3);
  if (flags & OPFLG_JUMP) return PredictCondition(machine, instruction, kAssumedCondition);
  return instruction + 1;
}

// Whether the instructions that a test for NULL skips compute a replacement, as in coalesce().
static bool SkipsReplacement(const Vdbe* machine, const Op* instruction) {
  const Op* const last = GetTarget(machine, instruction) - 1;
  const u8 flags = sqlite3OpcodeProperty[last->opcode];
  if ((flags & OPFLG_OUT2) || last->opcode == OP_Copy) return last->p2 == instruction->p1;
  return ((flags & OPFLG_OUT3) || last->opcode == OP_Column || last->opcode == OP_Function) &&
         last->p3 == instruction->p1;
}

// Whether a test for NULL only skips a search, whose key is rarely NULL.
static bool GuardsSearch(const Op* test) {
  enum { kMaxKeyInstructionCount = 6 };
  for (const Op* next = test + 1; next <= test + kMaxKeyInstructionCount; ++next) {
    if (next->opcode != OP_IsNull && (sqlite3OpcodeProperty[next->opcode] & OPFLG_JUMP))
      return next->opcode >= OP_SeekLT && next->opcode <= OP_SeekGT;
  }
  return false;
}

Op* InterceptInstruction(Vdbe* machine, Op* instruction) {
  ExpireAssumptions(machine, instruction);
  Op* const next = instruction + 1;
  const int p1 = instruction->p1;
  const int p2 = instruction->p2;
  const int p3 = instruction->p3;
  switch (instruction->opcode) {
    case OP_Column:
    case OP_VColumn:
      return InterceptColumn(machine, instruction);
    case OP_IdxRowid:
    case OP_RowData:
      return HasUnknownRow(machine->apCsr[p1]) ? SetUnknown(machine, instruction, p2) : NULL;
    case OP_Rowid:
      return InterceptRowid(machine, instruction);
    case OP_DeferredSeek:
      if (!HasUnknownRow(machine->apCsr[p1])) return NULL;
      DeferUnknownSeek(machine->apCsr[p1], machine->apCsr[p3]);
      return next;
    case OP_IdxGE:
    case OP_IdxGT:
    case OP_IdxLE:
    case OP_IdxLT:
      if (machine->apCsr[p1]->nullRow >= kUnknownPosition) return next;
      if (!HasUnknownRegister(machine, p3, instruction->p4.i)) return NULL;
      MarkDependentRead();
      return GetTarget(machine, instruction);
    case OP_Delete:
      return InterceptDelete(machine, instruction);
    case OP_IfNullRow:
      return HasUnknownRow(machine->apCsr[p1]) ? next : NULL;
    case OP_RowCell:
      // The next instruction inserts the cell.
      return HasUnknownRow(machine->apCsr[p2]) ? next + 1 : NULL;
    case OP_Next:
    case OP_Prev:
      return InterceptStep(machine, instruction);
    case OP_Sort:
    case OP_SorterSort:
      return InterceptSort(machine, instruction);
    case OP_Compare:
      // It ends a group, unless the next instruction finds the keys equal.
      if ((instruction->p5 & OPFLAG_PERMUTE) == 0 && next->p1 == next->p3 &&
          (HasUnknownRegister(machine, p1, p3) || HasUnknownRegister(machine, p2, p3))) {
        AssumeUntil(kAssumedCondition, instruction, GetTarget(machine, next));
      }
      return NULL;
    case OP_ResetSorter:
      machine->apCsr[p1]->useRandomRowid = false;
      return NULL;

    case OP_SeekRowid:
    case OP_NotExists:
      return HasUnknownRegister(machine, p3, 1) ? SkipSearch(machine, instruction) : NULL;
    case OP_Found:
    case OP_NotFound:
    case OP_NoConflict:
      if (instruction->p4.i == 0 && HasUnknownField(&machine->aMem[p3], SQLITE_MAX_COLUMN))
        return SkipSearch(machine, instruction);
      [[fallthrough]];
    case OP_SeekGE:
    case OP_SeekGT:
    case OP_SeekLE:
    case OP_SeekLT:
      return HasUnknownRegister(machine, p3, MAX(1, instruction->p4.i))
                 ? SkipSearch(machine, instruction)
                 : NULL;
    case OP_VFilter:
      return HasUnknownRegister(machine, p3 + 2, (int)machine->aMem[p3 + 1].u.i)
                 ? SkipSearch(machine, instruction)
                 : NULL;

    case OP_Insert:
      if (instruction->p5 & OPFLAG_PREFORMAT) return NULL;
      return HasUnknownRegister(machine, p2, 1) || HasUnknownRegister(machine, p3, 1) ||
                     IsEndlessRecursion(machine, instruction)
                 ? next
                 : InterceptWrite(machine, instruction);
    case OP_IdxInsert:
    case OP_SorterInsert:
      if (instruction->p5 & OPFLAG_PREFORMAT) return NULL;
      return InterceptIndexInsert(machine, instruction);
    case OP_IdxDelete:
      if (!HasUnknownRegister(machine, p2, p3)) return InterceptWrite(machine, instruction);
      LoadRootPage(machine->apCsr[p1]);
      return next;
    case OP_VUpdate:
      return HasUnknownRegister(machine, p3, MIN(p2, 2)) ? next : NULL;

    case OP_Function:
    case OP_PureFunc:
      return HasUnknownRegister(machine, p2, instruction->p4.pCtx->argc)
                 ? SetUnknown(machine, instruction, p3)
                 : NULL;
    case OP_IntCopy:
      return HasUnknownRegister(machine, p1, 1) ? SetUnknown(machine, instruction, p2) : NULL;
    case OP_AggStep:
    case OP_AggStep1:
    case OP_AggInverse:
      return InterceptAggregateStep(machine, instruction);
    case OP_AggFinal:
      return InterceptAggregateResult(machine, instruction);
    case OP_Filter:
      return HasUnknownRegister(machine, p3, instruction->p4.i) ? next : NULL;
    case OP_MustBeInt:
      return HasUnknownRegister(machine, p1, 1) ? next : NULL;
    case OP_IsNull:
      if (HasUnknownRegister(machine, p1, 1) && GuardsSearch(instruction))
        return PredictCondition(machine, instruction, kAssumedMatch);
      return InterceptOperator(machine, instruction);
    case OP_NotNull:
      if (HasUnknownRegister(machine, p1, 1) && SkipsReplacement(machine, instruction))
        return GetTarget(machine, instruction);
      return InterceptOperator(machine, instruction);

    case OP_Integer:
      // The result of EXISTS.
      if (next->opcode == OP_DecrJumpZero && GetRowCertainty() != kCertainRow)
        return SetUnknown(machine, instruction, p2);
      [[fallthrough]];
    case OP_Variable:
      RecordCounterStart(p2);
      return NULL;
    case OP_DecrJumpZero:
      return InterceptOperator(machine, instruction) ?: CountLimitRows(machine, instruction);
    case OP_IfNotZero:
      // It counts the rows that enter a sort with a LIMIT, and jumps while the sort has room.
      if (HasUnknownRegister(machine, p1, 1)) return InterceptOperator(machine, instruction);
      return CountLimitRows(machine, instruction) ? GetTarget(machine, instruction) : NULL;
    case OP_IfPos:
      // An integrity check would end after 100 unknown rows, which it reports as errors.
      if (instruction[-1].opcode == OP_ResultRow && next->opcode == OP_Halt)
        return GetTarget(machine, instruction);
      return InterceptOperator(machine, instruction) ?: CountOffsetRows(machine, instruction);
    case OP_ResultRow:
      if (machine == running_statement) return next;
      // That of a blob handle declares no column.
      if (!HasUnknownRegister(machine, p1, MAX(1, p2))) return NULL;
      incomplete_statement = machine;
      MarkDependentRead();
      return next;
    case OP_Halt:
      return InterceptHalt(machine, instruction);
    // Shortcuts that need a valid cursor, and the reporting of violated constraints.
    case OP_IfNoHope:
    case OP_SeekHit:
    case OP_SeekScan:
    case OP_FkCounter:
    case OP_FkCheck:
    case OP_HaltIfNull:
      return next;
    default:
      return InterceptOperator(machine, instruction);
  }
}

void SpeculateStatement(sqlite3_stmt* statement) {
  ClearAssumptions();
  while (StepStatement(statement, /*describes_row=*/false) == SQLITE_ROW) {
  }
  sqlite3_reset(statement);
}

void SpeculateCommit(void) {
  ClearAssumptions();
  if (sqlite3_txn_state(database, "main") != SQLITE_TXN_WRITE) return;
  MarkDependentRead();
  // FTS5 writes its index here.
  Vdbe error_holder = {.db = database};
  sqlite3VtabSync(database, &error_holder);
  // Shows the host which pages the commit would write.
  sqlite3_db_cacheflush(database);
}
