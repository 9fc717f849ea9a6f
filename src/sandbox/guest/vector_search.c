// vector_top_k(index, vector, k): the keys of the k nearest rows, found by a scan of the table. The
// scan is a nested statement, so runahead, rows_read and the limits cover it.

#include <math.h>

#include "vectors.h"

// The hidden columns are the arguments.
enum { kIndexArgument, kVectorArgument, kCountArgument, kArgumentCount };

typedef struct {
  float distance;
  sqlite3_value* key;
} Match;

typedef struct {
  sqlite3_vtab_cursor base;
  // Those of the search whose result `matches` holds, or null.
  sqlite3_value* arguments[kArgumentCount];
  // During the scan, a heap whose root is the farthest match. Afterwards, nearest first.
  Match* matches;
  size_t match_count;
  size_t capacity;
  size_t position;
  bool has_only_integer_keys;
} SearchCursor;

// An undefined distance follows all others, and the key orders equal ones.
static bool Precedes(Match left, Match right) {
  if (left.distance < right.distance || left.distance > right.distance)
    return left.distance < right.distance;
  if (isnan(left.distance) != isnan(right.distance)) return isnan(right.distance);
  return sqlite3MemCompare(left.key, right.key, NULL) < 0;
}

// Replaces the root of a heap with `match`.
static void SiftDown(Match* heap, size_t size, Match match) {
  size_t index = 0;
  for (size_t child = 1; child < size; index = child, child = 2 * child + 1) {
    if (child + 1 < size && Precedes(heap[child], heap[child + 1])) ++child;
    if (!Precedes(match, heap[child])) break;
    heap[index] = heap[child];
  }
  heap[index] = match;
}

// `max_count` is positive. The key of `match` is copied if the match is kept.
static int OfferMatch(SearchCursor* cursor, Match match, int64_t max_count) {
  const bool is_full = cursor->match_count == max_count;
  if (is_full && !Precedes(match, cursor->matches[0])) return SQLITE_OK;
  if (!is_full && cursor->match_count == cursor->capacity) {
    const size_t capacity = MAX(16, 2 * cursor->capacity);
    Match* const matches = sqlite3_realloc64(cursor->matches, (uint64_t)capacity * sizeof(Match));
    if (matches == NULL) return SQLITE_NOMEM;
    cursor->matches = matches;
    cursor->capacity = capacity;
  }
  match.key = sqlite3_value_dup(match.key);
  if (match.key == NULL) return SQLITE_NOMEM;
  Match* const heap = cursor->matches;
  if (is_full) {
    sqlite3_value_free(heap[0].key);
    SiftDown(heap, cursor->match_count, match);
    return SQLITE_OK;
  }
  size_t index = cursor->match_count++;
  for (; index > 0 && Precedes(heap[(index - 1) / 2], match); index = (index - 1) / 2)
    heap[index] = heap[(index - 1) / 2];
  heap[index] = match;
  return SQLITE_OK;
}

static void SortMatches(SearchCursor* cursor) {
  for (size_t size = cursor->match_count; size-- > 1;) {
    const Match farthest = cursor->matches[0];
    SiftDown(cursor->matches, size, cursor->matches[size]);
    cursor->matches[size] = farthest;
  }
}

static void ClearResult(SearchCursor* cursor) {
  while (cursor->match_count > 0) sqlite3_value_free(cursor->matches[--cursor->match_count].key);
  for (int index = 0; index < kArgumentCount; ++index) {
    sqlite3_value_free(cursor->arguments[index]);
    cursor->arguments[index] = NULL;
  }
}

// `name` can have the prefix of a schema.
static const Index* FindVectorIndex(const char* name) {
  const bool is_temporary = sqlite3_strlike("temp.%", name, 0) == 0;
  if (is_temporary || sqlite3_strlike("main.%", name, 0) == 0) name = strchr(name, '.') + 1;
  const Index* const index = sqlite3FindIndex(database, name, is_temporary ? "temp" : "main");
  return index != NULL && IsVectorIndex(index) ? index : NULL;
}

// Returns null if columns hide every name of the rowid.
static const char* GetKeyName(const Index* index) {
  Table* const table = index->pTable;
  const int column_index = HasRowid(table) ? table->iPKey : index->aiColumn[1];
  return column_index >= 0 ? table->aCol[column_index].zCnName : sqlite3RowidAlias(table);
}

// Finalizes `statement`, and keeps the message of a `code` that SQLite has returned.
static int FinalizeStatement(sqlite3_stmt* statement, int code, char** error) {
  if (code != SQLITE_OK && *error == NULL) *error = sqlite3_mprintf("%s", sqlite3_errmsg(database));
  sqlite3_finalize(statement);
  return code;
}

// Appends the WHERE clause of the index's CREATE INDEX statement to `sql`.
static int AppendCondition(const char* schema, const char* name, sqlite3_str* sql, char** error) {
  char* const query = sqlite3_mprintf(
      "SELECT sql FROM \"%w\".sqlite_master WHERE type = 'index' AND name = %Q", schema, name);
  if (query == NULL) return SQLITE_NOMEM;
  sqlite3_stmt* statement = NULL;
  int code = sqlite3_prepare_v2(database, query, -1, &statement, NULL);
  sqlite3_free(query);
  if (code == SQLITE_OK) code = sqlite3_step(statement);
  if (code == SQLITE_DONE) code = SQLITE_CORRUPT;
  if (code != SQLITE_ROW) return FinalizeStatement(statement, code, error);
  const unsigned char* text = sqlite3_column_text(statement, 0);
  if (text == NULL) return FinalizeStatement(statement, SQLITE_NOMEM, error);
  for (int token = 0; *text != '\0' && token != TK_WHERE;) text += sqlite3GetToken(text, &token);
  sqlite3_str_appendf(sql, " WHERE %s", text);
  return FinalizeStatement(statement, SQLITE_OK, error);
}

// The statement returns each row's key and vector. Compiling it can invalidate `index`.
static int PrepareScan(const Index* index, const VectorIndex* description, sqlite3_stmt** statement,
                       char** error) {
  const char* const key_name = GetKeyName(index);
  if (key_name == NULL) return FormatError(error, "the table's columns hide its rowid");
  const Table* const table = index->pTable;
  const char* const schema = database->aDb[sqlite3SchemaToIndex(database, index->pSchema)].zDbSName;
  sqlite3_str* const sql = sqlite3_str_new(database);
  sqlite3_str_appendf(sql, "SELECT \"%w\", \"%w\" FROM \"%w\".\"%w\"", key_name,
                      table->aCol[description->column_index].zCnName, schema, table->zName);
  int code =
      description->is_partial ? AppendCondition(schema, index->zName, sql, error) : SQLITE_OK;
  if (code == SQLITE_OK) code = sqlite3_str_errcode(sql);
  if (code == SQLITE_OK)
    code = sqlite3_prepare_v2(database, sqlite3_str_value(sql), -1, statement, NULL);
  sqlite3_free(sqlite3_str_finish(sql));
  return code;
}

static int ScanRows(SearchCursor* cursor, sqlite3_stmt* statement, const Vector* query,
                    enum VectorMetric metric, int64_t max_count, char** error) {
  int code = SQLITE_OK;
  while (code == SQLITE_OK && (code = sqlite3_step(statement)) == SQLITE_ROW) {
    Mem* const row = ((Vdbe*)statement)->pResultRow;
    code = SQLITE_OK;
    if (sqlite3_value_type(&row[1]) == SQLITE_NULL) continue;
    Vector vector = {};
    Match match = {.key = &row[0]};
    code = ReadVector(&row[1], kFloat32Vector, &vector, error);
    const float max_distance =
        cursor->match_count == max_count ? cursor->matches[0].distance : INFINITY;
    if (code == SQLITE_OK)
      code = MeasureDistance(query, &vector, metric, max_distance, &match.distance, error);
    if (code == SQLITE_OK) code = OfferMatch(cursor, match, max_count);
    sqlite3_free(vector.allocation);
  }
  return code == SQLITE_DONE ? SQLITE_OK : code;
}

// Drivers bind a JavaScript number as a REAL.
static bool ReadCount(sqlite3_value* value, int64_t* count) {
  *count = sqlite3_value_int64(value);
  const int type = sqlite3_value_type(value);
  return *count >= 0 && (type == SQLITE_INTEGER ||
                         (type == SQLITE_FLOAT && sqlite3_value_double(value) == (double)*count));
}

static int SearchIndex(SearchCursor* cursor, sqlite3_value** arguments, char** error) {
  int64_t max_count = 0;
  if (!ReadCount(arguments[kCountArgument], &max_count))
    return FormatError(error, "k must be a non-negative integer");
  if (sqlite3_value_type(arguments[kIndexArgument]) != SQLITE_TEXT)
    return FormatError(error, "the name of the index must be TEXT");
  const char* const name = (const char*)sqlite3_value_text(arguments[kIndexArgument]);
  if (name == NULL) return SQLITE_NOMEM;
  const Index* const index = FindVectorIndex(name);
  if (index == NULL) return FormatError(error, "no such vector index: %.256s", name);
  VectorIndex description = {};
  Vector query = {};
  int code = DescribeVectorIndex(index, &description, error);
  if (code == SQLITE_OK)
    code = ReadVector(arguments[kVectorArgument], kFloat32Vector, &query, error);
  if (code == SQLITE_OK)
    code = CheckVectorShape(&query, description.type, description.dimension_count, error);
  if (code == SQLITE_OK && max_count > 0) {
    sqlite3_stmt* statement = NULL;
    code = PrepareScan(index, &description, &statement, error);
    if (code == SQLITE_OK)
      code = ScanRows(cursor, statement, &query, description.metric, max_count, error);
    code = FinalizeStatement(statement, code, error);
  }
  sqlite3_free(query.allocation);
  SortMatches(cursor);
  return code;
}

static bool HasResultFor(const SearchCursor* cursor, sqlite3_value** arguments) {
  for (int index = 0; index < kArgumentCount; ++index) {
    if (cursor->arguments[index] == NULL ||
        sqlite3MemCompare(cursor->arguments[index], arguments[index], NULL) != 0)
      return false;
  }
  return true;
}

static int StartSearch(sqlite3_vtab_cursor* base, int, const char*, int,
                       sqlite3_value** arguments) {
  SearchCursor* const cursor = (SearchCursor*)base;
  cursor->position = 0;
  // The inner loop of a join repeats its search.
  if (HasResultFor(cursor, arguments)) return SQLITE_OK;
  ClearResult(cursor);
  char* error = NULL;
  const int code = SearchIndex(cursor, arguments, &error);
  if (code != SQLITE_OK) {
    ClearResult(cursor);
    if (error != NULL) base->pVtab->zErrMsg = sqlite3_mprintf("vector_top_k(): %z", error);
    return code;
  }
  cursor->has_only_integer_keys = true;
  for (size_t index = 0; index < cursor->match_count; ++index)
    cursor->has_only_integer_keys &=
        sqlite3_value_type(cursor->matches[index].key) == SQLITE_INTEGER;
  for (int index = 0; index < kArgumentCount; ++index)
    cursor->arguments[index] = sqlite3_value_dup(arguments[index]);
  return SQLITE_OK;
}

static int PlanSearch(sqlite3_vtab* table, sqlite3_index_info* plan) {
  // The cost makes the search the outer loop of a join, whose rows are then nearest first.
  enum { kCost = 10000, kRowCount = 10, kAllArguments = (1 << kArgumentCount) - 1 };
  int given_mask = 0;
  int usable_mask = 0;
  for (int index = 0; index < plan->nConstraint; ++index) {
    const struct sqlite3_index_constraint* const constraint = &plan->aConstraint[index];
    const int column = constraint->iColumn;
    if (column < 0 || column >= kArgumentCount || constraint->op != SQLITE_INDEX_CONSTRAINT_EQ)
      continue;
    given_mask |= 1 << column;
    if (!constraint->usable || (usable_mask & 1 << column) != 0) continue;
    usable_mask |= 1 << column;
    plan->aConstraintUsage[index] = (struct sqlite3_index_constraint_usage){column + 1, true};
  }
  if (given_mask != kAllArguments)
    return FormatError(&table->zErrMsg, "vector_top_k() needs an index name, a vector and k");
  plan->estimatedCost = kCost;
  plan->estimatedRows = kRowCount;
  return usable_mask == kAllArguments ? SQLITE_OK : SQLITE_CONSTRAINT;
}

static int ConnectTable(sqlite3*, void*, int, const char* const*, sqlite3_vtab** table, char**) {
  const int code =
      sqlite3_declare_vtab(database, "CREATE TABLE x(idx HIDDEN, vector HIDDEN, k HIDDEN, id)");
  if (code != SQLITE_OK) return code;
  sqlite3_vtab_config(database, SQLITE_VTAB_INNOCUOUS);
  *table = sqlite3MallocZero(sizeof(sqlite3_vtab));
  return *table == NULL ? SQLITE_NOMEM : SQLITE_OK;
}

static int DisconnectTable(sqlite3_vtab* table) {
  sqlite3_free(table);
  return SQLITE_OK;
}

static int OpenCursor(sqlite3_vtab*, sqlite3_vtab_cursor** cursor) {
  *cursor = sqlite3MallocZero(sizeof(SearchCursor));
  return *cursor == NULL ? SQLITE_NOMEM : SQLITE_OK;
}

static int CloseCursor(sqlite3_vtab_cursor* base) {
  SearchCursor* const cursor = (SearchCursor*)base;
  ClearResult(cursor);
  sqlite3_free(cursor->matches);
  sqlite3_free(cursor);
  return SQLITE_OK;
}

static int AdvanceCursor(sqlite3_vtab_cursor* base) {
  ++((SearchCursor*)base)->position;
  return SQLITE_OK;
}

static int IsAtEnd(sqlite3_vtab_cursor* base) {
  const SearchCursor* const cursor = (SearchCursor*)base;
  return cursor->position >= cursor->match_count;
}

static int ReadColumn(sqlite3_vtab_cursor* base, sqlite3_context* context, int column) {
  const SearchCursor* const cursor = (SearchCursor*)base;
  sqlite3_value* const value =
      column < kArgumentCount ? cursor->arguments[column] : cursor->matches[cursor->position].key;
  if (value == NULL) return SQLITE_NOMEM;
  sqlite3_result_value(context, value);
  return SQLITE_OK;
}

// As in libSQL, a key that is no integer has the row's rank as its rowid. The result's other rows
// then have theirs too, because a RIGHT JOIN needs unique rowids.
static int ReadRowid(sqlite3_vtab_cursor* base, sqlite3_int64* rowid) {
  const SearchCursor* const cursor = (SearchCursor*)base;
  sqlite3_value* const key = cursor->matches[cursor->position].key;
  *rowid =
      cursor->has_only_integer_keys ? sqlite3_value_int64(key) : (sqlite3_int64)cursor->position;
  return SQLITE_OK;
}

// The index's name is an argument, which is unknown when a statement is compiled.
bool MaySearchTable(const VdbeOp* instruction, const Table* table) {
  if (instruction->opcode != OP_VOpen ||
      instruction->p4.pVtab->pMod->pModule->xFilter != StartSearch)
    return false;
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) {
    if (IsVectorIndex(index)) return true;
  }
  return false;
}

int DefineVectorSearch(void) {
  static const sqlite3_module kModule = {.xConnect = ConnectTable,
                                         .xBestIndex = PlanSearch,
                                         .xDisconnect = DisconnectTable,
                                         .xOpen = OpenCursor,
                                         .xClose = CloseCursor,
                                         .xFilter = StartSearch,
                                         .xNext = AdvanceCursor,
                                         .xEof = IsAtEnd,
                                         .xColumn = ReadColumn,
                                         .xRowid = ReadRowid};
  return sqlite3_create_module(database, "vector_top_k", &kModule, NULL);
}
