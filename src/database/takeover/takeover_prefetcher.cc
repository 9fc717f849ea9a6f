#include "database/takeover/takeover_prefetcher.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "cluster/placement.h"
#include "database/common/database_copy.h"
#include "database/takeover/takeover.h"
#include "storage/database_record.h"

namespace wakedb {
namespace {

// For the scan, and again for the databases. Sealing waits for the scan.
constexpr Duration kPrefetchTimeout = 5s;
// Also the least time between two scans of the stream of a node that is suspected repeatedly.
constexpr Duration kRetention = 30s;
constexpr size_t kManifestConcurrency = 256;
// Each database moves megabytes, which must not queue on the link ahead of the seal.
constexpr size_t kPageConcurrency = 24;

void VisitDatabases(const std::vector<RecordRange>& ranges, size_t concurrency,
                    const std::function<void(DatabaseId)>& visit) {
  const auto permits = std::make_shared<Semaphore>(concurrency);
  for (const RecordRange& range : ranges) {
    permits->AcquirePermit();
    SpawnFiberOnAnyWorker([&visit, permits, database_id = range.database_id] {
      visit(database_id);
      permits->ReleasePermit();
    });
  }
  for (size_t index = 0; index < concurrency; ++index) permits->AcquirePermit();
}

bool HasSameState(const Manifest& left, const Manifest& right) {
  return left.epoch == right.epoch && left.snapshot == right.snapshot;
}

std::vector<std::string> ListSuccessorIds(Membership& membership, const NodeInfo& suspect) {
  std::vector<std::string> node_ids;
  for (const auto& [node, state] : membership.ListNodes()) {
    if (state == NodeState::kActive && node->region == suspect.region && node->id != suspect.id)
      node_ids.push_back(node->id);
  }
  return node_ids;
}

// The caller frees the returned entries after it has released its lock.
template <typename Map>
Map ExtractExpiredEntries(Map& entries) {
  Map expired;
  for (auto next = entries.begin(); next != entries.end();) {
    const auto entry = next++;
    if (entry->second.expiry_time <= GetTime()) expired.insert(entries.extract(entry));
  }
  return expired;
}

}  // namespace

void TakeoverPrefetcher::PrefetchStream(const NodeRef& suspect, StreamId stream_id) {
  static auto& prefetch_seconds = RegisterLatencyHistogram(
      "wakedb_takeover_prefetch_seconds", "Time to read a suspect's stream and changed pages.");
  const TimePoint start_time = GetTime();
  const std::vector<std::string> successor_ids = ListSuccessorIds(node_.membership, *suspect);
  if (std::ranges::count(successor_ids, node_.GetLocalNode().id) == 0) return;
  const auto future = std::make_shared<ScanFuture>();
  {
    const std::lock_guard lock(mutex_);
    if (!scans_.emplace(stream_id, Scan{future, start_time + kRetention}).second) return;
  }
  ++candidate_search_count_;
  absl::Cleanup finish_search = [&] { --candidate_search_count_; };
  // After any failure here, the takeover repeats the read and reports the error.
  Result<SlotIndex> scanned =
      ScanStream(node_.GetLocalStore(), stream_id, start_time + kPrefetchTimeout);
  const auto slots = scanned ? std::make_shared<const SlotIndex>(*std::move(scanned)) : nullptr;
  future->SetValue(slots);
  if (!slots) return;
  const TimePoint scan_end_time = GetTime();

  const TimePoint deadline = scan_end_time + kPrefetchTimeout;
  const auto is_cancelled = [&] {
    return GetTime() >= deadline || (!node_.membership.IsSuspect(suspect->id) &&
                                     !node_.membership.WaitWhileSuspect(suspect->id, GetTime()));
  };
  const auto ranges = slots->ListRecordRanges().value_or(std::vector<RecordRange>());
  VisitDatabases(ranges, kManifestConcurrency, [&](DatabaseId database_id) {
    if (!is_cancelled())
      std::ignore = PrefetchManifest(database_id, stream_id, successor_ids, deadline);
  });
  std::move(finish_search).Invoke();
  VisitDatabases(ranges, kPageConcurrency, [&](DatabaseId database_id) {
    if (!is_cancelled()) std::ignore = PrefetchPages(database_id, *slots, deadline);
  });
  prefetch_seconds.Observe(ToSeconds(GetTime() - start_time));
  spdlog::info("takeover_prefetched node={} scan_seconds={:.3f} page_seconds={:.3f}", suspect->id,
               ToSeconds(scan_end_time - start_time), ToSeconds(GetTime() - scan_end_time));
}

Status TakeoverPrefetcher::PrefetchManifest(DatabaseId database_id, StreamId stream_id,
                                            const std::vector<std::string>& successor_ids,
                                            TimePoint deadline) {
  // A database whose home is another bucket is not found, and is recovered on demand.
  ASSIGN_OR_RETURN(DatabaseState state,
                   ReadStateByDatabaseId(node_.GetLocalStore(), database_id,
                                         {.deadline = deadline, .is_bulk = true}));
  const std::string& name = state.record.name;
  Manifest& manifest = state.stored.manifest;
  if (state.phase != DatabasePhase::kLive || !manifest.owner ||
      manifest.owner->stream_id != stream_id ||
      *SelectPlacement(successor_ids, name) != node_.GetLocalNode().id) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  candidate_names_.insert(name);
  databases_.try_emplace(
      database_id, PrefetchedDatabase{name, std::move(manifest), nullptr, GetTime() + kRetention});
  return {};
}

Status TakeoverPrefetcher::PrefetchPages(DatabaseId database_id, const SlotIndex& slots,
                                         TimePoint deadline) {
  std::unique_lock lock(mutex_);
  auto entry = databases_.find(database_id);
  if (entry == databases_.end() || entry->second.pages) return {};
  const std::string name = entry->second.name;
  const Manifest manifest = entry->second.manifest;
  lock.unlock();
  ASSIGN_OR_RETURN(const std::vector<RecordRef> records,
                   slots.CollectRecords(database_id, manifest.epoch, manifest.owner->start_slot,
                                        manifest.snapshot.commit.lsn));
  const std::shared_ptr<PageStore> pages =
      OpenManifestPages(node_, manifest, node_.storage.CreateWakePacks(name));
  RETURN_IF_ERROR(ApplyMissingRecords(*pages, records));
  // Before the fetches, so that a takeover that starts meanwhile joins them.
  lock.lock();
  entry = databases_.find(database_id);
  const bool is_needed = entry != databases_.end() && !entry->second.pages &&
                         HasSameState(entry->second.manifest, manifest);
  if (is_needed) entry->second.pages = pages;
  lock.unlock();
  // This priority is not hedged. The store throttles a hedged burst on layers that forks share.
  ReadContext context{deadline, StorePriority::kFlush};
  return is_needed ? CacheTailPages(*pages, context) : Status();
}

std::shared_ptr<const SlotIndex> TakeoverPrefetcher::WaitForScan(StreamId stream_id) {
  std::unique_lock lock(mutex_);
  const auto entry = scans_.find(stream_id);
  if (entry == scans_.end()) return nullptr;
  const std::shared_ptr<ScanFuture> future = entry->second.future;
  lock.unlock();
  return *future->WaitForValue();
}

bool TakeoverPrefetcher::IsTakeoverCandidate(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return candidate_names_.contains(name);
}

std::shared_ptr<PageStore> TakeoverPrefetcher::TakePages(const Manifest& manifest) {
  std::unique_lock lock(mutex_);
  const auto entry = databases_.extract(manifest.database_id);
  if (entry.empty()) return nullptr;
  candidate_names_.erase(entry.mapped().name);
  lock.unlock();
  return HasSameState(entry.mapped().manifest, manifest) ? entry.mapped().pages : nullptr;
}

void TakeoverPrefetcher::EvictExpiredEntries() {
  std::unique_lock lock(mutex_);
  const auto expired_scans = ExtractExpiredEntries(scans_);
  const auto expired_databases = ExtractExpiredEntries(databases_);
  for (const auto& [id, database] : expired_databases) candidate_names_.erase(database.name);
  lock.unlock();
}

}  // namespace wakedb
