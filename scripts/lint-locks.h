// scripts/lint includes this first. libstdc++'s locks lack the attributes that -Wthread-safety
// needs to check ABSL_GUARDED_BY, so this declares them again. Nothing is compiled with it.
#pragma once
#pragma clang system_header

namespace std {
class __attribute__((capability("mutex"))) mutex;
}

#include <bits/std_mutex.h>
#include <bits/unique_lock.h>

namespace std {

template <>
class __attribute__((scoped_lockable)) lock_guard<mutex> {
 public:
  explicit lock_guard(mutex& guarded) __attribute__((acquire_capability(guarded)));
  ~lock_guard() __attribute__((release_capability()));
};

template <>
class __attribute__((scoped_lockable)) unique_lock<mutex> {
 public:
  unique_lock();
  explicit unique_lock(std::mutex& guarded) __attribute__((acquire_capability(guarded)));
  unique_lock(std::mutex& guarded, defer_lock_t) __attribute__((locks_excluded(guarded)));
  unique_lock(std::mutex& guarded, adopt_lock_t) __attribute__((requires_capability(guarded)));
  unique_lock(std::mutex& guarded, try_to_lock_t);
  unique_lock(unique_lock&& other) noexcept;
  unique_lock& operator=(unique_lock&& other) noexcept;
  ~unique_lock() __attribute__((release_capability()));

  void lock() __attribute__((acquire_capability()));
  bool try_lock() __attribute__((try_acquire_capability(true)));
  void unlock() __attribute__((release_capability()));
  std::mutex* release();
  std::mutex* mutex() const;
  bool owns_lock() const;
  explicit operator bool() const;
};

}  // namespace std
