#pragma once

#include <utility>

namespace wakedb {

// While it exists, MakeLayerError() counts nothing: damage in a cache's copy of a layer says
// nothing about the layer. Its fiber must not suspend.
class CachedCopyScope {
 public:
  CachedCopyScope() = default;
  CachedCopyScope(const CachedCopyScope&) = delete;
  ~CachedCopyScope() { is_active_ = was_active_; }

  static bool IsActive() { return is_active_; }

 private:
  static inline thread_local constinit bool is_active_ = false;
  const bool was_active_ = std::exchange(is_active_, true);
};

}  // namespace wakedb
