// Restricts optimizations of SQLite to the cases in which they are correct.

#include "guest.h"

bool IsSubqueryOrderReliable(const SrcList* sources, int flags) {
  if (sources->nSrc != 1 || (flags & ~WHERE_USE_LIMIT) != 0 || !sources->a[0].fg.isSubquery)
    return false;
  const Select* const subquery = sources->a[0].u4.pSubq->pSelect;
  // Without a LIMIT, another reference to the same subquery can omit its ORDER BY.
  if (subquery->pLimit == NULL || subquery->pOrderBy == NULL ||
      (subquery->selFlags & SF_Compound) != 0 || subquery->pPrior != NULL)
    return false;
  for (int index = 0; index < subquery->pOrderBy->nExpr; ++index) {
    const Expr* const key = subquery->pOrderBy->a[index].pExpr;
    if (key->op == TK_COLLATE || ExprHasProperty(key, EP_Collate)) return false;
  }
  return true;
}

bool MayResolveViolations(const Parse* parser, Table* table) {
  if ((database->flags & SQLITE_ForeignKeys) == 0) return false;
  // Outside a trigger, an INSERT starts without violations of immediate keys.
  const bool counts_immediate_keys =
      parser->pToplevel != NULL || (database->flags & SQLITE_DeferFKs) != 0;
  for (const FKey* key = sqlite3FkReferences(table); key != NULL; key = key->pNextTo) {
    if (key->isDeferred || counts_immediate_keys) return true;
  }
  return false;
}

bool CanCopyRecords(const Table* source, const Table* destination) {
  if ((database->mDbFlags & DBFLAG_Vacuum) != 0) return true;
  // A UNIQUE index of a WITHOUT ROWID table can pass for a primary key with another column order.
  if (!HasRowid(source)) {
    for (const Index* index = source->pIndex; index != NULL; index = index->pNext) {
      if (IsUniqueIndex(index) && !IsPrimaryKeyIndex(index)) return false;
    }
  }
  // ANY and BLOB have the same affinity.
  for (int index = 0; (destination->tabFlags & TF_Strict) != 0 && index < source->nCol; ++index) {
    if (source->aCol[index].eCType == COLTYPE_ANY && destination->aCol[index].eCType != COLTYPE_ANY)
      return false;
  }
  return true;
}
