#pragma once

// Vector values, indexes and search (docs/vectors.md).

#include "guest.h"
#include "vector_format.h"

typedef struct {
  enum VectorType type;
  uint32_t dimension_count;
  // GetVectorDataBytes() bytes, which may be unaligned.
  const uint8_t* data;
  // Holds `data` if the vector was parsed from text, and is null otherwise. The caller frees it.
  void* allocation;
} Vector;

// A native import. `type` is not kBitVector.
float NativeComputeDistance(enum VectorType type, enum VectorMetric metric, const void* left,
                            const void* right, uint32_t dimension_count, bool adds_in_lanes,
                            float max_distance);

// Each function with `error` returns a SQLite result code, and allocates a message for
// SQLITE_ERROR.

// vector_decimals.c

// Returns false unless all of `text` is a number, apart from spaces around it.
bool ParseElement(const char* text, double* value);
// Rounds to the 6 significant digits that "%g" prints.
double RoundToPrintedDigits(double element);

// vector_values.c

__attribute__((format(printf, 2, 3))) int FormatError(char** error, const char* format, ...);
const char* GetVectorTypeName(enum VectorType type);
// A BLOB is not copied. Text gets `text_type`, which is kFloat32Vector or kFloat64Vector.
int ReadVector(sqlite3_value* value, enum VectorType text_type, Vector* vector, char** error);
double GetElement(const Vector* vector, uint32_t index);
// Returns the allocated BLOB of `source` as a vector of `type`, or null if there is no memory.
uint8_t* EncodeVector(const Vector* source, enum VectorType type, uint32_t* size_bytes);
// Fails unless `vector` has that type and dimension count.
int CheckVectorShape(const Vector* vector, enum VectorType type, uint32_t dimension_count,
                     char** error);
// `distance` is NaN if it is undefined, as the cosine distance of a zero vector is. It can be
// infinity in place of a result above `max_distance`.
int MeasureDistance(const Vector* left, const Vector* right, enum VectorMetric metric,
                    float max_distance, float* distance, char** error);

// vector_index.c

typedef struct {
  int column_index;
  enum VectorType type;
  uint32_t dimension_count;
  enum VectorMetric metric;
  // Whether its CREATE INDEX has a WHERE clause.
  bool is_partial;
} VectorIndex;

int DescribeVectorIndex(const Index* index, VectorIndex* description, char** error);
