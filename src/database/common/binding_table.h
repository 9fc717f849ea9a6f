#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/time_slicer.h"

namespace wakedb {

// The state that this node keeps for sessions between their queries. Destroying a `Binding` rolls
// back its transaction. It has an `expiry_time` and IsClosed(), and for EvictBindings() also
// GetDatabaseName() and GetMemoryBytes(). Thread-safe.
template <typename Binding>
class BindingTable {
 public:
  // Returns its id.
  UniqueId StoreBinding(Binding binding) {
    const UniqueId id = GenerateUniqueId();
    const std::lock_guard lock(mutex_);
    bindings_.emplace(id, std::move(binding));
    return id;
  }

  // A binding is absent while its query runs.
  std::optional<Binding> TakeBinding(const UniqueId& id) {
    const std::lock_guard lock(mutex_);
    auto entry = bindings_.extract(id);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }

  // These ignore a binding that is absent.
  void RenameBinding(const UniqueId& id, const UniqueId& new_id) {
    const std::lock_guard lock(mutex_);
    if (auto entry = bindings_.extract(id)) bindings_.emplace(new_id, std::move(entry.mapped()));
  }
  void ExtendBinding(const UniqueId& id, TimePoint expiry_time) {
    const std::lock_guard lock(mutex_);
    if (const auto entry = bindings_.find(id); entry != bindings_.end())
      entry->second.expiry_time = std::max(entry->second.expiry_time, expiry_time);
  }

  // Rolls back the sessions that have timed out or lost their database. Called periodically.
  void ExpireBindings() {
    const TimePoint now = GetTime();
    std::vector<Binding> expired;  // Rolled back after the lock is released.
    std::unique_lock lock(mutex_);
    for (auto entry = bindings_.begin(); entry != bindings_.end();) {
      if (entry->second.expiry_time > now && !entry->second.IsClosed()) {
        ++entry;
        continue;
      }
      expired.push_back(std::move(entry->second));
      entry = bindings_.erase(entry);
    }
    lock.unlock();
    CloseBindings(std::move(expired));
  }

  // Rolls back idle sessions of the database, largest first, until they have released `size_bytes`.
  // Returns what they released.
  size_t EvictBindings(std::string_view database_name, size_t size_bytes) {
    std::vector<Binding> evicted;  // Rolled back after the lock is released.
    std::vector<std::pair<size_t, UniqueId>> sizes;
    std::unique_lock lock(mutex_);
    for (const auto& [id, binding] : bindings_) {
      if (binding.GetDatabaseName() == database_name)
        sizes.emplace_back(binding.GetMemoryBytes(), id);
    }
    std::ranges::sort(sizes, std::greater());
    size_t released_bytes = 0;
    for (const auto& [binding_bytes, id] : sizes) {
      if (released_bytes >= size_bytes) break;
      released_bytes += binding_bytes;
      evicted.push_back(std::move(bindings_.extract(id).mapped()));
    }
    lock.unlock();
    CloseBindings(std::move(evicted));
    return released_bytes;
  }

  // Calls `should_evict` for each idle session, under the table's lock, and rolls back those for
  // which it returns true.
  template <typename Predicate>
  void EvictBindingsIf(Predicate should_evict) {
    std::vector<Binding> evicted;  // Rolled back after the lock is released.
    std::unique_lock lock(mutex_);
    for (auto entry = bindings_.begin(); entry != bindings_.end();) {
      const auto current = entry++;
      if (should_evict(std::as_const(current->second)))
        evicted.push_back(std::move(bindings_.extract(current).mapped()));
    }
    lock.unlock();
    CloseBindings(std::move(evicted));
  }

  // Calls `visit_binding` for each idle session, under the table's lock.
  template <typename Visitor>
  void VisitBindings(Visitor visit_binding) {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, binding] : bindings_) visit_binding(binding);
  }

 private:
  // Thousands of one client's sessions can end together, and each unmaps its memory.
  static void CloseBindings(std::vector<Binding> bindings) {
    for (TimeSlicer slicer; !bindings.empty(); slicer.YieldIfDue()) bindings.pop_back();
  }

  std::mutex mutex_;
  std::map<UniqueId, Binding> bindings_;
};

}  // namespace wakedb
