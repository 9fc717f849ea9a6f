#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/checksum.h"

namespace wakedb {

// A sharded map from database name to a shared object, with a deterministic order. Thread-safe.
template <typename T>
class NameTable {
 public:
  std::shared_ptr<T> FindEntry(const std::string& name) {
    Shard& shard = GetShard(name);
    const std::lock_guard lock(shard.mutex);
    const auto entry = shard.entries.find(name);
    return entry == shard.entries.end() ? nullptr : entry->second;
  }

  // Returns the existing entry if there is one, and otherwise `value`.
  std::shared_ptr<T> InsertEntry(const std::string& name, std::shared_ptr<T> value) {
    Shard& shard = GetShard(name);
    const std::lock_guard lock(shard.mutex);
    const auto [entry, is_inserted] = shard.entries.try_emplace(name, std::move(value));
    size_ += is_inserted;
    return entry->second;
  }

  // Does nothing unless the entry is `value`.
  void EraseEntry(const std::string& name, const std::shared_ptr<T>& value) {
    Shard& shard = GetShard(name);
    const std::lock_guard lock(shard.mutex);
    const auto entry = shard.entries.find(name);
    if (entry == shard.entries.end() || entry->second != value) return;
    shard.entries.erase(entry);
    --size_;
  }

  std::vector<std::shared_ptr<T>> ListEntries() {
    std::vector<std::shared_ptr<T>> values;
    if (size_ == 0) return values;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      for (const auto& [name, value] : shard.entries) values.push_back(value);
    }
    return values;
  }

  size_t GetSize() const { return size_; }

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    std::map<std::string, std::shared_ptr<T>> entries;
  };

  Shard& GetShard(const std::string& name) {
    return shards_[ComputeChecksum(name) % shards_.size()];
  }

  std::array<Shard, 64> shards_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace wakedb
