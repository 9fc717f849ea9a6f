// A child row references the parent row whose key equals its own after the parent's affinity.
// SQLite follows that rule when it searches for a parent, but not when it searches for children.

#include <math.h>

#include "guest.h"

bool has_noncanonical_child_key;

// The op2 of a CAST that only this file creates. The op2 of a parsed CAST is 0.
enum KeyOperation {
  kCopyKey = 1,
  kApplyTextAffinity,
  kApplyNumericAffinity,
  kParseNumber,
  kRecordNoncanonicalKey,
  kGetTextLowerBound,
};

// Returns the number that TEXT affinity converts to the argument, if there is one.
static void ParseNumber(sqlite3_context* context, int, sqlite3_value** arguments) {
  if (sqlite3_value_numeric_type(arguments[0]) == SQLITE_TEXT) {
    const char* const text = (const char*)sqlite3_value_text(arguments[0]);
    if (sqlite3_strnicmp(text, "Inf", 3) == 0) sqlite3_result_double(context, INFINITY);
    if (sqlite3_strnicmp(text, "-Inf", 4) == 0) sqlite3_result_double(context, -INFINITY);
  } else {
    sqlite3_result_value(context, arguments[0]);
  }
}

static void RecordNoncanonicalKey(sqlite3_context* context, int, sqlite3_value**) {
  has_noncanonical_child_key = true;
  sqlite3_result_int(context, true);
}

// A NULL result makes the range empty.
static void GetTextLowerBound(sqlite3_context* context, int, sqlite3_value**) {
  if (has_noncanonical_child_key) sqlite3_result_text(context, "", 0, SQLITE_STATIC);
}

// SQLite compares casts by type_name, not by op2. Each type_name has BLOB affinity.
static const struct KeyOperationDefinition {
  const char* type_name;
  char applied_affinity;
  FuncDef function;
} kKeyOperations[] = {
    [kCopyKey] = {"BLOB key copy"},
    [kApplyTextAffinity] = {"BLOB key string", SQLITE_AFF_TEXT},
    [kApplyNumericAffinity] = {"BLOB key numeric", SQLITE_AFF_NUMERIC},
    [kParseNumber] = {"BLOB key parse", 0, {.xSFunc = ParseNumber, .zName = "parse_number"}},
    [kRecordNoncanonicalKey] = {"BLOB key record",
                                0,
                                {.xSFunc = RecordNoncanonicalKey, .zName = "record_key"}},
    [kGetTextLowerBound] = {"BLOB key bound",
                            0,
                            {.xSFunc = GetTextLowerBound, .zName = "get_lower_bound"}},
};

int CodeKeyOperation(Parse* parser, const Expr* cast, int target) {
  const struct KeyOperationDefinition* const operation = &kKeyOperations[cast->op2];
  const int operand = operation->function.xSFunc == NULL ? target : ++parser->nMem;
  sqlite3ExprCode(parser, cast->pLeft, operand);
  if (operation->function.xSFunc != NULL)
    sqlite3VdbeAddFunctionCall(parser, 0, operand, target, 1, &operation->function, 0);
  if (operation->applied_affinity != 0)
    sqlite3VdbeAddOp4(parser->pVdbe, OP_Affinity, target, 1, 0, &operation->applied_affinity, 1);
  return target;
}

// The result has the collation of `key`, which it copies.
static Expr* CreateOperation(enum KeyOperation operation, const Expr* key) {
  Expr* const result = sqlite3Expr(database, TK_CAST, kKeyOperations[operation].type_name);
  sqlite3ExprAttachSubtrees(database, result, sqlite3ExprDup(database, key, 0), NULL);
  if (result != NULL) result->op2 = operation;
  return result;
}

// Consumes the operands of `column IN (first, second)` or `column BETWEEN first AND second`.
static Expr* CreateListComparison(Parse* parser, Expr* column, int token, Expr* first,
                                  Expr* second) {
  ExprList* const values =
      sqlite3ExprListAppend(parser, sqlite3ExprListAppend(parser, NULL, first), second);
  Expr* const comparison = sqlite3PExpr(parser, token, column, NULL);
  if (comparison == NULL) {
    sqlite3ExprListDelete(database, values);
    return NULL;
  }
  comparison->x.pList = values;
  sqlite3ExprSetHeightAndFlags(parser, comparison);
  return comparison;
}

// Returns a condition that can use an index of `child`, and holds at least for each matching row.
// An index search applies the child's affinity to the register of its key, so it gets a copy.
static Expr* CreateSearchCondition(Parse* parser, Column* parent_column, const Expr* parent,
                                   const Expr* child, bool is_action) {
  if (parent_column->affinity == SQLITE_AFF_BLOB) {
    return sqlite3PExpr(parser, TK_EQ, CreateOperation(kCopyKey, parent),
                        sqlite3ExprDup(database, child, 0));
  }
  if (parent_column->affinity == SQLITE_AFF_TEXT) {
    Expr* const column =
        sqlite3ExprAddCollateString(parser, sqlite3ExprDup(database, child, 0),
                                    sqlite3ColumnColl(parent_column) ?: sqlite3StrBINARY);
    return CreateListComparison(parser, column, TK_IN, CreateOperation(kCopyKey, parent),
                                CreateOperation(kParseNumber, parent));
  }
  // No index finds all noncanonical forms of a number, such as '05' and '5.0'. The count of the
  // children precedes the action and visits each row. Only if it finds such a key does the action
  // read the range of all texts that can be numbers. An OR with a COLLATE would use no index.
  Expr* const key =
      sqlite3PExpr(parser, TK_UPLUS, CreateOperation(kApplyNumericAffinity, parent), NULL);
  Expr* const is_canonical = sqlite3PExpr(parser, TK_EQ, key, sqlite3ExprDup(database, child, 0));
  Expr* const fallback =
      is_action ? CreateListComparison(parser, sqlite3ExprDup(database, child, 0), TK_BETWEEN,
                                       CreateOperation(kGetTextLowerBound, parent),
                                       sqlite3Expr(database, TK_STRING, ":"))
                : CreateOperation(kRecordNoncanonicalKey, child);
  return sqlite3PExpr(parser, TK_OR, is_canonical, fallback);
}

Expr* ApplyParentAffinity(Parse* parser, Expr* equality, const Index* parent_key, int key_index,
                          const Column* child_column, bool is_action) {
  if (equality == NULL || parent_key == NULL) return equality;
  Column* const parent_column = &parent_key->pTable->aCol[parent_key->aiColumn[key_index]];
  const int affinity = MIN(parent_column->affinity, SQLITE_AFF_NUMERIC);
  if (affinity == MIN(child_column->affinity, SQLITE_AFF_NUMERIC)) return equality;

  enum KeyOperation conversion = kCopyKey;
  if (affinity == SQLITE_AFF_TEXT) conversion = kApplyTextAffinity;
  if (affinity == SQLITE_AFF_NUMERIC) conversion = kApplyNumericAffinity;
  const Expr* const parent = equality->pLeft;
  const Expr* const child = equality->pRight;
  Expr* const filter = sqlite3PExpr(parser, TK_EQ, CreateOperation(kCopyKey, parent),
                                    CreateOperation(conversion, child));
  Expr* const search = CreateSearchCondition(parser, parent_column, parent, child, is_action);
  sqlite3ExprDelete(database, equality);
  return sqlite3PExpr(parser, TK_AND, filter, search);
}
