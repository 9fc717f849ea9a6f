// The scalar SQL functions on vectors.

#include <math.h>

#include "vectors.h"

static void ReportError(sqlite3_context* context, int code, char* error) {
  char* const message =
      code == SQLITE_ERROR ? sqlite3_mprintf("%s(): %z", context->pFunc->zName, error) : NULL;
  if (message == NULL) return sqlite3_result_error_nomem(context);
  sqlite3_result_error(context, message, -1);
  sqlite3_free(message);
}

static void ConvertVector(sqlite3_context* context, int, sqlite3_value** arguments) {
  const enum VectorType type = (uintptr_t)sqlite3_user_data(context);
  Vector vector = {};
  char* error = NULL;
  const int code =
      ReadVector(arguments[0], type == kFloat64Vector ? type : kFloat32Vector, &vector, &error);
  if (code != SQLITE_OK) return ReportError(context, code, error);
  uint32_t size_bytes = 0;
  uint8_t* const blob = EncodeVector(&vector, type, &size_bytes);
  sqlite3_free(vector.allocation);
  if (blob == NULL) return sqlite3_result_error_nomem(context);
  sqlite3_result_blob(context, blob, (int)size_bytes, sqlite3_free);
}

static void FormatVector(sqlite3_context* context, int, sqlite3_value** arguments) {
  Vector vector = {};
  char* error = NULL;
  const int code = ReadVector(arguments[0], kFloat32Vector, &vector, &error);
  if (code != SQLITE_OK) return ReportError(context, code, error);
  StrAccum text;
  sqlite3StrAccumInit(&text, database, NULL, 0, database->aLimit[SQLITE_LIMIT_LENGTH]);
  sqlite3_str_appendchar(&text, 1, '[');
  for (uint32_t index = 0; index < vector.dimension_count; ++index)
    sqlite3_str_appendf(&text, index == 0 ? "%g" : ",%g",
                        RoundToPrintedDigits(GetElement(&vector, index)));
  sqlite3_str_appendchar(&text, 1, ']');
  sqlite3_free(vector.allocation);
  sqlite3ResultStrAccum(context, &text);
}

static void FreeVector(void* vector) {
  sqlite3_free(((Vector*)vector)->allocation);
  sqlite3_free(vector);
}

// Takes the allocation of `vector`. SQLite keeps it while argument `index` is constant.
static void CacheParsedVector(sqlite3_context* context, int index, const Vector* vector) {
  if (vector->allocation == NULL) return;
  Vector* const copy = sqlite3_malloc(sizeof(Vector));
  if (copy == NULL) return sqlite3_free(vector->allocation);
  *copy = *vector;
  sqlite3_set_auxdata(context, index, copy, FreeVector);
}

static void ComputeDistance(sqlite3_context* context, int, sqlite3_value** arguments) {
  Vector vectors[2] = {};
  char* error = NULL;
  int code = SQLITE_OK;
  for (int index = 0; index < ArraySize(vectors) && code == SQLITE_OK; ++index) {
    const Vector* const cached = sqlite3_get_auxdata(context, index);
    if (cached == NULL) {
      code = ReadVector(arguments[index], kFloat32Vector, &vectors[index], &error);
    } else {
      vectors[index] = (Vector){cached->type, cached->dimension_count, cached->data};
    }
  }
  const enum VectorMetric metric = (uintptr_t)sqlite3_user_data(context);
  float distance = 0;
  if (code == SQLITE_OK)
    code = MeasureDistance(&vectors[0], &vectors[1], metric, INFINITY, &distance, &error);
  for (int index = 0; index < ArraySize(vectors); ++index)
    CacheParsedVector(context, index, &vectors[index]);
  if (code != SQLITE_OK) return ReportError(context, code, error);
  sqlite3_result_double(context, distance);
}

// Outside the key of an index, libsql_vector_idx() has no effect.
static void ReturnFirstArgument(sqlite3_context* context, int, sqlite3_value** arguments) {
  sqlite3_result_value(context, arguments[0]);
}

// The arguments are a column's value, type, dimension count and name. The result is NULL.
static void CheckIndexedValue(sqlite3_context* context, int, sqlite3_value** arguments) {
  if (sqlite3_value_type(arguments[0]) == SQLITE_NULL) return;
  Vector vector = {};
  char* error = NULL;
  int code = ReadVector(arguments[0], kFloat32Vector, &vector, &error);
  if (code == SQLITE_OK) {
    code = CheckVectorShape(&vector, sqlite3_value_int(arguments[1]),
                            sqlite3_value_int(arguments[2]), &error);
  }
  sqlite3_free(vector.allocation);
  if (code == SQLITE_OK) return;
  char* const message = code == SQLITE_ERROR
                            ? sqlite3_mprintf("invalid value for the vector index on %s: %z",
                                              sqlite3_value_text(arguments[3]), error)
                            : NULL;
  if (message == NULL) return sqlite3_result_error_nomem(context);
  sqlite3_result_error(context, message, -1);
  sqlite3_free(message);
}

void DefineVectorFunctions(void) {
  // With this argument count, SQLite requires at least one argument.
  enum { kOneOrMore = -3 };
  static FuncDef functions[] = {
      FUNCTION(vector, 1, kFloat32Vector, 0, ConvertVector),
      FUNCTION(vector32, 1, kFloat32Vector, 0, ConvertVector),
      FUNCTION(vector64, 1, kFloat64Vector, 0, ConvertVector),
      FUNCTION(vector1bit, 1, kBitVector, 0, ConvertVector),
      FUNCTION(vector8, 1, kFloat8Vector, 0, ConvertVector),
      FUNCTION(vector16, 1, kFloat16Vector, 0, ConvertVector),
      FUNCTION(vectorb16, 1, kBfloat16Vector, 0, ConvertVector),
      FUNCTION(vector_extract, 1, 0, 0, FormatVector),
      FUNCTION(vector_distance_cos, 2, kCosineMetric, 0, ComputeDistance),
      FUNCTION(vector_distance_l2, 2, kEuclideanMetric, 0, ComputeDistance),
      FUNCTION(libsql_vector_idx, kOneOrMore, 0, 0, ReturnFirstArgument),
      INTERNAL_FUNCTION(check_indexed_vector, 4, CheckIndexedValue),
  };
  sqlite3InsertBuiltinFuncs(functions, ArraySize(functions));
}
