#include "storage/manifest_cache.h"

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>

#include "storage/cache/disk_cache.h"

namespace wakedb {
namespace {

class TieredManifestCache final : public ManifestCache {
 public:
  TieredManifestCache(size_t capacity_bytes, std::shared_ptr<DiskCache> disk)
      : capacity_bytes_(capacity_bytes), disk_(std::move(disk)) {}

  std::optional<VersionedManifest> FindManifest(const std::string& name) override {
    std::optional<Entry> entry = FindInMemory(name);
    if (!entry) entry = FindOnDisk(name);
    if (!entry) return std::nullopt;
    Result<Manifest> manifest = DecodeObject<Manifest>(entry->bytes, name);
    if (!manifest) return std::nullopt;
    return VersionedManifest{*std::move(manifest), std::move(entry->etag)};
  }

  void StoreManifest(const std::string& name, const VersionedManifest& stored) override {
    Entry entry{name, stored.etag, EncodeObject(stored.manifest)};
    entry.bytes.shrink_to_fit();
    if (const auto database =
            disk_ ? disk_->FindKnownDatabase(stored.manifest.database_id) : nullptr)
      database->KeepManifest(SerializeValue(entry));
    const std::lock_guard lock(mutex_);
    EraseEntryLocked(name);
    size_bytes_ += entry.GetSizeBytes();
    const auto position = entries_.insert(entries_.end(), std::move(entry));
    positions_.emplace(position->name, position);
    while (size_bytes_ > capacity_bytes_) EraseEntryLocked(entries_.front().name);
  }

  void DropManifest(const std::string& name) override {
    DropFromMemory(name);
    if (const auto database = disk_ ? disk_->FindDatabase(name) : nullptr)
      database->KeepManifest({});
  }

  void DropFromMemory(const std::string& name) override {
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

    WAKEDB_FIELDS(name, etag, bytes)
  };

  std::optional<Entry> FindInMemory(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto position = positions_.find(name);
    return position == positions_.end() ? std::nullopt : std::optional(*position->second);
  }

  std::optional<Entry> FindOnDisk(const std::string& name) const {
    const auto database = disk_ ? disk_->FindDatabase(name) : nullptr;
    const std::string bytes = database ? database->ReadManifest() : std::string();
    if (bytes.empty()) return std::nullopt;
    Result<Entry> entry = DeserializeValue<Entry>(bytes, name);
    return entry && entry->name == name ? std::optional(*std::move(entry)) : std::nullopt;
  }

  void EraseEntryLocked(std::string_view name) {
    const auto position = positions_.extract(name);
    if (!position) return;
    size_bytes_ -= position.mapped()->GetSizeBytes();
    entries_.erase(position.mapped());
  }

  const size_t capacity_bytes_;
  const std::shared_ptr<DiskCache> disk_;
  std::mutex mutex_;
  // Oldest first. Each sleep stores an entry, so this is also the order of use.
  std::list<Entry> entries_;
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> positions_;
  size_t size_bytes_ = 0;
};

}  // namespace

std::unique_ptr<ManifestCache> CreateManifestCache(size_t capacity_bytes,
                                                   std::shared_ptr<DiskCache> disk) {
  return std::make_unique<TieredManifestCache>(capacity_bytes, std::move(disk));
}

}  // namespace wakedb
