// Makes a computed value the same whether a write computes it from its registers, a scan computes
// it from the stored row, or a query reads it from an index.

#include <float.h>

#include "guest.h"

bool codes_stored_values;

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

void CodeRealConversion(Parse* parser, int target) {
  // With P2, it leaves an INTEGER unchanged.
  sqlite3VdbeAddOp2(parser->pVdbe, OP_RealAffinity, target, true);
}

void CodeVirtualRealConversion(Parse* parser, const Expr* reference, int target) {
  const Table* const table = reference->y.pTab;
  // Index keys and generated columns, for which iSelfTab is set, must keep their stored values.
  if (parser->iSelfTab != 0 || reference->iColumn < 0 ||
      (table->aCol[reference->iColumn].colFlags & COLFLAG_VIRTUAL) == 0)
    return;
  // An untyped virtual column can return the value of another one.
  for (const Column* column = table->aCol; column < table->aCol + table->nCol; ++column) {
    if ((column->colFlags & COLFLAG_VIRTUAL) != 0 && column->affinity == SQLITE_AFF_REAL) {
      CodeRealConversion(parser, target);
      return;
    }
  }
}

bool HasAmbiguousDefault(Table* table, Column* column) {
  // Only a column that ALTER TABLE has added can be missing from a row.
  if ((column->colFlags & (COLFLAG_GENERATED | COLFLAG_PRIMKEY | COLFLAG_UNIQUE)) != 0)
    return false;
  const Expr* value = sqlite3ColumnExpr(table, column);
  while (value != NULL &&
         (value->op == TK_SPAN || value->op == TK_UPLUS || value->op == TK_UMINUS)) {
    // Versions format a negated real differently. This one parses -(+1.50) as -1.50.
    if (value->op == TK_UMINUS && column->affinity == SQLITE_AFF_TEXT &&
        !ExprHasProperty(value->pLeft, EP_IntValue))
      return true;
    value = value->pLeft;
  }
  if (value == NULL) return false;
  const bool is_real = column->affinity == SQLITE_AFF_REAL;
  switch (value->op) {
    case TK_FLOAT:
      return column->affinity == SQLITE_AFF_BLOB;
    case TK_TRUEFALSE:
      return column->affinity == SQLITE_AFF_TEXT;
    case TK_INTEGER:
      return !ExprHasProperty(value, EP_IntValue) && (is_real || value->u.zToken[0] == '0');
    case TK_STRING:
      return is_real && strlen(value->u.zToken) > DBL_DIG;
    default:
      return value->op == TK_CAST;
  }
}

static int FindAmbiguousColumn(Walker* walker, Expr* expression) {
  if (expression->op != TK_COLUMN || expression->iColumn < 0) return WRC_Continue;
  Table* const table = walker->u.pTab;
  Column* const column = &table->aCol[expression->iColumn];
  if (HasAmbiguousDefault(table, column)) return WRC_Abort;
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

// Whether its result is never just the register of an operand.
static bool ComputesNewValue(const Expr* expression) {
  if (expression->op != TK_FUNCTION) {
    return expression->op == TK_PLUS || expression->op == TK_MINUS || expression->op == TK_STAR ||
           expression->op == TK_SLASH;
  }
  const ExprList* const arguments = expression->x.pList;
  const FuncDef* const function = sqlite3FindFunction(
      database, expression->u.zToken, arguments == NULL ? 0 : arguments->nExpr, ENC(database), 0);
  return function != NULL && (function->funcFlags & SQLITE_FUNC_INLINE) == 0;
}

bool StoresExpressionValue(const Index* index, int key_index) {
  const int column_index = index->aiColumn[key_index];
  if (column_index >= 0) {
    // The entry of a virtual column has its expression's value after the column's affinity.
    Column* const column = &index->pTable->aCol[column_index];
    Expr* const expression = sqlite3ColumnExpr(index->pTable, column);
    if (column->affinity >= SQLITE_AFF_NUMERIC &&
        sqlite3ExprAffinity(expression) != SQLITE_AFF_INTEGER)
      return false;
    // REINDEX omits the conversion of a REAL input only if that is the key's last instruction.
    if (ComputesNewValue(expression)) {
      Walker walker = {.xExprCallback = FindAmbiguousColumn, .u.pTab = index->pTable};
      return sqlite3WalkExpr(&walker, expression) != WRC_Abort;
    }
  }
  return !HasAmbiguousNumericType(index, key_index);
}
