#pragma once

#include "sandbox/guest/vector_format.h"

namespace wakedb {

// The data of two vectors, each of GetVectorDataBytes() bytes. `type` is not kBitVector.
struct VectorPair {
  VectorType type;
  uint32_t dimension_count;
  const uint8_t* left;
  const uint8_t* right;
};

// Indexes can store the result, so its order of operations is part of the function revision:
// element i of each complete block of 16 is added to partial sum i. The partial sums are then added
// in order, and the remaining elements after them. No operation is fused. The cosine distance of
// kFloat8Vector uses exact sums of integers instead.
float ComputeDistance(const VectorPair& vectors, VectorMetric metric);
// The same result from the instructions that every CPU has.
float ComputeDistancePortably(const VectorPair& vectors, VectorMetric metric);

}  // namespace wakedb
