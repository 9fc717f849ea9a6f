#pragma once

#include <memory>

namespace wakedb {

template <typename T, auto Free>
using OpenSslPointer = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;

}  // namespace wakedb
