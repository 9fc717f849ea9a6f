#include "database/caching/cache_store_source.h"

#include <absl/container/flat_hash_map.h>

#include "storage/cache/copy_policy.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

// A request may first need a connection and a session.
constexpr Duration kDirectoryTimeout = 1s;
// What a slow bucket can add to the first miss. A later answer still serves later reads.
constexpr Duration kDirectoryWait = 20ms;
constexpr Duration kFailedUpdatePause = 10s;

const SourceMetrics& GetMetrics() {
  static const SourceMetrics metrics("cache_store");
  return metrics;
}

class CacheStoreSource final : public BlockSource,
                               public std::enable_shared_from_this<CacheStoreSource> {
 public:
  CacheStoreSource(CacheStore& store, HintCache<MissHistory>& histories, std::string name)
      : store_(store), histories_(histories), name_(std::move(name)) {}

  ~CacheStoreSource() override {
    if (has_new_misses_) histories_.StoreHint(name_, history_);
  }

  void BeginVisit(const Visit& visit) override {
    if (visit.policy == DatabaseCachePolicy::kNever) return;
    const std::lock_guard lock(mutex_);
    visit_ = visit;
    if (!visit.is_local) StartLookup();
  }

  bool ReadLayer(const LayerInfo& layer, uint64_t fingerprint, ByteRange range, SourceReadKind kind,
                 BytesAcceptor accept_bytes) override {
    if (kind == SourceReadKind::kInline) return false;
    std::unique_lock lock(mutex_);
    if (!visit_) return false;
    if (!directory_deadline_) StartLookup();
    directory_read_.WaitUntil(lock, *directory_deadline_, [&] { return !is_reading_directory_; });
    if (!std::ranges::binary_search(directory_.layers, fingerprint)) {
      if (kind == SourceReadKind::kMiss) RecordMiss(layer, fingerprint);
      return false;
    }
    if (store_.NeedsRenewal(directory_)) QueueUpdate();
    const DatabaseId database_id = visit_->database_id;
    lock.unlock();
    if (!store_.GetHealth().AdmitRequest()) return false;

    const CachedObjectInfo info{fingerprint, layer.size_bytes, layer.id.database_id};
    Result<std::string> bytes = store_.GetHealth().RunRequest(
        range.size, SourceHealth::GetReadTimeout(range.size), current_work_tag,
        [&bucket = store_.GetBucket(), database_id, info, range](TimePoint deadline) {
          return bucket.ReadRange(
              database_id, info, range,
              {.deadline = deadline, .tenant = database_id.low, .is_steady_state = true});
        });
    const SourceMetrics& metrics = GetMetrics();
    const bool has_answer = bytes.has_value();
    const bool is_miss = has_answer && bytes->empty();
    if (has_answer && !is_miss && accept_bytes(*std::move(bytes))) {
      metrics.hits.Increment();
      metrics.read_bytes.Increment(range.size);
      return true;
    }
    (is_miss ? metrics.misses : metrics.errors).Increment();
    if (!has_answer) return false;
    lock.lock();
    if (std::erase(directory_.layers, fingerprint) > 0 && !is_miss)
      update_.damaged_layers.push_back(fingerprint);
    QueueUpdate();
    return false;
  }

 private:
  // These need `mutex_`.
  void StartLookup() {
    directory_deadline_ = GetTime() + kDirectoryWait;
    const WallTime now = GetWallTime();
    history_ = histories_.FindHint(name_).value_or(MissHistory());
    if (history_.database_id != visit_->database_id || history_.first_use_time > now) {
      history_ = {visit_->database_id, now};
      histories_.StoreHint(name_, history_);
    }
    SetDirectory({});
    if (!store_.GetHealth().AdmitRequest()) return;
    is_reading_directory_ = true;
    SpawnFiber([self = shared_from_this(), id = visit_->database_id] { self->ReadDirectory(id); });
  }

  void SetDirectory(CacheDirectoryObject directory) {
    directory_ = std::move(directory);
    missing_request_count_ = 0;
    chunk_price_ = ComputeChunkPrice(*visit_->snapshot, store_.IsRemote(visit_->store));
    uint64_t total_bytes = 0;
    uint64_t stored_bytes = 0;
    for (const LayerInfo& layer : visit_->snapshot->layers) {
      total_bytes += layer.size_bytes;
      if (std::ranges::binary_search(directory_.layers, ComputeLayerFingerprint(layer.id))) {
        stored_bytes += layer.size_bytes;
      } else {
        missing_request_count_ += CountCopyRequests(layer);
      }
    }
    is_kept_whole_ = visit_->policy == DatabaseCachePolicy::kAlways ||
                     IsNearlyComplete(stored_bytes, total_bytes);
  }

  // The misses of this awake period are known for each layer, and the earlier ones only for the
  // database.
  void RecordMiss(const LayerInfo& layer, uint64_t fingerprint) {
    const WallTime now = GetWallTime();
    if (!has_directory_ || now - history_.first_use_time < kFirstVisitDuration) return;
    history_.misses.AddValue(1, now);
    has_new_misses_ = true;
    if (IsCopyJustified(++miss_counts_[fingerprint], chunk_price_ * CountCopyRequests(layer))) {
      miss_counts_.erase(fingerprint);
      if (std::ranges::count(update_.missed_layers, fingerprint) == 0)
        update_.missed_layers.push_back(fingerprint);
    }
    if (IsCopyJustified(history_.misses.GetValue(now), chunk_price_ * missing_request_count_)) {
      history_.misses = {};
      update_.copies_all = true;
    }
    if (update_.copies_all || !update_.missed_layers.empty()) QueueUpdate();
  }

  void QueueUpdate() {
    if (is_updating_ || GetTime() < retry_time_) return;
    CacheStore::Update update = update_;
    update.name = name_;
    update.database_id = visit_->database_id;
    // The update does not keep a sleeping database's snapshot in memory.
    update.handle_result = [weak_self = weak_from_this()](const CacheDirectoryObject* directory) {
      if (const auto self = weak_self.lock()) self->FinishUpdate(directory);
    };
    is_updating_ = store_.QueueUpdate(std::move(update));
    if (is_updating_) update_ = {};
  }

  // These take `mutex_`.
  void ReadDirectory(DatabaseId database_id) {
    Result<CacheDirectoryObject> directory = store_.GetHealth().RunRequest(
        0, kDirectoryTimeout, current_work_tag,
        [&bucket = store_.GetBucket(), database_id](TimePoint deadline) {
          return bucket.ReadDirectory(database_id,
                                      {.deadline = deadline, .tenant = database_id.low});
        });
    const std::lock_guard lock(mutex_);
    is_reading_directory_ = false;
    directory_read_.NotifyAll();
    if (!directory) return GetMetrics().errors.Increment();
    has_directory_ = true;
    SetDirectory(*std::move(directory));
    update_.copies_all = is_kept_whole_ && missing_request_count_ > 0;
    if (update_.copies_all || store_.NeedsRenewal(directory_)) QueueUpdate();
  }

  void FinishUpdate(const CacheDirectoryObject* directory) {
    const std::lock_guard lock(mutex_);
    is_updating_ = false;
    if (directory == nullptr) {
      retry_time_ = GetTime() + kFailedUpdatePause;
      return;
    }
    SetDirectory(*directory);
    miss_counts_.clear();
    std::erase_if(update_.missed_layers, [&](uint64_t fingerprint) {
      return std::ranges::binary_search(directory_.layers, fingerprint);
    });
    if (missing_request_count_ == 0) update_.copies_all = false;
    if (update_.copies_all || !update_.missed_layers.empty() || !update_.damaged_layers.empty())
      QueueUpdate();
  }

  CacheStore& store_;
  HintCache<MissHistory>& histories_;
  const std::string name_;

  std::mutex mutex_;
  // Absent with `cache_policy` "never".
  std::optional<Visit> visit_;
  std::optional<TimePoint> directory_deadline_;
  ConditionVariable directory_read_;
  bool is_reading_directory_ = false;
  bool has_directory_ = false;
  CacheDirectoryObject directory_;
  // Both compare `directory_` with the snapshot of `visit_`.
  uint64_t missing_request_count_ = 0;
  uint64_t chunk_price_ = 1;
  bool is_kept_whole_ = false;

  MissHistory history_;
  bool has_new_misses_ = false;
  // By fingerprint.
  absl::flat_hash_map<uint64_t, uint32_t> miss_counts_;
  // What the next update must do.
  CacheStore::Update update_;
  bool is_updating_ = false;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace

std::shared_ptr<BlockSource> CreateCacheStoreSource(CacheStore& store,
                                                    HintCache<MissHistory>& histories,
                                                    std::string name) {
  return std::make_shared<CacheStoreSource>(store, histories, std::move(name));
}

}  // namespace wakedb
