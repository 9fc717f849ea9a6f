#include "localstore/object_table.h"

#include <algorithm>
#include <condition_variable>

namespace wakedb {
namespace {

constexpr Duration kReclaimInterval = 500ms;

Status CheckCondition(const Mutation& mutation, const std::optional<ObjectEntry>& current) {
  const PutCondition& condition = mutation.condition;
  if (condition.kind == PutCondition::Kind::kAbsent && current) {
    return MakeError(ErrorCode::kPreconditionFailed, "the object already exists");
  }
  if (condition.kind != PutCondition::Kind::kEtagMatches) return {};
  if (!current) return MakeError(ErrorCode::kNotFound, "the object does not exist");
  if (current->FormatEtag() == condition.etag) return {};
  return MakeError(ErrorCode::kPreconditionFailed, "the object's ETag is {}",
                   current->FormatEtag());
}

void RunReclaimer(const std::stop_token& stop_token, DataFiles& data_files) {
  std::mutex mutex;
  std::condition_variable_any timer;
  std::unique_lock lock(mutex);
  while (!timer.wait_for(lock, stop_token, kReclaimInterval,
                         [&] { return stop_token.stop_requested(); })) {
    data_files.ReclaimGarbage();
  }
}

}  // namespace

ObjectTable::ObjectTable(const std::filesystem::path& directory, File directory_lock)
    : directory_lock_(std::move(directory_lock)),
      data_files_(directory / "extents"),
      index_log_(directory / "index") {}

Result<std::unique_ptr<ObjectTable>> ObjectTable::Open(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(File directory_lock, File::LockDirectory(directory));
  // Recovery with an empty index would free every extent.
  if (exists(directory / "extents") && !exists(directory / "index")) {
    return MakeError(ErrorCode::kCorrupt, "{}/index is missing", directory.native());
  }
  std::unique_ptr<ObjectTable> table(new ObjectTable(directory, std::move(directory_lock)));
  RETURN_IF_ERROR(table->RecoverState());
  table->reclaimer_ = std::jthread(RunReclaimer, std::ref(table->data_files_));
  return table;
}

Status ObjectTable::RecoverState() {
  ASSIGN_OR_RETURN(std::vector<IndexRecord> records, index_log_.ReadRecords());
  // Keeps the newest record of each path.
  std::ranges::reverse(records);
  std::ranges::stable_sort(records, {}, &IndexRecord::path);
  records.erase(std::ranges::unique(records, {}, &IndexRecord::path).begin(), records.end());
  std::erase_if(records,
                [](const auto& record) { return record.kind == MutationKind::kDeleteObject; });
  // This also makes durable a batch that a killed process had written but not synced.
  RETURN_IF_ERROR(index_log_.RewriteRecords(records));

  std::map<Extent, ExtentRef> extents;
  for (const IndexRecord& record : records) extents.try_emplace(record.extent);
  RETURN_IF_ERROR(data_files_.RecoverExtents(extents));
  for (IndexRecord& record : records) {
    ApplyMutation(
        {record.kind, std::move(record.path), {extents[record.extent], record.modified_time}});
  }
  return {};
}

bool ObjectTable::HasBucket(const std::string& name) const {
  const std::shared_lock lock(index_mutex_);
  return buckets_.contains(name);
}

std::optional<ObjectEntry> ObjectTable::FindObject(const std::string& path) const {
  const std::shared_lock lock(index_mutex_);
  const auto object = objects_.find(path);
  if (object == objects_.end()) return std::nullopt;
  return object->second;
}

ObjectListing ObjectTable::ListObjects(const std::string& bucket, const std::string& prefix,
                                       const std::string& start_after, size_t max_count) const {
  const std::string root = bucket + "/";
  const std::string path_prefix = root + prefix;
  ObjectListing listing;
  const std::shared_lock lock(index_mutex_);
  auto object = start_after < prefix ? objects_.lower_bound(path_prefix)
                                     : objects_.upper_bound(root + start_after);
  for (; object != objects_.end() && object->first.starts_with(path_prefix); ++object) {
    if (listing.objects.size() == max_count) {
      listing.is_truncated = max_count > 0;
      break;
    }
    const auto& [path, entry] = *object;
    listing.objects.push_back({path.substr(root.size()), entry.extent->size, entry.FormatEtag(),
                               StoreTimestamp(entry.modified_time)});
  }
  return listing;
}

ObjectTable::Usage ObjectTable::GetUsage() const {
  const std::shared_lock lock(index_mutex_);
  return {objects_.size(), stored_bytes_};
}

// Group commit: a caller that finds no batch in progress commits everything that is queued.
Status ObjectTable::CommitMutation(const Mutation& mutation) {
  PendingMutation pending{mutation};
  std::unique_lock lock(queue_mutex_);
  queue_.push_back(&pending);
  batch_finished_.WaitUntil(lock, kNoDeadline,
                            [&] { return pending.is_finished || !is_committing_; });
  if (pending.is_finished) return pending.status;

  is_committing_ = true;
  const std::vector<PendingMutation*> batch = std::exchange(queue_, {});
  lock.unlock();
  RunBlocking([&] { CommitBatch(batch); });
  lock.lock();
  for (PendingMutation* member : batch) member->is_finished = true;
  is_committing_ = false;
  batch_finished_.NotifyAll();
  return pending.status;
}

void ObjectTable::CommitBatch(std::span<PendingMutation* const> batch) {
  std::vector<PendingMutation*> accepted;
  // A condition sees the earlier mutations of its batch.
  std::map<std::string_view, std::optional<ObjectEntry>> staged;
  for (PendingMutation* pending : batch) {
    const Mutation& mutation = pending->mutation;
    auto& current = staged.try_emplace(mutation.path, FindObject(mutation.path)).first->second;
    pending->status = CheckCondition(mutation, current);
    if (!pending->status) continue;
    current = mutation.entry.extent ? std::optional(mutation.entry) : std::nullopt;
    accepted.push_back(pending);
  }
  if (accepted.empty()) return;

  const Status status = PersistMutations(accepted);
  const std::lock_guard lock(index_mutex_);
  for (PendingMutation* pending : accepted) {
    pending->status = status;
    if (status) ApplyMutation(pending->mutation);
  }
}

Status ObjectTable::PersistMutations(std::span<PendingMutation* const> accepted) {
  std::vector<IndexRecord> records;
  std::set<uint64_t> file_numbers;
  for (const PendingMutation* pending : accepted) {
    const auto& [kind, path, entry, condition] = pending->mutation;
    records.push_back({kind, path, entry.extent ? *entry.extent : Extent{}, entry.modified_time});
    file_numbers.insert(records.back().extent.file_number);
  }
  // Bodies first, so that the index never names bytes that a power loss can drop.
  for (const uint64_t file_number : file_numbers)
    RETURN_IF_ERROR(data_files_.SyncFile(file_number));
  return index_log_.AppendRecords(records);
}

void ObjectTable::ApplyMutation(const Mutation& mutation) {
  if (mutation.kind == MutationKind::kCreateBucket) {
    buckets_.insert(mutation.path);
    return;
  }
  const auto [object, is_new] = objects_.try_emplace(mutation.path);
  if (!is_new) stored_bytes_ -= object->second.extent->size;
  if (mutation.kind == MutationKind::kDeleteObject) {
    objects_.erase(object);
  } else {
    object->second = mutation.entry;
    stored_bytes_ += mutation.entry.extent->size;
  }
}

}  // namespace wakedb
