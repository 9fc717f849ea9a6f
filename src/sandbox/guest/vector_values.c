// Reads, converts and compares vectors. Conversions round as libSQL's do, so both store equal
// bytes.

#include <math.h>

#include "vectors.h"

enum { kMaxQuotedBytes = 32, kMaxFloat8Code = 255 };

int FormatError(char** error, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  *error = sqlite3_vmprintf(format, arguments);
  va_end(arguments);
  return *error == NULL ? SQLITE_NOMEM : SQLITE_ERROR;
}

const char* GetVectorTypeName(enum VectorType type) {
  static const char* const kNames[] = {
      [kFloat32Vector] = "FLOAT32", [kFloat64Vector] = "FLOAT64", [kBitVector] = "FLOAT1BIT",
      [kFloat8Vector] = "FLOAT8",   [kFloat16Vector] = "FLOAT16", [kBfloat16Vector] = "FLOATB16"};
  return kNames[type];
}

static int RejectDimensionCount(char** error) {
  return FormatError(error, "a vector has more than %u dimensions", kMaxDimensionCount);
}

static int ReadBlob(const uint8_t* bytes, int size_bytes, Vector* vector, char** error) {
  const enum VectorType type = size_bytes % 2 == 0 ? kFloat32Vector : bytes[size_bytes - 1];
  if (type < kFloat32Vector || type > kBfloat16Vector)
    return FormatError(error, "a vector BLOB ends with the unknown type %u", type);
  int64_t data_bytes = size_bytes - size_bytes % 2;
  int64_t count = 0;
  if (type == kBitVector || type == kFloat8Vector) {
    // The byte before the type counts the bits or bytes that are no elements.
    const int unused_count = data_bytes == 0 ? 1 : bytes[data_bytes - 1];
    if (type == kFloat8Vector) data_bytes -= 2;
    count =
        (type == kBitVector ? 8 * data_bytes : data_bytes - kFloat8ParameterBytes) - unused_count;
  } else {
    count = data_bytes / GetVectorDataBytes(type, 1);
  }
  if (count > kMaxDimensionCount) return RejectDimensionCount(error);
  if (count < 0 || (type != kBitVector && GetVectorDataBytes(type, count) != data_bytes)) {
    return FormatError(error, "a BLOB of %d bytes is not a valid %s vector", size_bytes,
                       GetVectorTypeName(type));
  }
  *vector = (Vector){type, count, bytes};
  return SQLITE_OK;
}

static char* SkipSpaces(char* text) {
  while (sqlite3Isspace(*text)) ++text;
  return text;
}

// `text` follows the opening bracket, and is overwritten. `vector` has space for every element.
static int ParseElements(char* text, Vector* vector, char** error) {
  text = SkipSpaces(text);
  char separator = *text == ']' ? *text++ : ',';
  while (separator == ',') {
    char* const number = text;
    while (*text != ',' && *text != ']' && *text != '\0') ++text;
    separator = *text;
    if (separator == '\0') return FormatError(error, "the text of a vector must end with ']'");
    *text++ = '\0';
    double value = 0;
    if (!ParseElement(number, &value)) {
      return FormatError(error, "element %u of a vector is not a number: '%.*s'",
                         vector->dimension_count, kMaxQuotedBytes, number);
    }
    if (vector->type == kFloat64Vector) {
      ((double*)vector->allocation)[vector->dimension_count++] = value;
    } else {
      ((float*)vector->allocation)[vector->dimension_count++] = (float)value;
    }
  }
  if (*SkipSpaces(text) == '\0') return SQLITE_OK;
  return FormatError(error, "the text of a vector continues after ']'");
}

static int ReadText(const char* text, enum VectorType type, Vector* vector, char** error) {
  while (sqlite3Isspace(*text)) ++text;
  if (*text++ != '[') return FormatError(error, "the text of a vector must start with '['");
  size_t size_bytes = 0;
  uint32_t max_count = 1;
  for (; text[size_bytes] != '\0'; ++size_bytes) max_count += text[size_bytes] == ',';
  if (max_count > kMaxDimensionCount) return RejectDimensionCount(error);
  const uint32_t data_bytes = GetVectorDataBytes(type, max_count);
  // The elements, then a copy of the text.
  uint8_t* const allocation = sqlite3_malloc64(data_bytes + size_bytes + 1);
  if (allocation == NULL) return SQLITE_NOMEM;
  Vector parsed = {type, 0, allocation, allocation};
  const int code =
      ParseElements(memcpy(allocation + data_bytes, text, size_bytes + 1), &parsed, error);
  if (code == SQLITE_OK) {
    *vector = parsed;
  } else {
    sqlite3_free(allocation);
  }
  return code;
}

int ReadVector(sqlite3_value* value, enum VectorType text_type, Vector* vector, char** error) {
  const int type = sqlite3_value_type(value);
  if (type == SQLITE_TEXT) {
    const char* const text = (const char*)sqlite3_value_text(value);
    return text == NULL ? SQLITE_NOMEM : ReadText(text, text_type, vector, error);
  }
  if (type != SQLITE_BLOB) {
    return FormatError(error, "a vector must be TEXT or a BLOB, not %s",
                       type == SQLITE_NULL ? "NULL" : "a number");
  }
  const int size_bytes = sqlite3_value_bytes(value);
  const uint8_t* const bytes = size_bytes == 0 ? (const uint8_t*)"" : sqlite3_value_blob(value);
  return bytes == NULL ? SQLITE_NOMEM : ReadBlob(bytes, size_bytes, vector, error);
}

#define LOAD_ELEMENT(type, data, index)                                           \
  ({                                                                              \
    type element;                                                                 \
    __builtin_memcpy(&element, (data) + (index) * sizeof(type), sizeof(element)); \
    element;                                                                      \
  })

// The sign of a computed NaN depends on the CPU. This returns that of x86-64.
static float NormalizeNan(float value) {
  return isnan(value) ? ConvertBitsToFloat(0xffc00000) : value;
}

double GetElement(const Vector* vector, uint32_t index) {
  const uint8_t* const data = vector->data;
  switch (vector->type) {
    case kFloat32Vector:
      return LOAD_ELEMENT(float, data, index);
    case kFloat64Vector:
      return LOAD_ELEMENT(double, data, index);
    case kBitVector:
      return (data[index / 8] >> index % 8 & 1) != 0 ? 1 : -1;
    case kFloat8Vector: {
      const uint8_t* const parameters =
          data + GetVectorDataBytes(kFloat8Vector, vector->dimension_count) - kFloat8ParameterBytes;
      return NormalizeNan(LOAD_ELEMENT(float, parameters, 0) * (float)data[index] +
                          LOAD_ELEMENT(float, parameters, 1));
    }
    case kFloat16Vector:
      return DecodeFloat16(LOAD_ELEMENT(uint16_t, data, index));
    case kBfloat16Vector:
      return DecodeBfloat16(LOAD_ELEMENT(uint16_t, data, index));
  }
  __builtin_trap();
}

static uint16_t EncodeFloat16(float value) {
  enum { kInfinity = 0x7c00, kNan = 0x7e00, kDroppedBitCount = 13, kMinExponent = -14 };
  const uint32_t bits = ConvertFloatToBits(value);
  const uint32_t sign = bits >> 16 & 0x8000;
  if (isnan(value)) return sign | kNan;
  const int exponent = (int)(bits >> 23 & 0xff) - 127;
  const uint32_t significand = (bits & 0x7fffff) | 0x800000;
  // The leading bit of a normal significand adds 1 to the exponent field. As in libSQL, the bits
  // that a subnormal one loses here do not affect the rounding.
  const uint32_t unrounded = exponent < kMinExponent
                                 ? significand >> MIN(kMinExponent - exponent, 31)
                                 : ((uint32_t)(exponent - kMinExponent) << 23) + significand;
  const uint32_t half = (1 << (kDroppedBitCount - 1)) - 1 + (unrounded >> kDroppedBitCount & 1);
  return sign | MIN((unrounded + half) >> kDroppedBitCount, kInfinity);
}

static void EncodeFloat8(const Vector* source, uint8_t* data) {
  float min = 0;
  float max = 0;
  for (uint32_t index = 0; index < source->dimension_count; ++index) {
    const float value = (float)GetElement(source, index);
    if (index == 0 || !(min < value)) min = value;
    if (index == 0 || !(max > value)) max = value;
  }
  const float parameters[] = {NormalizeNan((max - min) / kMaxFloat8Code), min};
  for (uint32_t index = 0; index < source->dimension_count; ++index) {
    const double value = GetElement(source, index);
    const float code = source->type == kFloat64Vector ? (float)((value - min) / parameters[0])
                                                      : ((float)value - min) / parameters[0];
    data[index] = code > 0 ? (uint8_t)floor(MIN(code, kMaxFloat8Code) + 0.5) : 0;
  }
  memcpy(data + GetVectorDataBytes(kFloat8Vector, source->dimension_count) - sizeof(parameters),
         parameters, sizeof(parameters));
}

// `data` is aligned and zeroed.
static void EncodeElements(const Vector* source, enum VectorType type, uint8_t* data) {
  for (uint32_t index = 0; index < source->dimension_count; ++index) {
    const double value = GetElement(source, index);
    if (type == kFloat32Vector) ((float*)data)[index] = (float)value;
    if (type == kFloat64Vector) ((double*)data)[index] = value;
    if (type == kBitVector) data[index / 8] |= (value > 0) << index % 8;
    if (type == kFloat16Vector) ((uint16_t*)data)[index] = EncodeFloat16((float)value);
    if (type == kBfloat16Vector) ((uint16_t*)data)[index] = ConvertFloatToBits((float)value) >> 16;
  }
}

uint8_t* EncodeVector(const Vector* source, enum VectorType type, uint32_t* size_bytes) {
  const uint32_t count = source->dimension_count;
  const uint32_t data_bytes = GetVectorDataBytes(type, count);
  const bool has_unused_count = type == kBitVector || type == kFloat8Vector;
  // Padding makes the size odd.
  *size_bytes = type == kFloat32Vector ? data_bytes : (data_bytes + has_unused_count + 1) | 1;
  uint8_t* const blob = sqlite3MallocZero(*size_bytes + 1);
  if (blob == NULL) return NULL;
  if (type == source->type) {
    memcpy(blob, source->data, data_bytes);
  } else if (type == kFloat8Vector) {
    EncodeFloat8(source, blob);
  } else {
    EncodeElements(source, type, blob);
  }
  if (type == kBitVector) blob[*size_bytes - 2] = 8 * (*size_bytes - 1) - count;
  if (type == kFloat8Vector) blob[*size_bytes - 2] = data_bytes - kFloat8ParameterBytes - count;
  if (type != kFloat32Vector) blob[*size_bytes - 1] = type;
  return blob;
}

int CheckVectorShape(const Vector* vector, enum VectorType type, uint32_t dimension_count,
                     char** error) {
  if (vector->type == type && vector->dimension_count == dimension_count) return SQLITE_OK;
  return FormatError(error, "expected a %s vector of %u dimensions, but got a %s vector of %u",
                     GetVectorTypeName(type), dimension_count, GetVectorTypeName(vector->type),
                     vector->dimension_count);
}

static uint32_t CountDifferentBits(const uint8_t* left, const uint8_t* right, uint32_t size_bytes) {
  uint32_t count = 0;
  for (uint32_t index = 0; index < size_bytes / sizeof(uint64_t); ++index) {
    const uint64_t left_word = LOAD_ELEMENT(uint64_t, left, index);
    count += __builtin_popcountll(left_word ^ LOAD_ELEMENT(uint64_t, right, index));
  }
  for (uint32_t index = size_bytes - size_bytes % sizeof(uint64_t); index < size_bytes; ++index)
    count += __builtin_popcount(left[index] ^ right[index]);
  return count;
}

int MeasureDistance(const Vector* left, const Vector* right, enum VectorMetric metric,
                    float max_distance, float* distance, char** error) {
  const uint32_t count = left->dimension_count;
  const int code = CheckVectorShape(right, left->type, count, error);
  if (code != SQLITE_OK) return code;
  if (left->type != kBitVector) {
    *distance = NativeComputeDistance(left->type, metric, left->data, right->data, count,
                                      !shared_state.uses_revised_extensions, max_distance);
    return SQLITE_OK;
  }
  if (metric != kCosineMetric) return FormatError(error, "FLOAT1BIT vectors have no L2 distance");
  *distance =
      (float)CountDifferentBits(left->data, right->data, GetVectorDataBytes(kBitVector, count));
  return SQLITE_OK;
}
