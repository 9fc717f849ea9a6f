// Classifies an index by what its entries depend on, besides the rows of its table.

#include "guest.h"

// A literal of at most 32 bits.
static bool IsSmallInteger(const Expr* expression) {
  if (expression->op == TK_UMINUS) expression = expression->pLeft;
  return expression->op == TK_INTEGER && ExprHasProperty(expression, EP_IntValue);
}

// Versions of SQLite differ in how they format and parse floating-point numbers.
static bool MayBeReal(const Table* table, const Expr* expression) {
  if (expression->op == TK_COLLATE) return MayBeReal(table, expression->pLeft);
  if (expression->op == TK_COLUMN)
    return expression->iColumn >= 0 && table->aCol[expression->iColumn].affinity != SQLITE_AFF_TEXT;
  return expression->op != TK_STRING && expression->op != TK_NULL && !IsSmallInteger(expression) &&
         expression->op != TK_CONCAT;
}

// Whether it can yield a floating-point number without an affinity.
static bool ComputesReal(const Table* table, const Expr* expression) {
  switch (expression->op) {
    case TK_CASE:
    case TK_FLOAT:
    case TK_INTEGER:
    case TK_MINUS:
    case TK_PLUS:
    case TK_REM:
    case TK_SLASH:
    case TK_STAR:
    case TK_UMINUS:
    case TK_UPLUS:
      return MayBeReal(table, expression);
    case TK_IN:
      for (int index = 0; expression->x.pList != NULL && index < expression->x.pList->nExpr;
           ++index) {
        if (MayBeReal(table, expression->x.pList->a[index].pExpr)) return true;
      }
      return false;
    default:
      return false;
  }
}

static int ClassifyCollation(const char* name) {
  return name == NULL || sqlite3StrICmp(name, sqlite3StrBINARY) == 0 ? 0 : kUsesRedefinableName;
}

static int ClassifyColumn(Table* table, int column_index) {
  if (column_index < 0) return 0;
  Column* const column = &table->aCol[column_index];
  if ((column->colFlags & COLFLAG_VIRTUAL) != 0) return kUsesVirtualColumn;
  // An UPDATE in another build can change a STORED column without its index.
  if ((column->colFlags & COLFLAG_STORED) != 0) return kDependsOnVersion | kUsesAmbiguousDefault;
  return HasAmbiguousDefault(table, column) ? kUsesAmbiguousDefault : 0;
}

// The other math functions are exact.
static bool IsMathLibraryFunction(const char* name) {
  static const char* const kNames[] = {"acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh",
                                       "cos",  "cosh",  "exp",  "ln",    "log",  "log10", "log2",
                                       "pow",  "power", "sin",  "sinh",  "tan",  "tanh"};
  for (int index = 0; index < ArraySize(kNames); ++index) {
    if (sqlite3StrICmp(name, kNames[index]) == 0) return true;
  }
  return false;
}

static int ClassifyCall(const Expr* call) {
  const int argument_count = call->x.pList == NULL ? 0 : call->x.pList->nExpr;
  int flags = kUsesRedefinableName;
  if (sqlite3FindFunction(database, call->u.zToken, argument_count, ENC(database), 0) == NULL)
    flags |= kUsesUnknownFunction;
  if (sqlite3StrICmp(call->u.zToken, "like") == 0 || sqlite3StrICmp(call->u.zToken, "glob") == 0)
    flags |= kUsesLike;
  if (IsMathLibraryFunction(call->u.zToken)) flags |= kUsesMathLibrary;
  // Before level 4, the header cannot show that this build has computed the entries.
  if (IsExtensionFunction(call->u.zToken))
    flags |= kUsesMathLibrary | (shared_state.may_have_older_nodes ? kUsesUnknownFunction : 0);
  return flags;
}

static int ClassifyExpression(Walker* walker, Expr* expression) {
  Table* const table = walker->u.pTab;
  if (ComputesReal(table, expression)) walker->eCode |= kComputesReal;
  if (expression->op == TK_COLUMN && !MayBeReal(table, expression))
    walker->eCode |= kUsesTextColumn;
  if (expression->op == TK_FUNCTION) {
    walker->eCode |= ClassifyCall(expression);
  } else if (expression->op == TK_COLLATE) {
    walker->eCode |= ClassifyCollation(expression->u.zToken);
  } else if (expression->op == TK_COLUMN && expression->iColumn >= 0) {
    walker->eCode |= ClassifyColumn(table, expression->iColumn) |
                     ClassifyCollation(sqlite3ColumnColl(&table->aCol[expression->iColumn]));
  } else if (expression->op == TK_CAST ||
             (expression->op == TK_CONCAT &&
              (MayBeReal(table, expression->pLeft) || MayBeReal(table, expression->pRight)))) {
    walker->eCode |= kDependsOnVersion;
  }
  return WRC_Continue;
}

// Virtual columns can refer to each other, so this covers all of them.
static void ClassifyVirtualColumns(Walker* walker) {
  Table* const table = walker->u.pTab;
  const int unknown_function_flag = walker->eCode & kUsesUnknownFunction;
  for (int index = 0; index < table->nCol; ++index) {
    if (ClassifyColumn(table, index) != kUsesVirtualColumn) continue;
    Column* const column = &table->aCol[index];
    Expr* const expression = sqlite3ColumnExpr(table, column);
    if (expression == NULL) continue;
    sqlite3WalkExpr(walker, expression);
    // The affinity converts between text and numbers.
    if (column->affinity > SQLITE_AFF_TEXT ||
        (column->affinity == SQLITE_AFF_TEXT && MayBeReal(table, expression)))
      walker->eCode |= kDependsOnVersion;
  }
  // The index may not need the column that calls it.
  walker->eCode = (walker->eCode & ~kUsesUnknownFunction) | unknown_function_flag;
}

int ClassifyIndex(const Index* index) {
  Walker walker = {.xExprCallback = ClassifyExpression, .u.pTab = index->pTable};
  sqlite3WalkExprList(&walker, index->aColExpr);
  sqlite3WalkExpr(&walker, index->pPartIdxWhere);
  // The keys end with the primary key of a WITHOUT ROWID table.
  const int key_count = IsPrimaryKeyIndex(index) ? index->nKeyCol : index->nColumn;
  for (int key_index = 0; key_index < key_count; ++key_index) {
    walker.eCode |= ClassifyColumn(index->pTable, index->aiColumn[key_index]) |
                    ClassifyCollation(index->azColl[key_index]);
  }
  if ((walker.eCode & kUsesVirtualColumn) != 0) ClassifyVirtualColumns(&walker);
  // A comparison with a TEXT column formats the number.
  if ((walker.eCode & kUsesTextColumn) != 0 && (walker.eCode & kComputesReal) != 0)
    walker.eCode |= kDependsOnVersion;
  return walker.eCode & ~(kUsesVirtualColumn | kUsesTextColumn | kComputesReal);
}
