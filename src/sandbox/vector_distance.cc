// The guest calls this as a native import, so it takes no lock and keeps no state.

#include "sandbox/vector_distance.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "sandbox/guest_context.h"

namespace wakedb {
namespace {

constexpr size_t kLaneCount = 16;

template <typename Element>
Element LoadElement(const uint8_t* data, size_t index) {
  Element element;
  __builtin_memcpy(&element, data + index * sizeof(Element), sizeof(Element));
  return element;
}

// An element's value is `scale * byte + offset`.
struct Float8Parameters {
  float scale;
  float offset;
};

Float8Parameters LoadParameters(const uint8_t* data, uint32_t dimension_count) {
  return LoadElement<Float8Parameters>(
      data + GetVectorDataBytes(kFloat8Vector, dimension_count) - kFloat8ParameterBytes, 0);
}

// Returns a function from an index to the value of that element.
template <VectorType kType>
auto MakeDecoder(const uint8_t* data, uint32_t dimension_count) {
  if constexpr (kType == kFloat32Vector) {
    return [=](size_t index) { return LoadElement<float>(data, index); };
  } else if constexpr (kType == kFloat64Vector) {
    return [=](size_t index) { return LoadElement<double>(data, index); };
  } else if constexpr (kType == kFloat16Vector) {
    return [=](size_t index) { return DecodeFloat16(LoadElement<uint16_t>(data, index)); };
  } else if constexpr (kType == kBfloat16Vector) {
    return [=](size_t index) { return DecodeBfloat16(LoadElement<uint16_t>(data, index)); };
  } else {
    return [data, parameters = LoadParameters(data, dimension_count)](size_t index) {
      return parameters.scale * static_cast<float>(data[index]) + parameters.offset;
    };
  }
}

// Adds each row of `lanes` to its element of `sums`, in order.
template <typename Number, size_t kSumCount>
void AddLanesInOrder(Number (&lanes)[kSumCount][kLaneCount], auto& sums) {
  // Loading each term is faster than extracting it from a register.
  asm("" : "+m"(lanes));
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    for (size_t sum = 0; sum < kSumCount; ++sum) sums[sum] += lanes[sum][lane];
  }
}

using FourFloats = float __attribute__((vector_size(4 * sizeof(float))));
using EightFloats = float __attribute__((vector_size(8 * sizeof(float))));

// This overload transposes `lanes`, so that one instruction adds to all three sums.
void AddLanesInOrder(float (&lanes)[3][kLaneCount], FourFloats& sums) {
  for (size_t lane = 0; lane < kLaneCount; lane += sizeof(EightFloats) / sizeof(float)) {
    EightFloats first;
    EightFloats second;
    EightFloats third;
    __builtin_memcpy(&first, &lanes[0][lane], sizeof(first));
    __builtin_memcpy(&second, &lanes[1][lane], sizeof(second));
    __builtin_memcpy(&third, &lanes[2][lane], sizeof(third));
    const EightFloats low = __builtin_shufflevector(first, second, 0, 8, 1, 9, 4, 12, 5, 13);
    const EightFloats high = __builtin_shufflevector(first, second, 2, 10, 3, 11, 6, 14, 7, 15);
    // Element i holds columns i and i + 4.
    const EightFloats columns[] = {
        __builtin_shufflevector(low, third, 0, 1, 8, 8, 4, 5, 12, 12),
        __builtin_shufflevector(low, third, 2, 3, 9, 9, 6, 7, 13, 13),
        __builtin_shufflevector(high, third, 0, 1, 10, 10, 4, 5, 14, 14),
        __builtin_shufflevector(high, third, 2, 3, 11, 11, 6, 7, 15, 15)};
    for (const EightFloats& pair : columns) sums += __builtin_shufflevector(pair, pair, 0, 1, 2, 3);
    for (const EightFloats& pair : columns) sums += __builtin_shufflevector(pair, pair, 4, 5, 6, 7);
  }
}

// Returns the sum of each element of the array `compute_terms(index)`. Each index takes at least
// the latency of an addition.
template <typename Function>
auto SumTermsInOrder(size_t term_count, Function compute_terms) {
  using Sums = decltype(compute_terms(0));
  constexpr size_t kSumCount = std::tuple_size_v<Sums>;
  std::conditional_t<std::is_same_v<Sums, std::array<float, 3>>, FourFloats, Sums> block_sums{};
  size_t index = 0;
  for (; index + kLaneCount <= term_count; index += kLaneCount) {
    typename Sums::value_type lanes[kSumCount][kLaneCount];
#pragma GCC unroll 1
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const Sums terms = compute_terms(index + lane);
      for (size_t sum = 0; sum < kSumCount; ++sum) lanes[sum][lane] = terms[sum];
    }
    AddLanesInOrder(lanes, block_sums);
  }
  Sums sums;
  for (size_t sum = 0; sum < kSumCount; ++sum) sums[sum] = block_sums[sum];
  for (; index < term_count; ++index) {
    const Sums terms = compute_terms(index);
    for (size_t sum = 0; sum < kSumCount; ++sum) sums[sum] += terms[sum];
  }
  return sums;
}

// The same sums with other rounding errors. The compiler maps the lanes to SIMD registers. Indexes
// below format level 5 store these results, so the order of the additions must not change.
template <typename Function>
auto SumTermsInLanes(size_t term_count, Function compute_terms) {
  decltype(compute_terms(0)) sums{};
  constexpr size_t kSumCount = std::tuple_size_v<decltype(sums)>;
  typename decltype(sums)::value_type lanes[kSumCount][kLaneCount] = {};
  size_t index = 0;
  for (; index + kLaneCount <= term_count; index += kLaneCount) {
#pragma GCC unroll 1
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const auto terms = compute_terms(index + lane);
      for (size_t sum = 0; sum < kSumCount; ++sum) lanes[sum][lane] += terms[sum];
    }
  }
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    for (size_t sum = 0; sum < kSumCount; ++sum) sums[sum] += lanes[sum][lane];
  }
  for (; index < term_count; ++index) {
    const auto terms = compute_terms(index);
    for (size_t sum = 0; sum < kSumCount; ++sum) sums[sum] += terms[sum];
  }
  return sums;
}

// Returns the dot product and the two squared norms, from exact sums of the bytes.
std::array<float, 3> ComputeFloat8Products(const VectorPair& vectors) {
  uint32_t left_sum = 0;
  uint32_t right_sum = 0;
  uint32_t products[3] = {};
  for (size_t index = 0; index < vectors.dimension_count; ++index) {
    const int16_t left = vectors.left[index];
    const int16_t right = vectors.right[index];
    left_sum += left;
    right_sum += right;
    products[0] += left * right;
    products[1] += left * left;
    products[2] += right * right;
  }
  const Float8Parameters left = LoadParameters(vectors.left, vectors.dimension_count);
  const Float8Parameters right = LoadParameters(vectors.right, vectors.dimension_count);
  const auto count = static_cast<float>(vectors.dimension_count);
  const auto compute_norm = [&](Float8Parameters vector, uint32_t square_sum, uint32_t sum) {
    return vector.scale * vector.scale * static_cast<float>(square_sum) +
           2 * vector.scale * vector.offset * static_cast<float>(sum) +
           vector.offset * vector.offset * count;
  };
  return {left.scale * right.scale * static_cast<float>(products[0]) +
              left.scale * right.offset * static_cast<float>(left_sum) +
              right.scale * left.offset * static_cast<float>(right_sum) +
              left.offset * right.offset * count,
          compute_norm(left, products[1], left_sum), compute_norm(right, products[2], right_sum)};
}

// In any order, the error of a sum of n floats is about n * 2^-24 of the sum of their magnitudes at
// most. For the dot product, the product of the norms bounds that sum. So two orders give cosines,
// or ratios of Euclidean distances, that differ by about half of this result at most.
double GetErrorBound(uint32_t dimension_count) { return (dimension_count + 4) * 0x1p-21; }

// Whether overflow and underflow cannot invalidate GetErrorBound().
bool IsInSafeRange(double square_sum) { return square_sum > 0x1p-60 && square_sum < 0x1p60; }

template <typename Number>
double ConvertToCosineDistance(const std::array<Number, 3>& products) {
  const auto [dot_product, left_norm, right_norm] = products;
  return 1 - dot_product / std::sqrt(double{left_norm * right_norm});
}

float ComputeEuclideanDistance(const VectorPair& vectors, auto left, auto right,
                               float max_distance) {
  const uint32_t count = vectors.dimension_count;
  const auto compute_terms = [&](size_t index) {
    const auto difference = left(index) - right(index);
    return std::array{difference * difference};
  };
  if (vectors.adds_in_lanes || max_distance < INFINITY) {
    const double square_sum = SumTermsInLanes(count, compute_terms)[0];
    if (vectors.adds_in_lanes) return static_cast<float>(std::sqrt(square_sum));
    if (IsInSafeRange(square_sum) &&
        std::sqrt(square_sum) * (1 - GetErrorBound(count)) > max_distance)
      return INFINITY;
  }
  return static_cast<float>(std::sqrt(double{SumTermsInOrder(count, compute_terms)[0]}));
}

float ComputeCosineDistance(const VectorPair& vectors, auto left, auto right, float max_distance) {
  const uint32_t count = vectors.dimension_count;
  const auto compute_terms = [&](size_t index) {
    const auto first = left(index);
    const auto second = right(index);
    return std::array{first * second, first * first, second * second};
  };
  if (vectors.adds_in_lanes || max_distance < INFINITY) {
    const auto products = SumTermsInLanes(count, compute_terms);
    if (vectors.adds_in_lanes) return static_cast<float>(ConvertToCosineDistance(products));
    if (IsInSafeRange(products[1]) && IsInSafeRange(products[2]) &&
        ConvertToCosineDistance(products) - GetErrorBound(count) > max_distance)
      return INFINITY;
  }
  return static_cast<float>(ConvertToCosineDistance(SumTermsInOrder(count, compute_terms)));
}

template <VectorType kType>
float ComputeTypedDistance(const VectorPair& vectors, VectorMetric metric, float max_distance) {
  const uint32_t count = vectors.dimension_count;
  const auto left = MakeDecoder<kType>(vectors.left, count);
  const auto right = MakeDecoder<kType>(vectors.right, count);
  if (metric == kEuclideanMetric)
    return ComputeEuclideanDistance(vectors, left, right, max_distance);
  if constexpr (kType == kFloat8Vector) {
    return static_cast<float>(ConvertToCosineDistance(ComputeFloat8Products(vectors)));
  } else {
    return ComputeCosineDistance(vectors, left, right, max_distance);
  }
}

float DispatchByType(const VectorPair& vectors, VectorMetric metric, float max_distance) {
  switch (vectors.type) {
    case kFloat32Vector:
      return ComputeTypedDistance<kFloat32Vector>(vectors, metric, max_distance);
    case kFloat64Vector:
      return ComputeTypedDistance<kFloat64Vector>(vectors, metric, max_distance);
    case kFloat8Vector:
      return ComputeTypedDistance<kFloat8Vector>(vectors, metric, max_distance);
    case kFloat16Vector:
      return ComputeTypedDistance<kFloat16Vector>(vectors, metric, max_distance);
    case kBfloat16Vector:
      return ComputeTypedDistance<kBfloat16Vector>(vectors, metric, max_distance);
    default:
      return NAN;
  }
}

#ifdef __x86_64__
[[gnu::flatten, gnu::target("avx2")]] float ComputeDistanceWithAvx2(const VectorPair& vectors,
                                                                    VectorMetric metric,
                                                                    float max_distance) {
  return DispatchByType(vectors, metric, max_distance);
}
#endif

}  // namespace

[[gnu::flatten]] float ComputeDistancePortably(const VectorPair& vectors, VectorMetric metric,
                                               float max_distance) {
  return DispatchByType(vectors, metric, max_distance);
}

float ComputeDistance(const VectorPair& vectors, VectorMetric metric, float max_distance) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return ComputeDistanceWithAvx2(vectors, metric, max_distance);
#endif
  return ComputeDistancePortably(vectors, metric, max_distance);
}

}  // namespace wakedb

extern "C" f32 w2c_env_NativeComputeDistance(w2c_env* env, u32 type, u32 metric, u32 left,
                                             u32 right, u32 dimension_count, u32 adds_in_lanes,
                                             f32 max_distance) {
  const wasm_rt_memory_t& memory = reinterpret_cast<const w2c_guest*>(env)->w2c_memory;
  const auto vector_type = static_cast<VectorType>(type);
  if (dimension_count > kMaxDimensionCount ||
      u64{std::max(left, right)} + GetVectorDataBytes(vector_type, dimension_count) > memory.size)
    wasm_rt_trap(WASM_RT_TRAP_OOB);
  return wakedb::ComputeDistance(
      {vector_type, dimension_count, memory.data + left, memory.data + right, adds_in_lanes != 0},
      static_cast<VectorMetric>(metric), max_distance);
}
