// An UPDATE computes its new row before REPLACE deletes the conflicting rows. It must not overwrite
// what the foreign key actions or triggers of those deletions then write to the same row.
// Such writes can also invalidate the uniqueness checks that precede a deletion.

#include "guest.h"

static bool MayReplaceRows(const Table* table, int conflict_resolution) {
  if (conflict_resolution != OE_Default) return conflict_resolution == OE_Replace;
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) {
    if (index->onError == OE_Replace) return true;
  }
  return table->keyConf == OE_Replace;
}

static int CodeRowCopy(Parse* parser, Table* table, int cursor) {
  const int row = parser->nMem + 1;
  parser->nMem += table->nCol;
  for (int column = 0; column < table->nCol; ++column) {
    if ((table->aCol[column].colFlags & COLFLAG_GENERATED) != 0)
      sqlite3VdbeAddOp2(parser->pVdbe, OP_Null, 0, row + column);
    else
      sqlite3ExprCodeGetColumnOfTable(parser->pVdbe, table, cursor, column, row + column);
  }
  return row;
}

int CodeRowSnapshot(Parse* parser, Table* table, int cursor, int conflict_resolution) {
  const bool may_run_actions =
      (database->flags & SQLITE_RecTriggers) != 0 ||
      ((database->flags & SQLITE_ForeignKeys) != 0 && sqlite3FkReferences(table) != NULL);
  if (!may_run_actions || !MayReplaceRows(table, conflict_resolution)) return 0;
  return CodeRowCopy(parser, table, cursor);
}

void CodeRowSnapshotCheck(Parse* parser, Table* table, int cursor, int snapshot,
                          const int* changes) {
  if (snapshot == 0) return;
  Vdbe* const machine = parser->pVdbe;
  const int row = CodeRowCopy(parser, table, cursor);
  const int failure_label = sqlite3VdbeMakeLabel(parser);
  for (int column = 0; column < table->nCol; ++column) {
    const int comparison = sqlite3VdbeAddOp3(machine, OP_Eq, snapshot + column, 0, row + column);
    sqlite3VdbeChangeP5(machine, SQLITE_NULLEQ);
    if (changes[column] < 0) {
      sqlite3VdbeGoto(machine, failure_label);
    } else {
      // The assignment applies, unless the outdated value could cancel a counted violation.
      for (int is_deferred = 0; is_deferred <= 1; ++is_deferred) {
        sqlite3VdbeAddOp2(machine, OP_FkIfZero, is_deferred, sqlite3VdbeCurrentAddr(machine) + 2);
        sqlite3VdbeGoto(machine, failure_label);
      }
    }
    sqlite3VdbeJumpHere(machine, comparison);
  }
  const int success_jump = sqlite3VdbeAddOp0(machine, OP_Goto);
  sqlite3VdbeResolveLabel(machine, failure_label);
  char* const message = sqlite3MPrintf(
      database,
      "cannot update a row of %s that a foreign key action or trigger of REPLACE has changed; "
      "delete the conflicting row first",
      table->zName);
  sqlite3MultiWrite(parser);
  sqlite3HaltConstraint(parser, SQLITE_CONSTRAINT, OE_Abort, message, P4_DYNAMIC, 0);
  sqlite3VdbeJumpHere(machine, success_jump);
}

void CodeReplacedRowExemption(Parse* parser, int cursor, int rowid_register, int success_label) {
  const int conflicting_rowid = ++parser->nMem;
  sqlite3VdbeAddOp2(parser->pVdbe, OP_IdxRowid, cursor, conflicting_rowid);
  sqlite3VdbeAddOp3(parser->pVdbe, OP_Eq, conflicting_rowid, success_label, rowid_register);
  sqlite3VdbeChangeP5(parser->pVdbe, SQLITE_NOTNULL);
}

// The same for a WITHOUT ROWID table, whose columns follow register `row`.
static void CodePrimaryKeyExemption(Parse* parser, Index* index, int cursor, int row,
                                    int success_label) {
  Vdbe* const machine = parser->pVdbe;
  const Index* const primary_key = sqlite3PrimaryKeyIndex(index->pTable);
  const int conflicting_value = ++parser->nMem;
  const int mismatch_label = sqlite3VdbeMakeLabel(parser);
  for (int key_index = 0; key_index < primary_key->nKeyCol; ++key_index) {
    const int column = primary_key->aiColumn[key_index];
    sqlite3VdbeAddOp3(machine, OP_Column, cursor, sqlite3TableColumnToIndex(index, column),
                      conflicting_value);
    sqlite3VdbeAddOp4(machine, OP_Ne, conflicting_value, mismatch_label,
                      row + 1 + sqlite3TableColumnToStorage(index->pTable, (i16)column),
                      (char*)sqlite3LocateCollSeq(parser, primary_key->azColl[key_index]),
                      P4_COLLSEQ);
  }
  sqlite3VdbeGoto(machine, success_label);
  sqlite3VdbeResolveLabel(machine, mismatch_label);
}

void CodeUniquenessRecheck(Parse* parser, Table* table, int first_cursor,
                           const int* record_registers, int old_row) {
  Vdbe* const machine = parser->pVdbe;
  int position = 0;
  for (Index* index = table->pIndex; index != NULL; index = index->pNext, ++position) {
    const int record = record_registers[position];
    if (!IsUniqueIndex(index) || record == 0) continue;
    const int cursor = first_cursor + position;
    const int success_label = sqlite3VdbeMakeLabel(parser);
    if (index->pPartIdxWhere != NULL) sqlite3VdbeAddOp2(machine, OP_IsNull, record, success_label);
    sqlite3VdbeAddOp4Int(machine, OP_NoConflict, cursor, success_label, record + 1, index->nKeyCol);
    if (old_row != 0 && HasRowid(table)) {
      CodeReplacedRowExemption(parser, cursor, old_row, success_label);
    } else if (old_row != 0) {
      CodePrimaryKeyExemption(parser, index, cursor, old_row, success_label);
    }
    sqlite3UniqueConstraint(parser, OE_Abort, index);
    sqlite3VdbeResolveLabel(machine, success_label);
  }
}
