#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/manifest.h"

namespace wakedb {

class DiskCache;

// The manifest with which each database name last went to sleep on this node. An entry is only a
// hint: it may be arbitrarily old, or belong to a deleted database of that name, so a wake verifies
// it (C7, C9). Any entry may be lost at any time. Thread-safe.
class ManifestCache {
 public:
  virtual ~ManifestCache() = default;

  // May suspend.
  virtual std::optional<VersionedManifest> FindManifest(const std::string& name) = 0;
  // These never suspend.
  virtual void StoreManifest(const std::string& name, const VersionedManifest& stored) = 0;
  virtual void DropManifest(const std::string& name) = 0;
  virtual void DropFromMemory(const std::string& name) = 0;
};

// Memory holds the newest entries, up to `capacity_bytes`. A database's file in `disk`, which may
// be null, also has its entry.
std::unique_ptr<ManifestCache> CreateManifestCache(size_t capacity_bytes,
                                                   std::shared_ptr<DiskCache> disk);

}  // namespace wakedb
