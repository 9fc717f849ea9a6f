#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "database/common/connection_pool.h"
#include "database/common/cpu_isolation.h"
#include "database/common/node_context.h"
#include "database/common/request_counter.h"
#include "database/common/request_limiter.h"
#include "database/common/revocation_tracker.h"
#include "database/common/usage_meter.h"
#include "runtime/runtime.h"
#include "storage/manifest.h"

namespace wakedb {

// What a primary and a replica have in common: one database's pages and connections on this node.
// The alignment keeps its fields off the cache line of its reference count.
class alignas(64) DatabaseCopy {
 public:
  // What a database without connections holds outside the cache, about.
  static constexpr size_t kIdleBytes = 256 * kKiB;

  const std::string& GetName() const { return name_; }
  DatabaseId GetId() const { return id_; }
  PageStore& GetPages() const { return *pages_; }
  SqlConnectionPool& GetConnections() { return connections_; }
  RequestCounter& GetRequestCounter() { return request_counter_; }
  CpuIsolation& GetIsolation() { return isolation_; }
  TimePoint GetLastUseTime() const { return last_use_time_; }
  // Whether its layers are in another region's bucket.
  bool HasRemoteHome() const { return has_remote_home_; }
  UsageMeter& GetUsageMeter() { return usage_meter_; }
  // The usage of this copy alone.
  virtual Usage GetLocalUsage() const {
    return usage_meter_.SumCounters() + pages_->GetStoreUsage();
  }

  TransactionMode GetTransactionMode() const { return transaction_mode_; }
  WallTime GetRevocationTime() const { return revocation_time_; }
  // R2. The argument is QueryRequest::token_issue_time.
  Status CheckTokenIsNotRevoked(std::optional<WallTime> issue_time) const {
    return CheckTokenIssueTime(name_, issue_time, revocation_time_);
  }

  // Constant: a change of the policy closes the copy.
  const DatabasePolicy& GetPolicy() const { return policy_; }
  // Applies `max_requests_per_second`.
  Status AdmitRequest() {
    if (!request_limiter_.IsEnabled() || request_limiter_.TryTakeToken(GetTime())) return {};
    return MakeError(ErrorCode::kOverloaded, "database {} exceeds max_requests_per_second={}",
                     name_, policy_.max_requests_per_second.value_or(0));
  }

  // Returns false if the copy is in use or already closing. Never suspends.
  virtual bool TryStartSleep() = 0;

  void RecordUse(TimePoint time) {
    // Skipping most stores keeps the cache line shared between the workers that read a hot
    // database.
    if (time > last_use_time_.load(std::memory_order_relaxed) + 1ms) last_use_time_ = time;
  }

  // With many awake databases, all of this has left the CPU's caches before the next read.
  void PrefetchReadState() const {
    PrefetchMemory(pages_.get(), sizeof(PageStore));
    usage_meter_.PrefetchCounters();
    connections_.PrefetchWarmConnection();
    pages_->PrefetchVisibleSnapshot();
  }

 protected:
  DatabaseCopy(const NodeContext& node, std::string name, const Manifest& manifest,
               std::shared_ptr<PageStore> pages)
      : node_(node),
        name_(std::move(name)),
        id_(manifest.database_id),
        revocation_time_(manifest.revocation_time),
        request_limiter_(manifest.policy.max_requests_per_second),
        transaction_mode_(manifest.transaction_mode),
        has_remote_home_(&node.stores.GetStore(manifest.home_region) != &node.GetLocalStore()),
        pages_(std::move(pages)),
        usage_meter_(id_, node.statements),
        connections_(manifest.snapshot.page_size, manifest.max_size_bytes, node.options.sql,
                     &usage_meter_),
        policy_(manifest.policy) {
    memory_charge_.SetAmount(kIdleBytes, name_);
  }
  ~DatabaseCopy() = default;

  const NodeContext& GetNode() const { return node_; }
  WorkTag GetBackgroundTag() const { return {WorkClass::kBackground, MakeTenantId(name_)}; }
  bool IsIdle() const {
    return GetTime() - last_use_time_.load() >=
           policy_.idle_timeout.value_or(node_.options.idle_timeout);
  }

 private:
  const NodeContext& node_;
  const std::string name_;
  const DatabaseId id_;
  const WallTime revocation_time_;
  RequestLimiter request_limiter_;
  const TransactionMode transaction_mode_;
  const bool has_remote_home_;
  const std::shared_ptr<PageStore> pages_;
  UsageMeter usage_meter_;
  // It also tells the ledger the name of the database.
  ResourceCharge memory_charge_{Resource::kMemory};
  SqlConnectionPool connections_;
  CpuIsolation isolation_{node_};
  std::atomic<TimePoint> last_use_time_ = GetTime();
  RequestCounter request_counter_;
  const DatabasePolicy policy_;
};

// A copy's settings are constant, so it must close once this is false for a later manifest (R3).
inline bool HaveEqualSettings(const Manifest& left, const Manifest& right) {
  return left.primary_region == right.primary_region &&
         left.max_size_bytes == right.max_size_bytes && left.cache_policy == right.cache_policy &&
         left.transaction_mode == right.transaction_mode && left.policy == right.policy &&
         left.revocation_time == right.revocation_time;
}

// The policy that applies to the disk cache and the `cache_store` of `node`.
inline DatabaseCachePolicy GetLocalCachePolicy(const NodeContext& node, const Manifest& manifest) {
  return manifest.policy.AllowsRegion(node.GetLocalNode().region) ? manifest.cache_policy
                                                                  : DatabaseCachePolicy::kNever;
}

inline std::shared_ptr<PageStore> OpenManifestPages(const NodeContext& node,
                                                    const Manifest& manifest,
                                                    std::shared_ptr<WakePacks> packs) {
  return node.storage.OpenPageStore(node.stores.GetStore(manifest.home_region),
                                    manifest.database_id, manifest.snapshot, std::move(packs),
                                    GetLocalCachePolicy(node, manifest));
}

}  // namespace wakedb
