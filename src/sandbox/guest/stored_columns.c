// An UPDATE computes every STORED column again, and can get another value from unassigned inputs:
// a JSON input has lost its subtype, or another build of SQLite has computed the old value.

#include "guest.h"

// Sets `changes` to kChanged for the STORED columns and the virtual columns that use one.
static void MarkRecomputedColumns(Table* table, int* changes) {
  for (int column_index = 0; column_index < table->nCol; ++column_index) {
    changes[column_index] =
        (table->aCol[column_index].colFlags & COLFLAG_STORED) != 0 ? kChanged : kUnchanged;
  }
  MarkVirtualColumns(table, changes);
}

bool DependsOnStoredColumn(const Index* index) {
  Table* const table = index->pTable;
  if ((table->tabFlags & TF_HasStored) == 0) return false;
  int changes[table->nCol];
  MarkRecomputedColumns(table, changes);
  return UsesChangedColumn(index, changes);
}

bool IsKeyOnlyRecomputed(const Index* index, int* changes) {
  return DependsOnStoredColumn(index) && !UsesChangedColumn(index, changes);
}

bool UsesStoredColumn(Table* table, Expr* expression) {
  if ((table->tabFlags & TF_HasStored) == 0) return false;
  int changes[table->nCol];
  MarkRecomputedColumns(table, changes);
  return sqlite3ExprReferencesUpdatedColumn(expression, changes, false);
}

// A parent key without column names is a primary key, which has no generated column.
static bool IsChildOrParentKey(Table* table, int column_index) {
  for (const FKey* key = table->u.tab.pFKey; key != NULL; key = key->pNextFrom) {
    for (int key_index = 0; key_index < key->nCol; ++key_index) {
      if (key->aCol[key_index].iFrom == column_index) return true;
    }
  }
  for (const FKey* key = sqlite3FkReferences(table); key != NULL; key = key->pNextTo) {
    for (int key_index = 0; key_index < key->nCol; ++key_index) {
      const char* const name = key->aCol[key_index].zCol;
      if (name != NULL && sqlite3ColumnIndex(table, name) == column_index) return true;
    }
  }
  return false;
}

void CodeRecomputedKeyCheck(Parse* parser, Table* table, int cursor, int new_row,
                            const int* changes) {
  if ((table->tabFlags & TF_HasStored) == 0 || (database->flags & SQLITE_ForeignKeys) == 0) return;
  Vdbe* const machine = parser->pVdbe;
  int recomputed[table->nCol];
  MarkRecomputedColumns(table, recomputed);
  for (int column = 0; column < table->nCol; ++column) {
    if (recomputed[column] == kUnchanged || changes[column] != kUnchanged ||
        !IsChildOrParentKey(table, column))
      continue;
    const int old_value = ++parser->nMem;
    sqlite3ExprCodeGetColumnOfTable(machine, table, cursor, column, old_value);
    const int comparison = sqlite3VdbeAddOp3(
        machine, OP_Eq, old_value, 0, new_row + sqlite3TableColumnToStorage(table, (i16)column));
    sqlite3VdbeChangeP5(machine, SQLITE_NULLEQ);
    char* const message = sqlite3MPrintf(
        database,
        "the UPDATE would change the generated column %s.%s, which a foreign key uses, without "
        "assigning any of its inputs; assign one too",
        table->zName, table->aCol[column].zCnName);
    sqlite3HaltConstraint(parser, SQLITE_CONSTRAINT, OE_Abort, message, P4_DYNAMIC, 0);
    sqlite3VdbeJumpHere(machine, comparison);
  }
}
