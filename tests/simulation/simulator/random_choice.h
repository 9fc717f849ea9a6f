#pragma once

#include <initializer_list>
#include <iterator>

#include "runtime/runtime.h"

namespace wakedb {

inline bool DrawOneIn(uint64_t count) { return GenerateRandom() % count == 0; }

inline Duration DrawDuration(Duration max_duration) {
  return Duration(GenerateRandom() % (max_duration.count() + 1));
}

template <typename Range>
auto DrawElement(const Range& values) {
  return *std::next(std::begin(values), GenerateRandom() % std::size(values));
}

template <typename T>
T DrawValue(std::initializer_list<T> values) {
  return DrawElement(values);
}

}  // namespace wakedb
