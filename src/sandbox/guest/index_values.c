// Makes a computed value the same whether a write computes it from its registers, a scan computes
// it from the stored row, or a query reads it from an index.

#include "guest.h"

bool codes_stored_values;
const int* changed_columns;

int CodeStoredValue(Parse* parser, const Column* column, int source, int target) {
  Vdbe* const machine = parser->pVdbe;
  sqlite3VdbeAddOp2(machine, OP_SCopy, source, target);
  // With P2, it also calls ConvertToStoredValue().
  sqlite3VdbeAddOp2(machine, OP_ClrSubtype, target, column->affinity);
  return target;
}

void ConvertToStoredValue(sqlite3_value* value, int affinity) {
  // Functions read a BLOB as text in its encoding.
  if ((value->flags & MEM_Blob) != 0) value->enc = ENC(database);
  if ((value->flags & MEM_IntReal) != 0) MemSetTypeFlag(value, MEM_Int);
  if ((value->flags & MEM_Int) != 0 && affinity == SQLITE_AFF_REAL) sqlite3VdbeMemRealify(value);
}

bool HasRealDefault(Table* table, Column* column) {
  // Only a column that ALTER TABLE has added can be missing from a row.
  if (column->affinity != SQLITE_AFF_BLOB ||
      (column->colFlags & (COLFLAG_GENERATED | COLFLAG_PRIMKEY | COLFLAG_UNIQUE)) != 0)
    return false;
  const Expr* value = sqlite3ColumnExpr(table, column);
  while (value != NULL && (value->op == TK_SPAN || value->op == TK_UPLUS || value->op == TK_UMINUS))
    value = value->pLeft;
  return value != NULL && value->op == TK_FLOAT;
}

static int FindAmbiguousColumn(Walker* walker, Expr* expression) {
  if (expression->op != TK_COLUMN || expression->iColumn < 0) return WRC_Continue;
  Table* const table = walker->u.pTab;
  Column* const column = &table->aCol[expression->iColumn];
  if (HasRealDefault(table, column)) return WRC_Abort;
  const bool is_in_virtual_column = walker->walkerDepth > 0;
  if (column->affinity == SQLITE_AFF_REAL &&
      (is_in_virtual_column || (column->colFlags & COLFLAG_GENERATED) != 0))
    return WRC_Abort;
  if ((column->colFlags & COLFLAG_VIRTUAL) == 0) return WRC_Continue;
  // Virtual columns can refer to each other in a loop, so only one level is inspected.
  if (is_in_virtual_column) return WRC_Abort;
  Walker nested = {.xExprCallback = FindAmbiguousColumn, .walkerDepth = 1, .u.pTab = table};
  return sqlite3WalkExpr(&nested, sqlite3ColumnExpr(table, column));
}

bool HasAmbiguousNumericType(const Index* index, int key_index) {
  Walker walker = {.xExprCallback = FindAmbiguousColumn, .u.pTab = index->pTable};
  Expr column = {.op = TK_COLUMN, .iColumn = index->aiColumn[key_index]};
  return sqlite3WalkExpr(&walker, column.iColumn == XN_EXPR ? index->aColExpr->a[key_index].pExpr
                                                            : &column) == WRC_Abort;
}

bool StoresExpressionValue(const Index* index, int key_index) {
  const int column_index = index->aiColumn[key_index];
  if (column_index >= 0) {
    // The entry of a virtual column has its expression's value after the column's affinity.
    Column* const column = &index->pTable->aCol[column_index];
    const Expr* const expression = sqlite3ColumnExpr(index->pTable, column);
    if (column->affinity >= SQLITE_AFF_NUMERIC &&
        sqlite3ExprAffinity(expression) != SQLITE_AFF_INTEGER)
      return false;
  }
  return !HasAmbiguousNumericType(index, key_index);
}

void RequoteIndexStrings(Parse* parser, const Table* table, const Column* column) {
  const char* const schema_name =
      database->aDb[sqlite3SchemaToIndex(database, table->pSchema)].zDbSName;
  sqlite3NestedParse(parser,
                     "UPDATE \"%w\".sqlite_master SET sql = sqlite_rename_quotefix(%Q, sql) "
                     "WHERE type = 'index' AND tbl_name = %Q COLLATE NOCASE "
                     "AND instr(lower(sql), lower('\"%q\"'))",
                     schema_name, schema_name, table->zName, column->zCnName);
}
