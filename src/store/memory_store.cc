#include "store/memory_store.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

#include "base/checksum.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

std::unexpected<Error> MakeFaultError(const InterceptedRequest& request, StoreFault fault) {
  if (fault == StoreFault::kSlowDown) {
    return MakeStoreError(ErrorCode::kOverloaded, request.operation, request.key, "503 SlowDown");
  }
  return MakeStoreError(
      IsWrite(request.operation) ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
      request.operation, request.key,
      fault == StoreFault::kInternalError ? "500 InternalError"
      : fault == StoreFault::kConflict    ? "409 ConditionalRequestConflict"
                                          : "connection reset");
}

class MemoryStoreImpl final : public MemoryStore,
                              public std::enable_shared_from_this<MemoryStoreImpl> {
 public:
  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    return SendRequest<StoredObject>(
        {.operation = StoreOperation::kGet, .key = key, .range = range}, context,
        [this, key, range]() -> Result<StoredObject> {
          ASSIGN_OR_RETURN(const Entry entry, FindEntry(key));
          const std::string_view bytes = range ? SliceBytes(*entry.bytes, *range) : *entry.bytes;
          statistics_.get_bytes += bytes.size();
          return StoredObject{std::string(bytes), entry.etag};
        });
  }

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    return SendRequest<std::string>(
        {.operation = StoreOperation::kPut, .key = key, .bytes = bytes}, context,
        [this, key, bytes, condition]() -> Result<std::string> {
          if (!IsConditionMet(key, condition)) {
            return MakeError(ErrorCode::kPreconditionFailed, "PUT {}: 412 PreconditionFailed", key);
          }
          std::string etag = fmt::format("\"{:016x}\"", ComputeChecksum(*bytes));
          entries_[key] = {bytes, etag, MakeTimestamp()};
          return etag;
        });
  }

  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    return SendRequest<void>({StoreOperation::kCopy, destination_key}, context,
                             [this, source_key, destination_key]() -> Status {
                               ASSIGN_OR_RETURN(const Entry source, FindEntry(source_key));
                               entries_[destination_key] = {source.bytes, source.etag,
                                                            MakeTimestamp()};
                               return {};
                             });
  }

  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    return SendRequest<void>({StoreOperation::kDelete, key}, context, [this, key]() -> Status {
      entries_.erase(key);
      return {};
    });
  }

  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    return SendRequest<ObjectListing>({StoreOperation::kList, prefix}, context, [=, this] {
      ObjectListing listing;
      auto entry =
          start_after < prefix ? entries_.lower_bound(prefix) : entries_.upper_bound(start_after);
      for (; entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
        listing.is_truncated = listing.objects.size() == max_count;
        if (listing.is_truncated) break;
        const auto& [bytes, etag, modified_time] = entry->second;
        listing.objects.push_back({entry->first, bytes->size(), etag, modified_time});
      }
      return listing;
    });
  }

  void SetProfile(std::string_view profile_name) override {
    auto profile = StoreProfile::CreateFromName(profile_name);
    WAKEDB_CHECK(profile.has_value());
    const std::lock_guard lock(mutex_);
    settings_.profile = std::move(*profile);
  }

  void SetTimestampRounding(TimestampRounding rounding) override {
    const std::lock_guard lock(mutex_);
    rounding_ = rounding;
  }

  void SetOutage(bool has_outage) override {
    const std::lock_guard lock(mutex_);
    settings_.has_outage = has_outage;
  }

  void SetInterceptor(Interceptor interceptor) override {
    const std::lock_guard lock(mutex_);
    settings_.interceptor =
        interceptor ? std::make_shared<Interceptor>(std::move(interceptor)) : nullptr;
  }

  StoreStatistics GetStatistics() override {
    const std::lock_guard lock(mutex_);
    return statistics_;
  }

 private:
  struct Entry {
    SharedBytes bytes;
    std::string etag;
    StoreTimestamp modified_time;
  };

  struct Settings {
    std::shared_ptr<StoreProfile> profile;
    std::shared_ptr<Interceptor> interceptor;
    bool has_outage = false;
  };

  using BodySize = Future<std::optional<uint64_t>>;

  // The atomic step of a request. It runs with `mutex_` held and may outlive the caller.
  template <typename T>
  using Effect = std::function<Result<T>()>;

  template <typename T>
  Result<T> SendRequest(InterceptedRequest request, const StoreContext& context, Effect<T> effect) {
    request.priority = context.priority;
    const ByteRange range = request.range.value_or(ByteRange{});
    // Each simulated process has its own runtime.
    const uint64_t identity =
        ComputeRequestIdentity(fmt::to_string(fmt::ptr(&GetRuntime())), request.operation,
                               request.key, fmt::format("{}+{}", range.offset, range.size));
    const auto reply = std::make_shared<Future<Result<T>>>();
    // Has a value once a successful GET has its first byte, and otherwise with the reply.
    const auto body_size =
        context.progress && context.progress->accept_body ? std::make_shared<BodySize>() : nullptr;
    const auto send_reply = [reply, body_size](Result<T> result) {
      reply->SetValue(std::move(result));
      if (body_size) body_size->SetValue(std::nullopt);
    };
    runtime_.SpawnFiber(
        GetRuntime().GetWorkerIndex() % runtime_.GetWorkerCount(),
        [self = shared_from_this(), request, identity, send_reply, body_size,
         effect = std::move(effect), stop_token = context.stop_token] {
          send_reply(self->ServeRequest(request, identity, effect, stop_token, body_size.get()));
        });
    const std::stop_callback fail_on_stop(
        context.stop_token, [&] { send_reply(MakeFaultError(request, StoreFault::kReplyLost)); });
    if (const auto* size = body_size ? body_size->WaitForValue(context.deadline) : nullptr;
        size && *size) {
      context.progress->accept_body(**size);
    }
    if (Result<T>* result = reply->WaitForValue(context.deadline)) return std::move(*result);
    return MakeStoreError(
        IsWrite(request.operation) ? ErrorCode::kOutcomeUnknown : ErrorCode::kTimeout,
        request.operation, request.key, "no response before the deadline");
  }

  template <typename T>
  Result<T> ServeRequest(const InterceptedRequest& request, uint64_t identity,
                         const Effect<T>& effect, const std::stop_token& stop_token,
                         BodySize* body_size) {
    const auto [profile, interceptor, has_outage] = RecordArrival(request);
    if (has_outage) {
      SleepFor(1ms);
      return MakeStoreError(ErrorCode::kUnavailable, request.operation, request.key,
                            "connection refused");
    }
    RequestBehavior behavior = profile->SampleRequest(request.operation, request.key, GetTime(),
                                                      GenerateRandom(), identity);
    if (interceptor) (*interceptor)(request, behavior);
    if (request.bytes) SleepFor(profile->GetTransferTime(request.operation, request.bytes->size()));

    const TimePoint reply_time = GetTime() + behavior.first_byte_delay;
    if (behavior.fault == StoreFault::kLateWrite) {
      SpawnFiber(
          [self = shared_from_this(), effect, time = reply_time + behavior.late_write_delay] {
            std::ignore = self->ApplyEffectAt(time, effect);
          });
    } else if (behavior.fault == StoreFault::kNone || behavior.fault == StoreFault::kReplyLost) {
      const Duration reply_delay(GenerateRandom() % (behavior.first_byte_delay.count() + 1));
      Result<T> result = ApplyEffectAt(reply_time - reply_delay, effect);
      SleepUntil(reply_time);
      if constexpr (std::is_same_v<T, StoredObject>) {
        const size_t size_bytes = result ? result->bytes.size() : 0;
        if (stop_token.stop_requested()) {
          const std::lock_guard lock(mutex_);
          statistics_.get_bytes -= size_bytes;  // Cancelled before its first byte.
        }
        if (body_size != nullptr && result) body_size->SetValue(size_bytes);
        SleepFor(profile->GetTransferTime(request.operation, size_bytes));
      }
      if (behavior.fault == StoreFault::kNone) return result;
    }
    SleepUntil(reply_time);
    return MakeFaultError(request, behavior.fault);
  }

  template <typename T>
  Result<T> ApplyEffectAt(TimePoint time, const Effect<T>& effect) {
    SleepUntil(time);
    const std::lock_guard lock(mutex_);
    return effect();
  }

  // Counts `request` and returns the settings that apply to it.
  Settings RecordArrival(const InterceptedRequest& request) {
    constexpr std::array kCounts = {&StoreStatistics::get_count, &StoreStatistics::put_count,
                                    &StoreStatistics::copy_count, &StoreStatistics::delete_count,
                                    &StoreStatistics::list_count};
    const std::lock_guard lock(mutex_);
    ++(statistics_.*kCounts[std::to_underlying(request.operation)]);
    if (request.bytes) statistics_.put_bytes += request.bytes->size();
    return settings_;
  }

  StoreTimestamp MakeTimestamp() const {
    return StoreTimestamp(RoundTimestamp(GetWallTime(), rounding_));
  }

  Result<Entry> FindEntry(const std::string& key) const {
    const auto entry = entries_.find(key);
    if (entry == entries_.end())
      return MakeError(ErrorCode::kNotFound, "object {} does not exist", key);
    return entry->second;
  }

  bool IsConditionMet(const std::string& key, const PutCondition& condition) const {
    if (condition.kind == PutCondition::Kind::kNone) return true;
    const auto entry = entries_.find(key);
    if (condition.kind == PutCondition::Kind::kAbsent) return entry == entries_.end();
    return entry != entries_.end() && entry->second.etag == condition.etag;
  }

  Runtime& runtime_ = GetRuntime();
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  Settings settings_;
  TimestampRounding rounding_ = TimestampRounding::kNone;
  StoreStatistics statistics_;
};

}  // namespace

std::shared_ptr<MemoryStore> CreateMemoryStore(std::string_view profile_name) {
  WAKEDB_CHECK(current_runtime != nullptr);
  auto store = std::make_shared<MemoryStoreImpl>();
  store->SetProfile(profile_name);
  return store;
}

}  // namespace wakedb
