#pragma once

#include <set>
#include <shared_mutex>
#include <thread>

#include "localstore/index_log.h"
#include "runtime/sync.h"
#include "store/object_store.h"

namespace wakedb {

struct ObjectEntry {
  // Quoted. As on S3, it depends only on the content.
  std::string FormatEtag() const { return fmt::format("\"{:016x}\"", extent->checksum); }

  ExtentRef extent;
  WallTime modified_time;
};

struct Mutation {
  MutationKind kind = MutationKind::kPutObject;
  // "BUCKET/KEY", or the bucket name for kCreateBucket.
  std::string path;
  // For kPutObject.
  ObjectEntry entry;
  PutCondition condition;
};

// The buckets and objects of one directory: an in-memory ordered index over DataFiles, persisted
// in an IndexLog. Reads see only durable mutations. Thread-safe.
class ObjectTable {
 public:
  struct Usage {
    uint64_t object_count = 0;
    // A copy counts in full, although it shares its source's extent.
    uint64_t stored_bytes = 0;
  };

  // Locks `directory`, recovers it and compacts its index. Blocks the thread.
  static Result<std::unique_ptr<ObjectTable>> Open(const std::filesystem::path& directory);

  DataFiles& GetDataFiles() { return data_files_; }
  bool HasBucket(const std::string& name) const;
  std::optional<ObjectEntry> FindObject(const std::string& path) const;
  // The arguments and the returned keys exclude the bucket name.
  ObjectListing ListObjects(const std::string& bucket, const std::string& prefix,
                            const std::string& start_after, size_t max_count) const;
  Usage GetUsage() const;

  // Suspends until `mutation` is durable. If its condition is false, fails with
  // kPreconditionFailed, or with kNotFound if it requires an ETag and the object is missing.
  Status CommitMutation(const Mutation& mutation);

 private:
  struct PendingMutation {
    const Mutation& mutation;
    Status status;
    bool is_finished = false;
  };

  ObjectTable(const std::filesystem::path& directory, File directory_lock);

  Status RecoverState();
  void CommitBatch(std::span<PendingMutation* const> batch);
  Status PersistMutations(std::span<PendingMutation* const> accepted);
  void ApplyMutation(const Mutation& mutation);

  const File directory_lock_;
  DataFiles data_files_;
  IndexLog index_log_;

  mutable std::shared_mutex index_mutex_;
  std::set<std::string> buckets_;
  std::map<std::string, ObjectEntry> objects_;
  uint64_t stored_bytes_ = 0;

  std::mutex queue_mutex_;
  ConditionVariable batch_finished_;
  // Each element is a suspended request, so the connection limit bounds it.
  std::vector<PendingMutation*> queue_;
  bool is_committing_ = false;

  // Last, because it must stop before the destruction of `objects_` marks live extents as garbage.
  std::jthread reclaimer_;
};

}  // namespace wakedb
