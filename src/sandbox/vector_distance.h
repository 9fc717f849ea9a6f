#pragma once

#include "sandbox/guest/vector_format.h"

namespace wakedb {

// The data of two vectors, each of GetVectorDataBytes() bytes. `type` is not kBitVector.
struct VectorPair {
  VectorType type;
  uint32_t dimension_count;
  const uint8_t* left;
  const uint8_t* right;
  // Selects the bits of release 0.4.0 instead of libSQL's: each sum has 16 partial sums.
  bool adds_in_lanes = false;
};

// Indexes and generated columns can store the result, so it has the bits of libSQL's on x86-64:
// each sum adds its terms in order, and no operation is fused. The cosine distance of kFloat8Vector
// uses exact sums of integers. In place of a result above `max_distance`, this can return infinity,
// which is several times as fast.
float ComputeDistance(const VectorPair& vectors, VectorMetric metric, float max_distance);
// The same result from the instructions that every CPU has.
float ComputeDistancePortably(const VectorPair& vectors, VectorMetric metric, float max_distance);

}  // namespace wakedb
