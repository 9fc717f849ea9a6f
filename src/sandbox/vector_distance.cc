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

// Returns the sum of each element of the array `compute_terms(index)`. The compiler maps the lanes
// to SIMD registers.
template <typename Function>
auto SumTerms(size_t term_count, Function compute_terms) {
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

template <VectorType kType>
float ComputeTypedDistance(const VectorPair& vectors, VectorMetric metric) {
  const uint32_t count = vectors.dimension_count;
  const auto left = MakeDecoder<kType>(vectors.left, count);
  const auto right = MakeDecoder<kType>(vectors.right, count);
  if (metric == kEuclideanMetric) {
    const auto [square_sum] = SumTerms(count, [&](size_t index) {
      const auto difference = left(index) - right(index);
      return std::array{difference * difference};
    });
    return static_cast<float>(std::sqrt(double{square_sum}));
  }
  const auto [dot_product, left_norm, right_norm] = [&] {
    if constexpr (kType == kFloat8Vector) {
      return ComputeFloat8Products(vectors);
    } else {
      return SumTerms(count, [&](size_t index) {
        const auto first = left(index);
        const auto second = right(index);
        return std::array{first * second, first * first, second * second};
      });
    }
  }();
  return static_cast<float>(1 - dot_product / std::sqrt(double{left_norm * right_norm}));
}

float DispatchByType(const VectorPair& vectors, VectorMetric metric) {
  switch (vectors.type) {
    case kFloat32Vector:
      return ComputeTypedDistance<kFloat32Vector>(vectors, metric);
    case kFloat64Vector:
      return ComputeTypedDistance<kFloat64Vector>(vectors, metric);
    case kFloat8Vector:
      return ComputeTypedDistance<kFloat8Vector>(vectors, metric);
    case kFloat16Vector:
      return ComputeTypedDistance<kFloat16Vector>(vectors, metric);
    case kBfloat16Vector:
      return ComputeTypedDistance<kBfloat16Vector>(vectors, metric);
    default:
      return NAN;
  }
}

#ifdef __x86_64__
[[gnu::flatten, gnu::target("avx2")]] float ComputeDistanceWithAvx2(const VectorPair& vectors,
                                                                    VectorMetric metric) {
  return DispatchByType(vectors, metric);
}
#endif

}  // namespace

[[gnu::flatten]] float ComputeDistancePortably(const VectorPair& vectors, VectorMetric metric) {
  return DispatchByType(vectors, metric);
}

float ComputeDistance(const VectorPair& vectors, VectorMetric metric) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return ComputeDistanceWithAvx2(vectors, metric);
#endif
  return ComputeDistancePortably(vectors, metric);
}

}  // namespace wakedb

extern "C" f32 w2c_env_NativeComputeDistance(w2c_env* env, u32 type, u32 metric, u32 left,
                                             u32 right, u32 dimension_count) {
  const wasm_rt_memory_t& memory = reinterpret_cast<const w2c_guest*>(env)->w2c_memory;
  const auto vector_type = static_cast<VectorType>(type);
  if (dimension_count > kMaxDimensionCount ||
      u64{std::max(left, right)} + GetVectorDataBytes(vector_type, dimension_count) > memory.size)
    wasm_rt_trap(WASM_RT_TRAP_OOB);
  return wakedb::ComputeDistance(
      {vector_type, dimension_count, memory.data + left, memory.data + right},
      static_cast<VectorMetric>(metric));
}
