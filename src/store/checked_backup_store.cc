#include "store/checked_backup_store.h"

#include <spdlog/spdlog.h>

#include "runtime/sync.h"
#include "store/conditional_write_check.h"
#include "store/region_registry.h"

namespace wakedb {
namespace {

constexpr Duration kCheckTimeout = 30s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMaxWriteDelay = 5s;

class CheckedBackupStore final : public ObjectStore {
 public:
  explicit CheckedBackupStore(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  void RunChecks() {
    for (;; SleepFor(AddJitter(kRetryDelay))) {
      bool is_unsuitable = false;
      const Status checked = CheckBucket(is_unsuitable);
      if (checked || is_unsuitable) {
        if (!checked) spdlog::error("backup_store_refused error={:?}", checked.error().message);
        verdict_.SetValue(checked);
        return;
      }
      spdlog::warn("backup_store_check_deferred error={:?}", checked.error().message);
    }
  }

  // Returns null if the checks have no result by `deadline`.
  const Status* WaitForVerdict(TimePoint deadline) { return verdict_.WaitForValue(deadline); }

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    return store_->GetObject(key, range, context);
  }
  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    RETURN_IF_ERROR(CheckMayWrite(context));
    return store_->PutObject(key, std::move(bytes), condition, context);
  }
  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    RETURN_IF_ERROR(CheckMayWrite(context));
    return store_->CopyObject(source_key, destination_key, context);
  }
  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    RETURN_IF_ERROR(CheckMayWrite(context));
    return store_->DeleteObject(key, context);
  }
  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    return store_->ListObjects(prefix, start_after, max_count, context);
  }
  bool IsOverloaded() override { return store_->IsOverloaded(); }
  StoreMonitor* GetMonitor() override { return store_->GetMonitor(); }
  bool ProbeForIdleConnection(StorePriority priority) override {
    return store_->ProbeForIdleConnection(priority);
  }

 private:
  Status CheckBucket(bool& is_unsuitable) {
    const Result<UniqueId> bucket_id = ReserveBackupBucket(*store_, {GetTime() + kCheckTimeout});
    is_unsuitable = bucket_id.HasError(ErrorCode::kInvalidArgument);
    RETURN_IF_ERROR(bucket_id);
    Status status = CheckConditionalWrites(*store_, GetTime() + kCheckTimeout);
    is_unsuitable = status.HasError(ErrorCode::kPreconditionFailed);
    return status;
  }

  Status CheckMayWrite(const StoreContext& context) {
    const Status* const verdict =
        WaitForVerdict(std::min(context.deadline, GetTime() + kMaxWriteDelay));
    if (verdict == nullptr)
      return MakeError(ErrorCode::kUnavailable, "backup_store has not passed its checks yet");
    if (*verdict) return {};
    // The code of the verdict would look like the result of this write's condition.
    return MakeError(ErrorCode::kUnavailable, "backup_store is unsuitable: {}",
                     verdict->error().message);
  }

  const std::shared_ptr<ObjectStore> store_;
  Future<Status> verdict_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> CreateCheckedBackupStore(std::shared_ptr<ObjectStore> store,
                                                              TimePoint deadline) {
  auto checked_store = std::make_shared<CheckedBackupStore>(std::move(store));
  SpawnFiberOnAnyWorker([checked_store] { checked_store->RunChecks(); });
  if (const Status* const verdict = checked_store->WaitForVerdict(deadline); verdict && !*verdict) {
    return MakeError(ErrorCode::kInvalidArgument, "backup_store is unsuitable: {}",
                     verdict->error().message);
  }
  return checked_store;
}

}  // namespace wakedb
