// Checks that an index is in order, and has the same checksum as the entries that its table yields.
// Unlike the lookups of integrity_check, this reads both B-trees in order, and evaluates only what
// the index needs. Unlike a sort, it needs memory for only two entries.

#include "guest.h"

enum {
  // Of PRAGMA integrity_check.
  kRemainingErrorsRegister = 1,
  // A smaller database fits any cache, and the lookups describe a malformed entry more precisely.
  kMinPrecheckPageCount = 2048,
};

// A query takes a value's type from the index, so 5 and 5.0 differ unless `ignores_numeric_type`.
static uint64_t HashValue(uint64_t hash, sqlite3_value* value, bool ignores_numeric_type) {
  // A record stores MEM_IntReal as an integer.
  const int type = (value->flags & MEM_IntReal) != 0 ? SQLITE_INTEGER : sqlite3_value_type(value);
  if (type == SQLITE_NULL) return MixHash(hash, type);
  if (type == SQLITE_FLOAT && ignores_numeric_type &&
      sqlite3IntFloatCompare(sqlite3_value_int64(value), value->u.r) == 0)
    return MixHash(MixHash(hash, SQLITE_INTEGER), sqlite3_value_int64(value));
  if (type == SQLITE_INTEGER || type == SQLITE_FLOAT)
    return MixHash(MixHash(hash, type), value->u.i);
  const size_t size_bytes = value->n;
  hash = MixHash(MixHash(hash, type), size_bytes);
  for (size_t offset = 0; offset < size_bytes; offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    memcpy(&word, value->z + offset, MIN(sizeof(word), size_bytes - offset));
    hash = MixHash(hash, word);
  }
  return hash;
}

// The checksum is the sum of the entries' hashes, and so does not depend on their order.
// The last value is a BLOB with one byte of `ignores_numeric_type` for each other value.
static void AddToChecksum(sqlite3_context* context, int value_count, sqlite3_value** values) {
  uint64_t hash = 0;
  for (int index = 0; index < value_count - 1; ++index) {
    if (ExpandBlob(values[index]) != SQLITE_OK) {
      sqlite3_result_error_nomem(context);
      return;
    }
    hash = HashValue(hash, values[index], values[value_count - 1]->z[index] != 0);
  }
  uint64_t* const checksum = sqlite3_aggregate_context(context, sizeof(uint64_t));
  if (checksum != NULL) *checksum += hash;
}

static void FinishChecksum(sqlite3_context* context) {
  const int64_t* const checksum = sqlite3_aggregate_context(context, 0);
  sqlite3_result_int64(context, checksum == NULL ? 0 : *checksum);
}

static const FuncDef kChecksumFunction = {
    .nArg = -1, .xSFunc = AddToChecksum, .xFinalize = FinishChecksum, .zName = "checksum"};

// Only the rebuild compares in a write transaction.
static bool IsRebuilding(void) {
  return sqlite3BtreeTxnState(database->aDb[0].pBt) == SQLITE_TXN_WRITE;
}

static bool IsRealKey(const Index* index, int key_index) {
  return sqlite3TableColumnAffinity(index->pTable, index->aiColumn[key_index]) == SQLITE_AFF_REAL;
}

static bool IsNotNullKey(const Index* index, int key_index) {
  const int column_index = index->aiColumn[key_index];
  return column_index >= 0 && index->pTable->aCol[column_index].notNull != 0;
}

static bool IsAmbiguousDefaultKey(const Index* index, int key_index) {
  const int column_index = index->aiColumn[key_index];
  return column_index >= 0 &&
         HasAmbiguousDefault(index->pTable, &index->pTable->aCol[column_index]);
}

// No query reads an ambiguous expression from the index, but it does read a column with a default.
// The rebuild corrects the type of that column, unless its affinity does.
static bool IgnoresNumericType(const Index* index, int key_index) {
  if (IsAmbiguousDefaultKey(index, key_index))
    return !IsRebuilding() || IsRealKey(index, key_index);
  return HasAmbiguousNumericType(index, key_index);
}

// Which entries have the same hash.
typedef enum { kEqualInQueries, kEqualInLookups } Equality;

// `entry` is the first register of an entry of `index`, and `checksum` that of the aggregate.
static void CodeChecksumStep(Parse* parser, Index* index, Equality equality, int entry,
                             int checksum) {
  Vdbe* const machine = parser->pVdbe;
  const int copy = parser->nMem + 1;
  parser->nMem += index->nColumn;
  char* const ignores_numeric_type = sqlite3DbMallocZero(database, index->nColumn);
  if (ignores_numeric_type == NULL) return;
  for (int column = 0; column < index->nColumn; ++column) {
    ignores_numeric_type[column] =
        (char)(equality == kEqualInLookups || IgnoresNumericType(index, column));
    sqlite3VdbeAddOp2(machine, OP_SCopy, entry + column, copy + column);
    // The conversion would hide an entry whose default is not rounded.
    if (equality == kEqualInQueries && IsRealKey(index, column) &&
        !IsAmbiguousDefaultKey(index, column))
      sqlite3VdbeAddOp1(machine, OP_RealAffinity, copy + column);
  }
  sqlite3VdbeAddOp4(machine, OP_Blob, index->nColumn, ++parser->nMem, 0, ignores_numeric_type,
                    P4_DYNAMIC);
  sqlite3VdbeAddOp4(machine, OP_AggStep, 0, copy, checksum, (const char*)&kChecksumFunction,
                    P4_FUNCDEF);
  sqlite3VdbeChangeP5(machine, index->nColumn + 1);
}

static void ClearFunctionCaches(sqlite3_context* context, int, sqlite3_value**) {
  sqlite3VdbeDeleteAuxData(database, &context->pVdbe->pAuxData, -1, 0);
}

void CodeFunctionCacheReset(Parse* parser, const Index* index) {
  static const FuncDef kFunction = {.xSFunc = ClearFunctionCaches, .zName = "clear_caches"};
  if ((ClassifyIndex(index) & kUsesRedefinableName) != 0)
    sqlite3VdbeAddFunctionCall(parser, 0, 0, ++parser->nMem, 0, &kFunction, 0);
}

// Adds each row to the checksums of `index_count` indexes from `first_index` on, which are in
// consecutive registers from `first_checksum` on.
static void CodeTableScan(Parse* parser, Index* first_index, int index_count, Equality equality,
                          int first_checksum) {
  Vdbe* const machine = parser->pVdbe;
  const int cursor = parser->nTab++;
  sqlite3OpenTable(parser, cursor, 0, first_index->pTable, OP_OpenRead);
  const int loop = sqlite3VdbeAddOp1(machine, OP_Rewind, cursor);
  Index* index = first_index;
  for (int offset = 0; offset < index_count; ++offset, index = index->pNext) {
    if (IsStoredTable(index)) continue;
    CodeFunctionCacheReset(parser, index);
    int excluded_label = 0;
    const int entry =
        sqlite3GenerateIndexKey(parser, index, cursor, 0, 0, &excluded_label, NULL, 0);
    CodeChecksumStep(parser, index, equality, entry, first_checksum + offset);
    sqlite3ResolvePartIdxLabel(parser, excluded_label);
  }
  sqlite3VdbeAddOp2(machine, OP_Next, cursor, loop + 1);
  sqlite3VdbeJumpHere(machine, loop);
  sqlite3VdbeAddOp1(machine, OP_Close, cursor);
}

// Stores `message` in the register `target`, unless that has an earlier one.
static void CodeFirstMessage(Vdbe* machine, int target, const char* message) {
  sqlite3VdbeAddOp2(machine, OP_NotNull, target, sqlite3VdbeCurrentAddr(machine) + 2);
  sqlite3VdbeLoadString(machine, target, message);
}

// Records a defect unless each entry is greater than the previous one. It continues after one, and
// so does a speculative pass that lacks a page.
static void CodeIndexScan(Parse* parser, Index* index, Equality equality, int checksum,
                          int defect) {
  Vdbe* const machine = parser->pVdbe;
  const int cursor = parser->nTab++;
  const int column_count = IsStoredTable(index) ? index->nKeyCol : index->nColumn;
  const int entry = parser->nMem + 1;
  parser->nMem += column_count;
  const int end_label = sqlite3VdbeMakeLabel(parser);
  sqlite3VdbeAddOp3(machine, OP_OpenRead, cursor, (int)index->tnum, 0);
  sqlite3VdbeSetP4KeyInfo(parser, index);
  const int loop = 1 + sqlite3VdbeAddOp2(machine, OP_Rewind, cursor, end_label);
  for (int column = 0; column < column_count; ++column)
    sqlite3VdbeAddOp3(machine, OP_Column, cursor, column, entry + column);
  if (!IsStoredTable(index)) CodeChecksumStep(parser, index, equality, entry, checksum);
  if (equality == kEqualInLookups && HasRowid(index->pTable)) {
    const int rowid = ++parser->nMem;
    sqlite3VdbeAddOp2(machine, OP_IdxRowid, cursor, rowid);
    const int comparison = sqlite3VdbeAddOp3(machine, OP_Eq, rowid, 0, entry + column_count - 1);
    CodeFirstMessage(machine, defect, "an entry does not end with its rowid");
    sqlite3VdbeJumpHere(machine, comparison);
  }
  sqlite3VdbeAddOp2(machine, OP_Next, cursor, sqlite3VdbeCurrentAddr(machine) + 2);
  sqlite3VdbeGoto(machine, end_label);

  const int unordered_label = sqlite3VdbeMakeLabel(parser);
  sqlite3VdbeAddOp4Int(machine, OP_IdxGT, cursor, loop, entry, index->nKeyCol);
  sqlite3VdbeAddOp4Int(machine, OP_IdxLE, cursor, unordered_label, entry, column_count);
  // The keys are equal.
  if (IsUniqueIndex(index)) {
    for (int column = 0; column < index->nKeyCol; ++column) {
      if (equality == kEqualInQueries || !IsNotNullKey(index, column))
        sqlite3VdbeAddOp2(machine, OP_IsNull, entry + column, loop);
    }
    CodeFirstMessage(machine, defect, "it is unique, but has duplicate keys");
  }
  sqlite3VdbeGoto(machine, loop);
  sqlite3VdbeResolveLabel(machine, unordered_label);
  CodeFirstMessage(machine, defect, "its entries are not in order");
  sqlite3VdbeGoto(machine, loop);
  sqlite3VdbeResolveLabel(machine, end_label);
  sqlite3VdbeAddOp1(machine, OP_Close, cursor);
}

// Compares `index_count` indexes from `first_index` on with their table. `defect` is a register
// that is NULL before, and that describes the first defect afterwards.
static void CodeComparison(Parse* parser, Index* first_index, int index_count, Equality equality,
                           int defect) {
  Vdbe* const machine = parser->pVdbe;
  const int stored = parser->nMem + 1;
  const int expected = stored + index_count;
  parser->nMem += 2 * index_count;
  const int last_checksum = parser->nMem;
  sqlite3VdbeAddOp3(machine, OP_Null, 0, stored, last_checksum);
  bool needs_table_scan = false;
  Index* index = first_index;
  for (int offset = 0; offset < index_count; ++offset, index = index->pNext) {
    // The rows of a stored table are its entries, so only their order can be wrong.
    needs_table_scan |= !IsStoredTable(index);
    // An integrity check verifies that order itself.
    if (equality == kEqualInQueries || !IsStoredTable(index))
      CodeIndexScan(parser, index, equality, stored + offset, defect);
  }
  if (!needs_table_scan) return;
  const int end_label = sqlite3VdbeMakeLabel(parser);
  sqlite3VdbeAddOp2(machine, OP_NotNull, defect, end_label);
  CodeTableScan(parser, first_index, index_count, equality, expected);
  for (int checksum = stored; checksum <= last_checksum; ++checksum)
    sqlite3VdbeAddOp4(machine, OP_AggFinal, checksum, 0, 0, (const char*)&kChecksumFunction,
                      P4_FUNCDEF);
  for (int offset = 0; offset < index_count; ++offset) {
    const int comparison = sqlite3VdbeAddOp3(machine, OP_Eq, stored + offset, 0, expected + offset);
    CodeFirstMessage(machine, defect, "its entries do not match the rows");
    sqlite3VdbeJumpHere(machine, comparison);
  }
  sqlite3VdbeResolveLabel(machine, end_label);
}

int CodeIndexPrecheck(Parse* parser, int schema_index, Table* table, int max_error_count) {
  Vdbe* const machine = parser->pVdbe;
  const int has_passed = ++parser->nMem;
  sqlite3VdbeAddOp2(machine, OP_Integer, 0, has_passed);
  int index_count = 0;
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) ++index_count;
  if (schema_index != 0 || index_count == 0) return has_passed;

  const int end_label = sqlite3VdbeMakeLabel(parser);
  const int limit = ++parser->nMem;
  const int value = ++parser->nMem;
  // The scan of a damaged B-tree would replace the errors so far with SQLITE_CORRUPT.
  sqlite3VdbeAddOp2(machine, OP_Integer, max_error_count - 1, limit);
  sqlite3VdbeAddOp3(machine, OP_Ne, limit, end_label, kRemainingErrorsRegister);
  sqlite3VdbeAddOp2(machine, OP_Integer, kMinPrecheckPageCount, limit);
  sqlite3VdbeAddOp2(machine, OP_Pagecount, 0, value);
  sqlite3VdbeAddOp3(machine, OP_Lt, limit, end_label, value);
  sqlite3VdbeAddOp2(machine, OP_Null, 0, value);
  CodeComparison(parser, table->pIndex, index_count, kEqualInLookups, value);
  sqlite3VdbeAddOp2(machine, OP_NotNull, value, end_label);
  sqlite3VdbeAddOp2(machine, OP_Integer, 1, has_passed);
  sqlite3VdbeResolveLabel(machine, end_label);
  return has_passed;
}

void CodeIndexComparison(Parse* parser, const char* index_name) {
  Index* const index = sqlite3FindIndex(database, index_name, "main");
  if (index == NULL) {
    sqlite3ErrorMsg(parser, "no such index: %s", index_name);
    return;
  }
  sqlite3CodeVerifySchema(parser, 0);
  parser->okConstFactor = 0;
  // Without a statement journal, SQLITE_NOMEM would roll back the caller's transaction.
  sqlite3MultiWrite(parser);
  sqlite3MayAbort(parser);
  const int dependencies = ClassifyIndex(index);
  // Entries with another build's value of a default or of a math function are no damage.
  const int tolerated_dependencies =
      kUsesAmbiguousDefault | (shared_state.stale_dependencies & kUsesMathLibrary);
  const bool awaits_rebuild = (dependencies & tolerated_dependencies) != 0 &&
                              shared_state.rebuild_failures == 0 && IsStaleIndex(index) &&
                              !IsRebuilding();
  Vdbe* const machine = parser->pVdbe;
  const int result = ++parser->nMem;
  sqlite3VdbeAddOp2(machine, OP_Null, 0, result);
  if (!awaits_rebuild && (index->bHasExpr || index->pPartIdxWhere != NULL || dependencies != 0))
    CodeComparison(parser, index, 1, kEqualInQueries, result);
  CodeFirstMessage(machine, result, "ok");
  sqlite3VdbeAddOp2(machine, OP_ResultRow, result, 1);
  sqlite3VdbeAddOp0(machine, OP_Halt);
}
