// Makes the row that an upsert or RETURNING reads equal to the row that an INSERT would store.

#include "guest.h"

// Unlike sqlite3TableAffinity(), it does not check the types of a STRICT table, because an upsert
// may store none of these values.
void CodeRowAffinity(Parse* parser, const Table* table, int row) {
  char* const affinities = sqlite3TableAffinityStr(database, table);
  const int count = affinities == NULL ? 0 : sqlite3Strlen30(affinities);
  if (count > 0) sqlite3VdbeAddOp4(parser->pVdbe, OP_Affinity, row, count, 0, affinities, count);
  sqlite3DbFree(database, affinities);
}

// Returns the index of the column that is another name of the rowid, or -1.
static int FindRowidColumn(Table* table) {
  const char* const module = table->u.vtab.azArg[0];
  if (sqlite3StrICmp(module, "rtree") == 0 || sqlite3StrICmp(module, "rtree_i32") == 0) return 0;
  if (sqlite3StrICmp(module, "fts3") == 0 || sqlite3StrICmp(module, "fts4") == 0)
    return sqlite3ColumnIndex(table, "docid");
  return -1;
}

void CodeAssignedRowid(Parse* parser, Table* table, int rowid_register, int row) {
  sqlite3VdbeAddOp2(parser->pVdbe, OP_Copy, rowid_register, row);
  const int column = FindRowidColumn(table);
  if (column >= 0) sqlite3VdbeAddOp2(parser->pVdbe, OP_Copy, rowid_register, row + 1 + column);
}
