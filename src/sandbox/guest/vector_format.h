#pragma once

// libSQL's stored formats of vectors (docs/vectors.md). The guest and the host compile this header.

#include <stdint.h>  // NOLINT(modernize-deprecated-headers)

// Every BLOB of an odd length ends with one of these. Any other has kFloat32Vector.
enum VectorType : uint32_t {
  kFloat32Vector = 1,
  kFloat64Vector,
  kBitVector,
  // One byte per element, padded to a multiple of 4, then a scale and an offset as float.
  kFloat8Vector,
  kFloat16Vector,
  kBfloat16Vector,
};

enum VectorMetric : uint32_t { kCosineMetric, kEuclideanMetric };

enum : uint32_t { kMaxDimensionCount = 65536, kFloat8ParameterBytes = 2 * sizeof(float) };

// The size without the trailer. `dimension_count` is at most kMaxDimensionCount.
static inline uint32_t GetVectorDataBytes(enum VectorType type, uint32_t dimension_count) {
  switch (type) {
    case kFloat32Vector:
      return dimension_count * sizeof(float);
    case kFloat64Vector:
      return dimension_count * sizeof(double);
    case kBitVector:
      return (dimension_count + 7) / 8;
    case kFloat8Vector:
      return (dimension_count + 3) / 4 * 4 + kFloat8ParameterBytes;
    default:
      return dimension_count * sizeof(uint16_t);
  }
}

static inline float ConvertBitsToFloat(uint32_t bits) {
  float value;
  __builtin_memcpy(&value, &bits, sizeof(value));
  return value;
}

static inline uint32_t ConvertFloatToBits(float value) {
  uint32_t bits;
  __builtin_memcpy(&bits, &value, sizeof(bits));
  return bits;
}

// It has no branch, so that loops over it can be vectorized.
static inline float DecodeFloat16(uint32_t bits) {
  const uint32_t magnitude = bits & 0x7fff;
  const uint32_t subnormal_mask = -(uint32_t)(magnitude < 0x400);
  const uint32_t subnormal = ConvertFloatToBits((float)(int32_t)magnitude * 0x1p-24F);
  // The exponent's bias changes from 15 to 127, and that of an infinity or a NaN becomes 255.
  const uint32_t normal = (magnitude << 13) + (112U << 23);
  const uint32_t nonfinite = -(uint32_t)(magnitude >= 0x7c00) & 0x7f800000;
  return ConvertBitsToFloat((bits & 0x8000) << 16 | (subnormal & subnormal_mask) |
                            (normal & ~subnormal_mask) | nonfinite);
}

static inline float DecodeBfloat16(uint32_t bits) { return ConvertBitsToFloat(bits << 16); }
