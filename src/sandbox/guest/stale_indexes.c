// An index whose keys or rows depend on SQL functions is stale unless the file header has this
// build's kFunctionRevision. Queries do not use it (docs/sql.md, "Computed indexes").

#include "guest.h"

static_assert(SQLITE_VERSION_NUMBER / 1000 == 3053,
              "another SQLite can compute other index keys: increment kFunctionRevision");

enum { kIsComputed = 1, kHasUnknownFunction = 2 };

static bool IsVirtualColumn(const Table* table, int column_index) {
  return column_index >= 0 && (table->aCol[column_index].colFlags & COLFLAG_VIRTUAL) != 0;
}

static int ClassifyExpression(Walker* walker, Expr* expression) {
  if (expression->op == TK_FUNCTION) {
    const int argument_count = expression->x.pList == NULL ? 0 : expression->x.pList->nExpr;
    if (sqlite3FindFunction(database, expression->u.zToken, argument_count, ENC(database), 0) ==
        NULL)
      walker->eCode |= kHasUnknownFunction;
  }
  // CAST and || format floating-point numbers.
  if (expression->op == TK_FUNCTION || expression->op == TK_CAST || expression->op == TK_CONCAT ||
      (expression->op == TK_COLUMN && IsVirtualColumn(walker->u.pTab, expression->iColumn))) {
    walker->eCode |= kIsComputed;
  }
  return WRC_Continue;
}

static int ClassifyIndex(const Index* index) {
  Walker walker = {.xExprCallback = ClassifyExpression, .u.pTab = index->pTable};
  sqlite3WalkExprList(&walker, index->aColExpr);
  sqlite3WalkExpr(&walker, index->pPartIdxWhere);
  for (int key_index = 0; key_index < index->nKeyCol; ++key_index) {
    if (IsVirtualColumn(index->pTable, index->aiColumn[key_index])) walker.eCode |= kIsComputed;
  }
  return walker.eCode;
}

bool IsStaleIndex(const Index* index) {
  const int flags = ClassifyIndex(index);
  // libSQL keeps the B-tree of a vector index empty.
  return (flags & kHasUnknownFunction) != 0 ||
         (flags != 0 && shared_state.has_other_function_revision &&
          index->pSchema == database->aDb[0].pSchema);
}

const char* GetStaleIndexName(uint32_t skipped_count) {
  const Hash* const indexes = &database->aDb[0].pSchema->idxHash;
  for (HashElem* entry = sqliteHashFirst(indexes); entry != NULL; entry = sqliteHashNext(entry)) {
    const Index* const index = sqliteHashData(entry);
    if (IsStaleIndex(index) && skipped_count-- == 0) return index->zName;
  }
  return NULL;
}

void LoadFunctionRevision(BtShared* file, MemPage* first_page) {
  const Db* const main_file = &file->db->aDb[0];
  if (main_file->pBt == NULL || main_file->pBt->pBt != file) return;
  const bool is_other =
      file->nPage > 0 && first_page->aData[kFunctionRevisionOffset] != kFunctionRevision;
  if (is_other == shared_state.has_other_function_revision) return;
  shared_state.has_other_function_revision = is_other;
  ++main_file->pSchema->iGeneration;  // Every statement is compiled again.
}

int StoreFunctionRevision(void) {
  Btree* const tree = database->aDb[0].pBt;
  if (sqlite3BtreeTxnState(tree) != SQLITE_TXN_WRITE) return SQLITE_OK;
  MemPage* const first_page = tree->pBt->pPage1;
  const int code = sqlite3PagerWrite(first_page->pDbPage);
  if (code != SQLITE_OK) return code;
  first_page->aData[kFunctionRevisionOffset] = kFunctionRevision;
  LoadFunctionRevision(tree->pBt, first_page);
  return SQLITE_OK;
}

int AdoptFunctionRevision(void) {
  if (!shared_state.has_other_function_revision || GetStaleIndexName(0) != NULL) return SQLITE_OK;
  return StoreFunctionRevision();
}
