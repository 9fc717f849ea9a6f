// Finds the indexes whose entries a statement changes without assigning one of their columns.

#include "guest.h"

void MarkVirtualColumns(Table* table, int* changes) {
  for (bool has_progress = true; has_progress;) {
    has_progress = false;
    for (int column_index = 0; column_index < table->nCol; ++column_index) {
      Column* const column = &table->aCol[column_index];
      if (changes[column_index] == kUnchanged && (column->colFlags & COLFLAG_VIRTUAL) != 0 &&
          sqlite3ExprReferencesUpdatedColumn(sqlite3ColumnExpr(table, column), changes, false)) {
        changes[column_index] = kChanged;
        has_progress = true;
      }
    }
  }
}

bool UsesChangedColumn(const Index* index, int* changes) {
  for (int key_index = 0; key_index < index->nKeyCol; ++key_index) {
    Expr column = {.op = TK_COLUMN, .iColumn = index->aiColumn[key_index]};
    Expr* const key = column.iColumn == XN_EXPR ? index->aColExpr->a[key_index].pExpr : &column;
    if (sqlite3ExprReferencesUpdatedColumn(key, changes, false)) return true;
  }
  return sqlite3ExprReferencesUpdatedColumn(index->pPartIdxWhere, changes, false);
}

struct IdentifierSearch {
  Walker walker;
  const char* name;
  bool includes_strings;
};

// An identifier is a string, TRUE, FALSE or the rowid only while no column has its name.
static int FindShadowedIdentifier(Walker* walker, Expr* expression) {
  const struct IdentifierSearch* const search = (struct IdentifierSearch*)walker;
  const bool is_rowid =
      expression->op == TK_COLUMN && expression->iColumn < 0 && sqlite3IsRowid(search->name);
  const bool is_string = search->includes_strings && expression->op == TK_STRING &&
                         ExprHasProperty(expression, EP_DblQuoted);
  if (!is_rowid && !is_string && expression->op != TK_TRUEFALSE) return WRC_Continue;
  // A qualified name has lost its token.
  const char* const token = expression->u.zToken;
  return token == NULL || sqlite3StrICmp(token, search->name) == 0 ? WRC_Abort : WRC_Continue;
}

static bool HasShadowedIdentifier(Expr* expression, const char* name, bool includes_strings) {
  struct IdentifierSearch search = {
      {.xExprCallback = FindShadowedIdentifier}, name, includes_strings};
  return sqlite3WalkExpr(&search.walker, expression) == WRC_Abort;
}

static void CodeRefusalUnlessEmpty(Parse* parser, const Table* table, const char* message) {
  sqlite3NestedParse(parser, "SELECT raise(ABORT, %Q) FROM \"%w\".\"%w\"", message,
                     database->aDb[sqlite3SchemaToIndex(database, table->pSchema)].zDbSName,
                     table->zName);
}

// Whether a CHECK constraint or a generated column of `table` has such an identifier.
static bool DefinesShadowedIdentifier(Table* table, const char* name, bool includes_strings) {
  for (int index = 0; table->pCheck != NULL && index < table->pCheck->nExpr; ++index) {
    if (HasShadowedIdentifier(table->pCheck->a[index].pExpr, name, includes_strings)) return true;
  }
  for (Column* column = table->aCol; column < table->aCol + table->nCol; ++column) {
    if ((column->colFlags & COLFLAG_GENERATED) != 0 &&
        HasShadowedIdentifier(sqlite3ColumnExpr(table, column), name, includes_strings))
      return true;
  }
  return false;
}

void CheckNewColumnName(Parse* parser, Table* table, const char* name, bool is_rename) {
  if (sqlite3ColumnIndex(table, name) >= 0) return;
  int changes[table->nCol];
  for (int column_index = 0; column_index < table->nCol; ++column_index) {
    Column* const column = &table->aCol[column_index];
    const bool is_changed =
        (column->colFlags & COLFLAG_VIRTUAL) != 0 &&
        HasShadowedIdentifier(sqlite3ColumnExpr(table, column), name, !is_rename);
    changes[column_index] = is_changed ? kChanged : kUnchanged;
  }
  MarkVirtualColumns(table, changes);
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) {
    bool is_changed = UsesChangedColumn(index, changes) ||
                      HasShadowedIdentifier(index->pPartIdxWhere, name, !is_rename);
    for (int key_index = 0; key_index < index->nKeyCol; ++key_index) {
      if (index->aiColumn[key_index] != XN_EXPR) continue;
      Expr* const key = sqlite3ExprSkipCollate(index->aColExpr->a[key_index].pExpr);
      // RENAME COLUMN puts strings in single quotes, but a whole key in them is a column name.
      is_changed |= HasShadowedIdentifier(key, name, !is_rename || key->op == TK_STRING);
    }
    if (!is_changed) continue;
    char* const message = sqlite3MPrintf(
        database,
        "cannot name a column \"%s\": index %s uses that identifier as a string, a boolean or the "
        "rowid; drop the index, and create it again after ALTER TABLE",
        name, index->zName);
    CodeRefusalUnlessEmpty(parser, table, message);
    sqlite3DbFree(database, message);
    return;
  }
  if (!DefinesShadowedIdentifier(table, name, !is_rename)) return;
  char* const message = sqlite3MPrintf(
      database,
      "cannot name a column \"%s\": a CHECK constraint or generated column uses that identifier as "
      "a string, a boolean or the rowid; to keep a string, add the column under another name and "
      "rename it",
      name);
  CodeRefusalUnlessEmpty(parser, table, message);
  sqlite3DbFree(database, message);
}

bool CheckDroppedColumn(Parse* parser, Table* table, int dropped_index) {
  const char* const name = table->aCol[dropped_index].zCnName;
  if (!sqlite3IsRowid(name) && !sqlite3IsTrueOrFalse(name)) return true;
  int changes[table->nCol];
  for (int column_index = 0; column_index < table->nCol; ++column_index)
    changes[column_index] = column_index == dropped_index ? kChanged : kUnchanged;
  MarkVirtualColumns(table, changes);
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) {
    if (!UsesChangedColumn(index, changes)) continue;
    sqlite3ErrorMsg(parser, "cannot drop column \"%s\": index %s uses it", name, index->zName);
    parser->checkSchema = true;
    return false;
  }
  return true;
}
