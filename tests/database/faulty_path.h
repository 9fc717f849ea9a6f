#pragma once

#include <functional>

#include "runtime/runtime.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {

// Returns an error for an attempt that must not reach the bucket, and may suspend.
using PathFault = std::function<Status(bool is_write, std::string_view key, size_t size_bytes,
                                       TimePoint deadline)>;

class FaultyPath final : public ForwardingStore {
 public:
  FaultyPath(std::shared_ptr<ObjectStore> backend, const PathFault& fault)
      : ForwardingStore(std::move(backend)), fault_(fault) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    if (const PathFault fault = fault_) RETURN_IF_ERROR(fault(false, key, 0, context.deadline));
    return ForwardingStore::GetObject(key, range, context);
  }
  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    if (const PathFault fault = fault_)
      RETURN_IF_ERROR(fault(true, key, bytes->size(), context.deadline));
    return ForwardingStore::PutObject(key, bytes, condition, context);
  }

 private:
  const PathFault& fault_;
};

inline PathFault RefuseIf(
    const std::function<bool(bool is_write, std::string_view key)>& is_refused,
    ErrorCode code = ErrorCode::kOverloaded) {
  return [=](bool is_write, std::string_view key, size_t, TimePoint) -> Status {
    SleepFor(5ms);
    if (!is_refused(is_write, key)) return {};
    return MakeError(code, "{} was refused", key);
  };
}

inline PathFault DelayBy(Duration delay) {
  return [=](bool, std::string_view, size_t, TimePoint) {
    SleepFor(delay);
    return Status();
  };
}

}  // namespace wakedb
