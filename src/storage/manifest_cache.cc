#include "storage/manifest_cache.h"

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>

namespace wakedb {
namespace {

class MemoryManifestCache final : public ManifestCache {
 public:
  explicit MemoryManifestCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::optional<VersionedManifest> FindManifest(const std::string& name) override {
    std::unique_lock lock(mutex_);
    const auto position = positions_.find(name);
    if (position == positions_.end()) return std::nullopt;
    Entry entry = *position->second;
    lock.unlock();
    Result<Manifest> manifest = DecodeObject<Manifest>(entry.bytes, name);
    if (!manifest) return std::nullopt;
    return VersionedManifest{*std::move(manifest), std::move(entry.etag)};
  }

  void StoreManifest(const std::string& name, const VersionedManifest& stored) override {
    Entry entry{name, stored.etag, EncodeObject(stored.manifest)};
    entry.bytes.shrink_to_fit();
    const std::lock_guard lock(mutex_);
    EraseEntryLocked(name);
    size_bytes_ += entry.GetSizeBytes();
    const auto position = entries_.insert(entries_.end(), std::move(entry));
    positions_.emplace(position->name, position);
    while (size_bytes_ > capacity_bytes_) EraseEntryLocked(entries_.front().name);
  }

  void DropManifest(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    EraseEntryLocked(name);
  }

 private:
  struct Entry {
    std::string name;
    std::string etag;
    std::string bytes;

    size_t GetSizeBytes() const {
      return 2 * sizeof(Entry) + name.size() + etag.size() + bytes.size();
    }
  };

  void EraseEntryLocked(std::string_view name) {
    const auto position = positions_.extract(name);
    if (!position) return;
    size_bytes_ -= position.mapped()->GetSizeBytes();
    entries_.erase(position.mapped());
  }

  const size_t capacity_bytes_;
  std::mutex mutex_;
  // Oldest first. A wake drops its entry, so this is also the order of use.
  std::list<Entry> entries_;
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> positions_;
  size_t size_bytes_ = 0;
};

}  // namespace

std::unique_ptr<ManifestCache> CreateMemoryManifestCache(size_t capacity_bytes) {
  return std::make_unique<MemoryManifestCache>(capacity_bytes);
}

}  // namespace wakedb
