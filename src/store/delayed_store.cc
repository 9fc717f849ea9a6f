#include "store/delayed_store.h"

#include "runtime/runtime.h"

namespace wakedb {
namespace {

class DelayedStore final : public ObjectStore {
 public:
  DelayedStore(std::shared_ptr<ObjectStore> backend, Duration round_trip_time)
      : backend_(std::move(backend)), one_way_delay_(round_trip_time / 2) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    return CallBackend(&ObjectStore::GetObject, context, key, range);
  }

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    return CallBackend(&ObjectStore::PutObject, context, key, bytes, condition);
  }

  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    return CallBackend(&ObjectStore::CopyObject, context, source_key, destination_key);
  }

  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    return CallBackend(&ObjectStore::DeleteObject, context, key);
  }

  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    return CallBackend(&ObjectStore::ListObjects, context, prefix, start_after, max_count);
  }

  bool ProbeForIdleConnection(StorePriority priority) override {
    return backend_->ProbeForIdleConnection(priority);
  }

 private:
  template <typename T, typename... Parameters>
  Result<T> CallBackend(Result<T> (ObjectStore::*method)(Parameters...), StoreContext context,
                        const std::string& key, const auto&... arguments) {
    if (GetTime() + 2 * one_way_delay_ >= context.deadline) {
      SleepUntil(context.deadline);
      return MakeError(ErrorCode::kTimeout, "the deadline for {} is shorter than the round trip",
                       key);
    }
    if (context.deadline != kNoDeadline) context.deadline -= one_way_delay_;
    // The backend would report the first byte before it has arrived here.
    if (context.progress != nullptr) context.progress->accept_body = nullptr;
    SleepFor(one_way_delay_);
    Result<T> result = (*backend_.*method)(key, arguments..., context);
    SleepFor(one_way_delay_);
    return result;
  }

  const std::shared_ptr<ObjectStore> backend_;
  const Duration one_way_delay_;
};

}  // namespace

std::shared_ptr<ObjectStore> CreateDelayedStore(std::shared_ptr<ObjectStore> backend,
                                                Duration round_trip_time) {
  return std::make_shared<DelayedStore>(std::move(backend), round_trip_time);
}

}  // namespace wakedb
