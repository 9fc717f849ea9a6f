#include "database/takeover/takeover.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "database/common/database_copy.h"
#include "database/takeover/inherited_tail.h"

namespace wakedb {
namespace {

constexpr Duration kSealTimeout = 60s;
constexpr Duration kClosedStreamRetention = 2min;
constexpr size_t kMaxCachedTailPageCount = 1024;
// Also the least time between two scans of the stream of a node that is suspected repeatedly.
constexpr Duration kScanRetention = 30s;
// The verdict on a killed node arrives within this time, and a scan would only delay its seals.
constexpr Duration kScanDelay = 300ms;
constexpr Duration kMaxScanWait = 100ms;
// The upload of a tail overlaps T4, so only a stalled one is hedged.
constexpr Duration kUploadHedgeInterval = 150ms;
// From a suspicion or the start of sealing until the busy databases of a node have been claimed.
constexpr Duration kBurstDuration = 3s;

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

// The upload of a layer bypasses the cache, so the first transactions would fetch its pages again.
Status CacheTailPages(PageStore& pages, ReadContext& context) {
  const SnapshotRef snapshot = pages.GetVisibleSnapshot();
  std::vector<PageNumber> page_numbers = pages.ListTailPages();
  if (page_numbers.size() > kMaxCachedTailPageCount) return {};
  RETURN_IF_ERROR(snapshot->FetchPages(page_numbers, context));
  for (const PageNumber page_number : page_numbers)
    RETURN_IF_ERROR(snapshot->ReadPage(page_number, context));
  return {};
}

}  // namespace

Status ApplyMissingRecords(PageStore& pages, const std::vector<RecordRef>& records) {
  Lsn head_lsn = pages.GetHeadSnapshot()->GetCommit().lsn;
  // Publishing copies and checksums each cached page that changed, so it is done once for the run.
  const absl::Cleanup publish = [&] { pages.PublishCommits(head_lsn); };
  for (const RecordRef& record : records) {
    if (record->commit.lsn <= head_lsn) continue;
    if (record->kind == RecordKind::kSnapshot) {
      ASSIGN_OR_RETURN(auto snapshot,
                       DeserializeValue<StoredSnapshot>(record->payload, "snapshot record"));
      pages.InstallBase(std::move(snapshot));
    } else {
      RETURN_IF_ERROR(pages.AppendCommit({record}));
    }
    head_lsn = record->commit.lsn;
  }
  return {};
}

bool TakeoverCoordinator::MayTakeOver(const Owner& owner, TimePoint deadline) {
  if (const std::lock_guard lock(mutex_); streams_.contains(owner.stream_id)) return true;
  return owner.node_id == node_.GetLocalNode().id ||
         node_.membership.IsStreamAbandoned(owner.region, owner.node_id, owner.stream_id, deadline);
}

void TakeoverCoordinator::PrefetchStream(const NodeRef& suspect, StreamId stream_id) {
  burst_end_time_ = GetTime() + kBurstDuration;
  SleepFor(kScanDelay);
  if (!node_.membership.IsSuspect(suspect->id)) return;
  const auto scan = std::make_shared<Scan>();
  {
    const std::lock_guard lock(mutex_);
    if (streams_.contains(stream_id) || scans_.contains(stream_id)) return;
    scans_[stream_id] = {scan, GetTime() + kScanRetention};
  }
  // After a failure here, the takeover repeats the reads and reports the error.
  Result<SlotIndex> slots =
      ScanStream(node_.GetLocalStore(), stream_id, GetTime() + kBurstDuration);
  scan->SetValue(slots ? std::make_shared<const SlotIndex>(*std::move(slots)) : nullptr);
}

std::shared_ptr<TakeoverCoordinator::Sealing> TakeoverCoordinator::StartSealing(
    const Owner& owner) {
  const std::lock_guard lock(mutex_);
  CacheEntry<Sealing>& cached = streams_[owner.stream_id];
  cached.expiry_time = GetTime() + kClosedStreamRetention;
  if (cached.value) return cached.value;
  cached.value = std::make_shared<Sealing>();
  burst_end_time_ = GetTime() + kBurstDuration;
  const auto entry = scans_.find(owner.stream_id);
  SpawnFiber([this, owner, sealing = cached.value,
              scan = entry == scans_.end() ? nullptr : entry->second.value] {
    spdlog::info("takeover_started node={} stream={}", owner.node_id, owner.stream_id.ToString());
    // The seals do not wait long for a slow scan: repeating it overlaps T4.
    const auto* const slots = scan ? scan->WaitForValue(GetTime() + kMaxScanWait) : nullptr;
    const auto handle_sealed = [&] { sealing->seals_written.SetValue({}); };
    auto stream = SealStreamWithoutLeaseWait(
        node_.stores.GetStore(owner.region), owner.stream_id, GetTime() + kSealTimeout,
        {StorePriority::kCommit, slots ? slots->get() : nullptr, handle_sealed});
    if (!stream) {
      const std::lock_guard failure_lock(mutex_);
      streams_.erase(owner.stream_id);
    }
    sealing->result.SetValue(std::move(stream));
    handle_sealed();
  });
  return cached.value;
}

Result<SealedStream> TakeoverCoordinator::WaitUntilSealed(Sealing& sealing, const Owner& owner,
                                                          TimePoint deadline) {
  const auto* const sealed = sealing.result.WaitForValue(deadline);
  if (sealed == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "timed out closing the log stream of node {}",
                     owner.node_id);
  }
  return *sealed;
}

Result<std::shared_ptr<const ClosedStream>> TakeoverCoordinator::CloseOwnerStream(
    const Owner& owner, TimePoint deadline) {
  ASSIGN_OR_RETURN(const SealedStream sealed,
                   WaitUntilSealed(*StartSealing(owner), owner, deadline));
  RETURN_IF_ERROR(sealed.WaitForLeaseExpiry(deadline));
  return sealed.stream;
}

Result<RecoveredPages> TakeoverCoordinator::RecoverPages(const Manifest& manifest,
                                                         bool has_failed_owner,
                                                         std::shared_ptr<WakePacks> packs,
                                                         TimePoint deadline) {
  // The packs of hundreds of databases would delay the seals that they all wait for.
  const std::shared_ptr<Sealing> sealing =
      has_failed_owner ? StartSealing(*manifest.owner) : nullptr;
  if (sealing) sealing->seals_written.WaitForValue(deadline);
  RecoveredPages recovered{OpenManifestPages(node_, manifest, std::move(packs))};
  if (!manifest.owner) return recovered;

  PageStore& pages = *recovered.pages;
  ASSIGN_OR_RETURN(
      std::vector<RecordRef> records,
      ReadInheritedTail(node_.stores.GetStore(manifest.home_region), manifest, {deadline}));
  RETURN_IF_ERROR(ApplyMissingRecords(pages, records));
  if (sealing) {
    ASSIGN_OR_RETURN(const SealedStream sealed,
                     WaitUntilSealed(*sealing, *manifest.owner, deadline));
    recovered.lease_expiry_time = sealed.lease_expiry_time;
    ASSIGN_OR_RETURN(records, sealed.stream->CollectCommittedRecords(
                                  manifest.database_id, manifest.epoch, manifest.owner->start_slot,
                                  pages.GetHeadSnapshot()->GetCommit().lsn));
    RETURN_IF_ERROR(ApplyMissingRecords(pages, records));
  }
  RETURN_IF_ERROR(StoreTail(manifest, recovered, deadline));
  return recovered;
}

Status TakeoverCoordinator::StoreTail(const Manifest& manifest, RecoveredPages& recovered,
                                      TimePoint deadline) {
  PageStore& pages = *recovered.pages;
  const std::vector<RecordRef> records =
      pages.GetRecordsAfter(pages.GetBase()->commit.lsn, SIZE_MAX).value();
  if (records.empty()) return {};
  if (!upload_permits_.AcquirePermit(deadline)) {
    return MakeError(ErrorCode::kUnavailable, "timed out behind the other databases of node {}",
                     manifest.owner->node_id);
  }
  const absl::Cleanup release_permit = [&] { upload_permits_.ReleasePermit(); };
  if (node_.GetFormatLevel() >= FormatLevel::kV2) {
    ASSIGN_OR_RETURN(
        recovered.inherited_tail,
        UploadInheritedTail(node_.stores.GetStore(manifest.home_region), manifest, records,
                            {.deadline = deadline, .min_hedge_interval = kUploadHedgeInterval}));
    return {};
  }
  // A node of format level 1 would not find an inherited tail.
  ReadContext context{deadline};
  RETURN_IF_ERROR(CacheTailPages(pages, context));
  ASSIGN_OR_RETURN(StoredSnapshot snapshot, pages.UploadTail(manifest.epoch + 1, context));
  pages.InstallBase(std::move(snapshot));
  return {};
}

void TakeoverCoordinator::EvictUnusedStreams() {
  std::unique_lock lock(mutex_);
  const auto expired_scans = ExtractExpiredEntries(scans_);
  const auto expired_streams = ExtractExpiredEntries(streams_);
  lock.unlock();
}

}  // namespace wakedb
