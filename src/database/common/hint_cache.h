#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "runtime/read_mostly_mutex.h"

namespace wakedb {

// A bounded map from database name to a hint that may be stale or dropped. Thread-safe.
template <typename Hint>
class HintCache {
 public:
  std::optional<Hint> FindHint(const std::string& name) {
    const std::shared_lock lock(mutex_);
    for (const Generation* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(name); entry != generation->end())
        return entry->second;
    }
    return std::nullopt;
  }

  void StoreHint(const std::string& name, Hint hint) {
    const std::lock_guard lock(mutex_);
    if (current_.size() == kGenerationSize) previous_ = std::exchange(current_, {});
    current_.insert_or_assign(name, std::move(hint));
  }

  void EraseHint(const std::string& name) {
    if (!FindHint(name)) return;
    const std::lock_guard lock(mutex_);
    current_.erase(name);
    previous_.erase(name);
  }

 private:
  using Generation = absl::flat_hash_map<std::string, Hint>;
  static constexpr size_t kGenerationSize = 25000;

  ReadMostlyMutex mutex_;
  Generation current_;
  Generation previous_;
};

}  // namespace wakedb
