// Compares an index with the sorted entries that its table yields. Unlike integrity_check, this
// reads both B-trees in order, and evaluates only what the index needs.

#include "guest.h"

static void CodeResult(Parse* parser, const char* message) {
  const int result = ++parser->nMem;
  sqlite3VdbeLoadString(parser->pVdbe, result, message);
  sqlite3VdbeAddOp2(parser->pVdbe, OP_ResultRow, result, 1);
  sqlite3VdbeAddOp0(parser->pVdbe, OP_Halt);
}

// Returns the cursor of the sorter.
static int CodeSortedEntries(Parse* parser, Index* index) {
  Vdbe* const machine = parser->pVdbe;
  const int table = parser->nTab++;
  const int sorter = parser->nTab++;
  const int record = ++parser->nMem;
  sqlite3VdbeAddOp1(machine, OP_SorterOpen, sorter);
  sqlite3VdbeSetP4KeyInfo(parser, index);
  sqlite3OpenTable(parser, table, 0, index->pTable, OP_OpenRead);
  const int loop = sqlite3VdbeAddOp1(machine, OP_Rewind, table);
  int excluded_label = 0;
  sqlite3GenerateIndexKey(parser, index, table, record, 0, &excluded_label, NULL, 0);
  sqlite3VdbeAddOp2(machine, OP_SorterInsert, sorter, record);
  sqlite3ResolvePartIdxLabel(parser, excluded_label);
  sqlite3VdbeAddOp2(machine, OP_Next, table, loop + 1);
  sqlite3VdbeJumpHere(machine, loop);
  return sorter;
}

static void CodeComparison(Parse* parser, Index* index) {
  Vdbe* const machine = parser->pVdbe;
  const int sorter = CodeSortedEntries(parser, index);
  const int expected = parser->nTab++;
  const int stored = parser->nTab++;
  const int record = ++parser->nMem;
  const int expected_value = ++parser->nMem;
  const int stored_value = ++parser->nMem;
  const int mismatch_label = sqlite3VdbeMakeLabel(parser);
  const int empty_label = sqlite3VdbeMakeLabel(parser);
  const int entry_label = sqlite3VdbeMakeLabel(parser);
  const int end_label = sqlite3VdbeMakeLabel(parser);
  sqlite3VdbeAddOp3(machine, OP_OpenPseudo, expected, record, index->nColumn);
  sqlite3VdbeAddOp3(machine, OP_OpenRead, stored, (int)index->tnum, 0);
  sqlite3VdbeSetP4KeyInfo(parser, index);
  sqlite3VdbeAddOp2(machine, OP_Rewind, stored, empty_label);
  sqlite3VdbeAddOp2(machine, OP_SorterSort, sorter, mismatch_label);

  sqlite3VdbeResolveLabel(machine, entry_label);
  sqlite3VdbeAddOp3(machine, OP_SorterData, sorter, record, expected);
  for (int column = 0; column < index->nColumn; ++column) {
    sqlite3VdbeAddOp3(machine, OP_Column, expected, column, expected_value);
    sqlite3VdbeAddOp3(machine, OP_Column, stored, column, stored_value);
    sqlite3VdbeAddOp3(machine, OP_Ne, expected_value, mismatch_label, stored_value);
    sqlite3VdbeChangeP5(machine, SQLITE_NULLEQ);
  }
  sqlite3VdbeAddOp2(machine, OP_SorterNext, sorter, sqlite3VdbeCurrentAddr(machine) + 3);
  sqlite3VdbeAddOp2(machine, OP_Next, stored, mismatch_label);
  sqlite3VdbeGoto(machine, end_label);
  // The sorter has another entry. It must differ from the previous one if the index is unique.
  if (IsUniqueIndex(index)) {
    // SQLite resolves no label in this instruction.
    const int comparison =
        sqlite3VdbeAddOp4Int(machine, OP_SorterCompare, sorter, 0, record, index->nKeyCol);
    CodeResult(parser, "it is unique, but has duplicate keys");
    sqlite3VdbeJumpHere(machine, comparison);
  }
  sqlite3VdbeAddOp2(machine, OP_Next, stored, entry_label);
  sqlite3VdbeResolveLabel(machine, mismatch_label);
  CodeResult(parser, "its entries do not match the rows");

  sqlite3VdbeResolveLabel(machine, empty_label);
  sqlite3VdbeAddOp2(machine, OP_SorterSort, sorter, end_label);
  sqlite3VdbeGoto(machine, mismatch_label);
  sqlite3VdbeResolveLabel(machine, end_label);
}

// The rows are its entries, so only their order can be wrong.
static void CodeOrderCheck(Parse* parser, Index* index) {
  Vdbe* const machine = parser->pVdbe;
  const int cursor = parser->nTab++;
  const int previous_key = parser->nMem + 1;
  parser->nMem += index->nKeyCol;
  const int end_label = sqlite3VdbeMakeLabel(parser);
  sqlite3OpenTable(parser, cursor, 0, index->pTable, OP_OpenRead);
  const int loop = 1 + sqlite3VdbeAddOp2(machine, OP_Rewind, cursor, end_label);
  for (int column = 0; column < index->nKeyCol; ++column)
    sqlite3VdbeAddOp3(machine, OP_Column, cursor, column, previous_key + column);
  sqlite3VdbeAddOp2(machine, OP_Next, cursor, sqlite3VdbeCurrentAddr(machine) + 2);
  sqlite3VdbeGoto(machine, end_label);
  sqlite3VdbeAddOp4Int(machine, OP_IdxGT, cursor, loop, previous_key, index->nKeyCol);
  CodeResult(parser, "its rows are not in order");
  sqlite3VdbeResolveLabel(machine, end_label);
}

void CodeIndexComparison(Parse* parser, const char* index_name) {
  Index* const index = sqlite3FindIndex(database, index_name, "main");
  if (index == NULL) {
    sqlite3ErrorMsg(parser, "no such index: %s", index_name);
    return;
  }
  sqlite3CodeVerifySchema(parser, 0);
  parser->okConstFactor = 0;
  if (index->bHasExpr || index->pPartIdxWhere != NULL || ClassifyIndex(index) != 0)
    (IsStoredTable(index) ? CodeOrderCheck : CodeComparison)(parser, index);
  CodeResult(parser, "ok");
}
