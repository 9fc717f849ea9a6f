#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/manifest.h"

namespace wakedb {

// The last manifest without an owner that this node has stored for each database name. An entry is
// only a hint: it may be arbitrarily old, or belong to a deleted database of that name, so a wake
// verifies it (C7). Any entry may be lost at any time. Thread-safe.
class ManifestCache {
 public:
  virtual ~ManifestCache() = default;

  // May suspend.
  virtual std::optional<VersionedManifest> FindManifest(const std::string& name) = 0;
  // Neither suspends.
  virtual void StoreManifest(const std::string& name, const VersionedManifest& stored) = 0;
  virtual void DropManifest(const std::string& name) = 0;
};

// Evicts the oldest entries beyond `capacity_bytes`.
std::unique_ptr<ManifestCache> CreateMemoryManifestCache(size_t capacity_bytes);

}  // namespace wakedb
