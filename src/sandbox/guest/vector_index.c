// A vector index declares a column and a metric for vector_top_k(), which scans the table. As in
// libSQL, its B-tree is empty: here it is a partial index whose condition checks the new vector and
// is never true (journal/vector-search.md).

#include "vectors.h"

static bool IsVectorKey(Expr* key) {
  key = sqlite3ExprSkipCollate(key);
  return key->op == TK_FUNCTION && sqlite3StrICmp(key->u.zToken, "libsql_vector_idx") == 0;
}

bool IsVectorIndex(const Index* index) {
  for (int key_index = 0; index->aColExpr != NULL && key_index < index->nKeyCol; ++key_index) {
    if (IsVectorKey(index->aColExpr->a[key_index].pExpr)) return true;
  }
  return false;
}

// Advances `text` past `prefix` and the spaces after it, if it starts with that.
static bool ConsumePrefix(const char** text, const char* prefix) {
  const int length = sqlite3Strlen30(prefix);
  if (sqlite3_strnicmp(*text, prefix, length) != 0) return false;
  for (*text += length; sqlite3Isspace(**text);) ++*text;
  return true;
}

static bool ParseColumnType(const char* declaration, VectorIndex* description) {
  static const char* const kBlobNames[] = {
      [kFloat32Vector] = "F32_BLOB", [kFloat64Vector] = "F64_BLOB",
      [kBitVector] = "F1BIT_BLOB",   [kFloat8Vector] = "F8_BLOB",
      [kFloat16Vector] = "F16_BLOB", [kBfloat16Vector] = "FB16_BLOB"};
  enum VectorType type = kFloat32Vector;
  while (!ConsumePrefix(&declaration, GetVectorTypeName(type)) &&
         !ConsumePrefix(&declaration, kBlobNames[type])) {
    if (++type > kBfloat16Vector) return false;
  }
  if (!ConsumePrefix(&declaration, "(")) return false;
  uint32_t count = 0;
  for (; sqlite3Isdigit(*declaration) && count <= kMaxDimensionCount; ++declaration)
    count = 10 * count + (*declaration - '0');
  description->type = type;
  description->dimension_count = count;
  return count > 0 && count <= kMaxDimensionCount && ConsumePrefix(&declaration, "") &&
         ConsumePrefix(&declaration, ")") && *declaration == '\0';
}

// libSQL accepts any prefix of an option's value, such as "cos".
static bool IsAbbreviation(const char* value, const char* full_value) {
  return sqlite3_strnicmp(value, full_value, sqlite3Strlen30(value)) == 0;
}

// Only the metric has an effect. The others tune libSQL's graph.
static bool ParseOption(const char* text, VectorIndex* description) {
  if (ConsumePrefix(&text, "metric=")) {
    description->metric = IsAbbreviation(text, "cosine") ? kCosineMetric : kEuclideanMetric;
    return description->metric == kCosineMetric || IsAbbreviation(text, "l2");
  }
  if (ConsumePrefix(&text, "type=")) return IsAbbreviation(text, "diskann");
  if (ConsumePrefix(&text, "compress_neighbors=")) {
    for (enum VectorType type = kFloat32Vector; type <= kBfloat16Vector; ++type) {
      if (type != kFloat64Vector && IsAbbreviation(text, GetVectorTypeName(type))) return true;
    }
    return false;
  }
  double alpha = 0;
  if (ConsumePrefix(&text, "alpha=")) return sqlite3AtoF(text, &alpha) > 0;
  return (ConsumePrefix(&text, "search_l=") || ConsumePrefix(&text, "insert_l=") ||
          ConsumePrefix(&text, "max_neighbors=")) &&
         sqlite3Atoi(text) > 0;
}

int DescribeVectorIndex(const Index* index, VectorIndex* description, char** error) {
  const Expr* const key = index->aColExpr->a[0].pExpr;
  if (index->nKeyCol != 1 || key->op != TK_FUNCTION)
    return FormatError(error, "libsql_vector_idx() must be its only key, without COLLATE");
  if (index->nColumn != 2)
    return FormatError(error, "a WITHOUT ROWID table must have a primary key of one column");
  const ExprList* const arguments = key->x.pList;
  const Expr* const column = arguments == NULL ? NULL : arguments->a[0].pExpr;
  if (column == NULL || column->op != TK_COLUMN || column->iColumn < 0)
    return FormatError(error, "the first argument of libsql_vector_idx() must be a vector column");
  *description = (VectorIndex){column->iColumn, .is_partial = HasDeclaredCondition(index)};
  const char* const type = sqlite3ColumnType(&index->pTable->aCol[column->iColumn], "");
  if (!ParseColumnType(type, description)) {
    return FormatError(error,
                       "the column's type is '%.64s', but must be a vector type with 1 to %u "
                       "dimensions, such as F32_BLOB(3)",
                       type, kMaxDimensionCount);
  }
  for (int position = 1; position < arguments->nExpr; ++position) {
    const Expr* const option = arguments->a[position].pExpr;
    if (option->op != TK_STRING)
      return FormatError(error, "each option must be a string, such as 'metric=l2'");
    if (!ParseOption(option->u.zToken, description))
      return FormatError(error, "'%.64s' is not a valid option", option->u.zToken);
  }
  return SQLITE_OK;
}

static const char kCheckFunctionName[] = "check_indexed_vector";

bool HasDeclaredCondition(const Index* index) {
  const Expr* const condition = index->pPartIdxWhere;
  return condition != NULL && (condition->op != TK_FUNCTION || !IsVectorIndex(index) ||
                               strcmp(condition->u.zToken, kCheckFunctionName) != 0);
}

static Expr* CreateCheckCall(Parse* parser, const Index* index, const VectorIndex* description) {
  const Table* const table = index->pTable;
  Expr* const values[] = {
      sqlite3ExprDup(database, index->aColExpr->a[0].pExpr->x.pList->a[0].pExpr, 0),
      sqlite3ExprInt32(database, (int)description->type),
      sqlite3ExprInt32(database, (int)description->dimension_count),
      sqlite3Expr(database, TK_STRING, table->aCol[description->column_index].zCnName)};
  ExprList* arguments = NULL;
  for (int position = 0; position < ArraySize(values); ++position)
    arguments = sqlite3ExprListAppend(parser, arguments, values[position]);
  const Token name = {kCheckFunctionName, sizeof(kCheckFunctionName) - 1};
  return sqlite3ExprFunction(parser, arguments, &name, 0);
}

bool PrepareVectorIndex(Parse* parser, Index* index) {
  if (parser->eParseMode != PARSE_MODE_NORMAL || !IsVectorIndex(index)) return true;
  VectorIndex description = {};
  char* error = NULL;
  int code = DescribeVectorIndex(index, &description, &error);
  // libSQL accepts UNIQUE without enforcing it, so an imported schema can have it.
  if (code == SQLITE_OK && IsUniqueIndex(index) && !database->init.busy &&
      (database->mDbFlags & DBFLAG_Vacuum) == 0)
    code = FormatError(&error, "it cannot be UNIQUE");
  if (code == SQLITE_NOMEM) sqlite3OomFault(database);
  if (code == SQLITE_ERROR)
    sqlite3ErrorMsg(parser, "invalid vector index %s: %s", index->zName, error);
  sqlite3_free(error);
  if (code != SQLITE_OK) return false;
  shared_state.has_vector_indexes = true;
  Expr* const check = CreateCheckCall(parser, index, &description);
  // The check runs only for the rows that satisfy the declared condition.
  index->pPartIdxWhere = index->pPartIdxWhere == NULL
                             ? check
                             : sqlite3PExpr(parser, TK_AND, index->pPartIdxWhere, check);
  return !database->mallocFailed;
}

bool PermitIndexBuild(Parse* parser, const Index* index) {
  if (!shared_state.may_have_older_nodes || !IsVectorIndex(index)) return true;
  sqlite3ErrorMsg(parser, "vector index %s needs format level 4: finish the cluster's upgrade",
                  index->zName);
  return false;
}

// It allocates nothing, because a failure would leave a stale graph.
static bool HasGraph(const Index* index) {
  const int length = sqlite3Strlen30(index->zName);
  const Hash* const tables = &index->pSchema->tblHash;
  for (HashElem* entry = sqliteHashFirst(tables); entry != NULL; entry = sqliteHashNext(entry)) {
    Table* const table = sqliteHashData(entry);
    if (sqlite3_strnicmp(table->zName, index->zName, length) == 0 &&
        sqlite3StrICmp(table->zName + length, "_shadow") == 0) {
      return IsOrdinaryTable(table) && sqlite3ColumnIndex(table, "index_key") >= 0 &&
             sqlite3ColumnIndex(table, "data") >= 0;
    }
  }
  return false;
}

const char* FindIndexWithGraph(void) {
  if (sqlite3FindTable(database, "libsql_vector_meta_shadow", "main") == NULL) return NULL;
  const Hash* const indexes = &database->aDb[0].pSchema->idxHash;
  for (HashElem* entry = sqliteHashFirst(indexes); entry != NULL; entry = sqliteHashNext(entry)) {
    const Index* const index = sqliteHashData(entry);
    if (IsVectorIndex(index) && HasGraph(index)) return index->zName;
  }
  return NULL;
}
