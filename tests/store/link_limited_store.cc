#include "tests/store/link_limited_store.h"

#include "runtime/runtime.h"
#include "store/scale_duration.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

constexpr size_t kHeaderBytes = 300;
constexpr size_t kPacketBytes = 17 * kKiB;

class LinkLimitedStore final : public ForwardingStore {
 public:
  LinkLimitedStore(std::shared_ptr<ObjectStore> backend, const LinkOptions& options,
                   size_t& timeout_count)
      : ForwardingStore(std::move(backend)), options_(options), timeout_count_(timeout_count) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    if (options_.is_uplink) {
      if (TransferMessage(0, context)) return ForwardingStore::GetObject(key, range, context);
      ++timeout_count_;
      return MakeStoreError(ErrorCode::kTimeout, StoreOperation::kGet, key, "timed out");
    }
    StoreContext backend_context = context;
    if (options_.reports_body_start) backend_context.progress = nullptr;
    Result<StoredObject> object = ForwardingStore::GetObject(key, range, backend_context);
    if (TransferMessage(object ? object->bytes.size() : 0, context)) return object;
    ++timeout_count_;
    return MakeStoreError(ErrorCode::kTimeout, StoreOperation::kGet, key, "timed out");
  }

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    if (!options_.is_uplink || TransferMessage(bytes->size(), context)) {
      Result<std::string> etag = ForwardingStore::PutObject(key, bytes, condition, context);
      if (options_.is_uplink || TransferMessage(0, context)) return etag;
    }
    return MakeStoreError(ErrorCode::kOutcomeUnknown, StoreOperation::kPut, key, "timed out");
  }

 private:
  // Returns false if the deadline passes first.
  bool TransferMessage(size_t body_bytes, const StoreContext& context) {
    const TimePoint deadline = context.deadline;
    for (size_t remaining = kHeaderBytes + body_bytes; remaining > 0 && GetTime() < deadline;) {
      if (options_.obeys_stop_token && context.stop_token.stop_requested()) return false;
      const size_t size = options_.is_fair ? std::min(remaining, kPacketBytes) : remaining;
      const bool is_first_packet = remaining == kHeaderBytes + body_bytes;
      remaining -= size;
      idle_time_ =
          std::max(idle_time_, GetTime()) + ScaleDuration(1s, size / options_.bytes_per_second);
      SleepUntil(std::min(idle_time_, deadline));
      if (is_first_packet && options_.reports_body_start && GetTime() < deadline &&
          context.progress != nullptr && context.progress->accept_body)
        context.progress->accept_body(body_bytes);
    }
    return GetTime() < deadline;
  }

  const LinkOptions options_;
  size_t& timeout_count_;
  // When the link has carried everything that is queued.
  TimePoint idle_time_;
};

}  // namespace

std::shared_ptr<ObjectStore> CreateLinkLimitedStore(std::shared_ptr<ObjectStore> backend,
                                                    const LinkOptions& options,
                                                    size_t& timeout_count) {
  return std::make_shared<LinkLimitedStore>(std::move(backend), options, timeout_count);
}

}  // namespace wakedb
