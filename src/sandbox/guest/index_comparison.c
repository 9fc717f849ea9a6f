// Checks that an index is in order, and has the same checksum as the entries that its table yields.
// Unlike integrity_check, this reads both B-trees in order, and evaluates only what the index
// needs. Unlike a sort, it needs memory for only two entries.

#include "guest.h"

static void CodeResult(Parse* parser, const char* message) {
  const int result = ++parser->nMem;
  sqlite3VdbeLoadString(parser->pVdbe, result, message);
  sqlite3VdbeAddOp2(parser->pVdbe, OP_ResultRow, result, 1);
  sqlite3VdbeAddOp0(parser->pVdbe, OP_Halt);
}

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

// `entry` is the first register of an entry of `index`, and `checksum` that of the aggregate.
static void CodeChecksumStep(Parse* parser, Index* index, int entry, int checksum) {
  Vdbe* const machine = parser->pVdbe;
  const int copy = parser->nMem + 1;
  parser->nMem += index->nColumn;
  char* const ignores_numeric_type = sqlite3DbMallocZero(database, index->nColumn);
  if (ignores_numeric_type == NULL) return;
  for (int column = 0; column < index->nColumn; ++column) {
    ignores_numeric_type[column] = (char)IgnoresNumericType(index, column);
    sqlite3VdbeAddOp2(machine, OP_SCopy, entry + column, copy + column);
    // The conversion would hide an entry whose default is not rounded.
    if (IsRealKey(index, column) && !IsAmbiguousDefaultKey(index, column))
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

static void CodeTableScan(Parse* parser, Index* index, int checksum) {
  Vdbe* const machine = parser->pVdbe;
  const int cursor = parser->nTab++;
  sqlite3OpenTable(parser, cursor, 0, index->pTable, OP_OpenRead);
  const int loop = sqlite3VdbeAddOp1(machine, OP_Rewind, cursor);
  CodeFunctionCacheReset(parser, index);
  int excluded_label = 0;
  const int entry = sqlite3GenerateIndexKey(parser, index, cursor, 0, 0, &excluded_label, NULL, 0);
  CodeChecksumStep(parser, index, entry, checksum);
  sqlite3ResolvePartIdxLabel(parser, excluded_label);
  sqlite3VdbeAddOp2(machine, OP_Next, cursor, loop + 1);
  sqlite3VdbeJumpHere(machine, loop);
}

// Ends the program unless each entry is greater than the previous one.
static void CodeIndexScan(Parse* parser, Index* index, int checksum) {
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
  if (!IsStoredTable(index)) CodeChecksumStep(parser, index, entry, checksum);
  sqlite3VdbeAddOp2(machine, OP_Next, cursor, sqlite3VdbeCurrentAddr(machine) + 2);
  sqlite3VdbeGoto(machine, end_label);

  const int unordered_label = sqlite3VdbeMakeLabel(parser);
  sqlite3VdbeAddOp4Int(machine, OP_IdxGT, cursor, loop, entry, index->nKeyCol);
  sqlite3VdbeAddOp4Int(machine, OP_IdxLE, cursor, unordered_label, entry, column_count);
  // The keys are equal.
  if (IsUniqueIndex(index)) {
    for (int column = 0; column < index->nKeyCol; ++column)
      sqlite3VdbeAddOp2(machine, OP_IsNull, entry + column, loop);
    CodeResult(parser, "it is unique, but has duplicate keys");
  } else {
    sqlite3VdbeGoto(machine, loop);
  }
  sqlite3VdbeResolveLabel(machine, unordered_label);
  CodeResult(parser, "its entries are not in order");
  sqlite3VdbeResolveLabel(machine, end_label);
}

static void CodeComparison(Parse* parser, Index* index) {
  Vdbe* const machine = parser->pVdbe;
  const int stored = ++parser->nMem;
  const int expected = ++parser->nMem;
  sqlite3VdbeAddOp3(machine, OP_Null, 0, stored, expected);
  CodeIndexScan(parser, index, stored);
  // The rows are its entries, so only their order can be wrong.
  if (IsStoredTable(index)) return;
  CodeTableScan(parser, index, expected);
  for (int checksum = stored; checksum <= expected; ++checksum)
    sqlite3VdbeAddOp4(machine, OP_AggFinal, checksum, 0, 0, (const char*)&kChecksumFunction,
                      P4_FUNCDEF);
  const int comparison = sqlite3VdbeAddOp3(machine, OP_Eq, stored, 0, expected);
  CodeResult(parser, "its entries do not match the rows");
  sqlite3VdbeJumpHere(machine, comparison);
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
  if (!awaits_rebuild && (index->bHasExpr || index->pPartIdxWhere != NULL || dependencies != 0))
    CodeComparison(parser, index);
  CodeResult(parser, "ok");
}
