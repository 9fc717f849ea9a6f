#include "database/takeover/takeover.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "database/common/database_copy.h"
#include "database/takeover/inherited_tail.h"
#include "runtime/backoff.h"
#include "storage/generation.h"

namespace wakedb {
namespace {

constexpr Duration kOptionalFlushTimeout = 10s;
constexpr Duration kClosedStreamRetention = 2min;
// Also the least time between two scans of the stream of a node that is suspected repeatedly.
constexpr Duration kScanRetention = 30s;
// The seals wait this long for a running scan to find the end of the stream, and vice versa.
constexpr Duration kMaxScanWait = 400ms;
// The upload of a tail overlaps T4, so only a stalled one is hedged.
constexpr Duration kUploadHedgeInterval = 150ms;
constexpr Duration kUploadRetryDelay = 1s;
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

// Returns null if the scan has failed, or is still running at `deadline`.
const ScannedStream* WaitForScan(Future<Result<ScannedStream>>& scan, TimePoint deadline) {
  const Result<ScannedStream>* const result = scan.WaitForValue(deadline);
  return result != nullptr && *result ? &**result : nullptr;
}

// Writes the records after the base of `pages` as a layer, and installs it.
Status FlushTail(const Manifest& manifest, PageStore& pages, TimePoint deadline) {
  ReadContext context{std::min(deadline, GetTime() + kOptionalFlushTimeout)};
  ASSIGN_OR_RETURN(StoredSnapshot snapshot, pages.UploadTail(manifest.epoch + 1, context));
  pages.InstallBase(std::move(snapshot));
  return {};
}

}  // namespace

size_t SumMissingRecordBytes(const std::vector<RecordRef>& records, Lsn head_lsn) {
  size_t size_bytes = 0;
  for (const RecordRef& record : records) {
    if (record->commit.lsn > head_lsn) size_bytes += GetRecordBytes(*record);
  }
  return size_bytes;
}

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
  // The stream may be that of a process that has replaced this one.
  if (owner.node_id == node_.GetLocalNode().id)
    return node_.membership.ConfirmIncarnation(deadline).has_value();
  return node_.membership.IsStreamAbandoned(owner.region, owner.node_id, owner.stream_id, deadline);
}

void TakeoverCoordinator::FenceOutdatedNodes() {
  const auto make_deadline = [&] { return GetTime() + node_.options.request_timeout; };
  for (const SuspectedStream& stream : node_.membership.EvictOutdatedNodes(make_deadline())) {
    const Owner owner{
        .node_id = stream.node->id, .region = stream.node->region, .stream_id = stream.stream_id};
    StartSealing(owner);
  }
}

void TakeoverCoordinator::PrefetchStream(const SuspectedStream& suspect) {
  const StreamId stream_id = suspect.stream_id;
  burst_end_time_ = GetTime() + kBurstDuration;
  const auto scan = std::make_shared<Scan>();
  {
    const std::lock_guard lock(mutex_);
    if (streams_.contains(stream_id) || scans_.contains(stream_id)) return;
    scans_[stream_id] = {scan, GetTime() + kScanRetention};
  }
  // After a failure here, the takeover repeats the reads and reports the error.
  const auto handle_end_found = [&](ScannedStream end) {
    scan->end_of_stream.SetValue(std::move(end));
    // The verdict is imminent, and its seals need the connections first.
    if (suspect.refuses_connections) scan->seals_written.WaitForValue(GetTime() + kMaxScanWait);
  };
  Result<ScannedStream> scanned =
      ScanStream(node_.stores.GetStore(suspect.node->region), stream_id, GetTime() + kBurstDuration,
                 {.is_urgent = suspect.refuses_connections,
                  .end_slot_hint = suspect.next_slot,
                  .handle_end_found = handle_end_found,
                  .budget = chunk_budget_});
  if (!scanned) scan->end_of_stream.SetValue(scanned);
  scan->result.SetValue(std::move(scanned));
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
    // Every database of the stream waits for it, so it is not the work of the first one.
    const WorkScope scope{WorkTag()};
    spdlog::info("takeover_started node={} stream={}", owner.node_id, owner.stream_id.ToString());
    const ScannedStream* const finished = scan ? WaitForScan(scan->result, GetTime()) : nullptr;
    const bool is_scanning = scan && finished == nullptr;
    const SealOptions options{
        .scanned =
            is_scanning ? WaitForScan(scan->end_of_stream, GetTime() + kMaxScanWait) : finished,
        .handle_sealed =
            [&] {
              sealing->seals_written.SetValue({});
              if (scan) scan->seals_written.SetValue({});
              return is_scanning ? WaitForScan(scan->result, kNoDeadline) : nullptr;
            },
        .budget = chunk_budget_};
    auto stream = SealStreamWithoutLeaseWait(node_.stores.GetStore(owner.region), owner.stream_id,
                                             GetTime() + kTakeoverTimeout, options);
    if (!stream) {
      const std::lock_guard failure_lock(mutex_);
      streams_.erase(owner.stream_id);
    }
    sealing->is_running = false;
    sealing->result.SetValue(std::move(stream));
    sealing->seals_written.SetValue({});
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

  SealedStream sealed{.lease_expiry_time = TimePoint::min()};
  if (sealing) {
    ASSIGN_OR_RETURN(sealed, WaitUntilSealed(*sealing, *manifest.owner, deadline));
  }
  recovered.lease_expiry_time = sealed.lease_expiry_time;
  RETURN_IF_ERROR(LoadTail(manifest, sealed.stream.get(), recovered, deadline));
  return recovered;
}

Status TakeoverCoordinator::LoadTail(const Manifest& manifest, const ClosedStream* stream,
                                     RecoveredPages& recovered, TimePoint deadline) {
  ObjectStore& home_store = node_.stores.GetStore(manifest.home_region);
  TransferLimits& limits = node_.storage.GetTransferLimits();
  const bool is_local = &home_store == &node_.GetLocalStore() &&
                        &node_.stores.GetStore(manifest.owner->region) == &home_store;
  MemoryPool& pool = is_local ? limits.local_takeovers : limits.remote_takeovers;
  const Lsn base_lsn = manifest.snapshot.commit.lsn;
  const Lsn inherited_lsn = manifest.GetLastLsn();
  const auto read_records = [&](size_t size_bytes) -> Result<std::vector<RecordRef>> {
    recovered.tail_permit = {};
    if (size_bytes >= node_.options.storage.min_reserved_tail_bytes) {
      ASSIGN_OR_RETURN(recovered.tail_permit,
                       ReserveTransferBuffers(pool, EstimateCopyBufferBytes(size_bytes), deadline));
    }
    ASSIGN_OR_RETURN(auto records, ReadManifestTail(home_store, manifest, {deadline}));
    if (stream == nullptr) return records;
    ASSIGN_OR_RETURN(auto later_records, stream->CollectCommittedRecords(
                                             manifest.database_id, manifest.epoch,
                                             manifest.owner->start_slot, inherited_lsn, deadline));
    std::ranges::move(later_records, std::back_inserter(records));
    return records;
  };

  // The log has only compressed sizes, and the manifest has none.
  const size_t estimated_bytes =
      (stream ? stream->GetStoredSize(manifest.database_id, manifest.epoch, inherited_lsn) : 0) +
      (manifest.inherited_tail ? node_.options.flush_tail_bytes : 0);
  ASSIGN_OR_RETURN(std::vector<RecordRef> records, read_records(estimated_bytes));
  const size_t tail_bytes = SumMissingRecordBytes(records, base_lsn);
  PageStore& pages = *recovered.pages;
  const bool is_reserved = pages.TryReserveTail(tail_bytes, TailAdmission::kTakeover);
  if (!is_reserved && tail_bytes > recovered.tail_permit.GetBytes()) {
    // No reservation covers the records, so they must not stay in memory while their flush waits.
    records = {};
    ASSIGN_OR_RETURN(records, read_records(tail_bytes));
  }
  RETURN_IF_ERROR(ApplyMissingRecords(pages, records));
  if (is_reserved && !pages.ShouldFlushForMemory()) return {};

  const Status flushed = FlushTail(manifest, pages, deadline);
  // An inherited tail needs no layer, so it is the fallback while the node can answer any query.
  if (flushed || is_reserved ||
      (!GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kQuery) &&
       pages.TryReserveTail(0, TailAdmission::kRequired)))
    return {};
  return MakeError(ErrorCode::kOverloaded,
                   "the node has no memory for a recovered log tail of {} bytes (memory_limit), "
                   "and its flush failed: {}",
                   tail_bytes, flushed.error().message);
}

Result<std::optional<LayerId>> TakeoverCoordinator::StoreInheritedTail(const Manifest& manifest,
                                                                       PageStore& pages,
                                                                       TransferPermit permit,
                                                                       TimePoint deadline) {
  const std::vector<RecordRef> records =
      pages.GetRecordsAfter(pages.GetBase()->commit.lsn, SIZE_MAX).value();
  if (records.empty()) return std::nullopt;
  const auto upload_records = [&]() -> std::optional<Result<LayerId>> {
    const StallMonitor monitor(&permit);
    Result<LayerId> id =
        UploadInheritedTail(node_.stores.GetStore(manifest.home_region), manifest, records,
                            {.deadline = deadline,
                             .min_hedge_interval = kUploadHedgeInterval,
                             .retries_refused_hedge = true,
                             .stop_token = monitor.GetStopToken()});
    if (!id && monitor.GetStopToken().stop_requested()) return std::nullopt;
    return id;
  };
  for (uint32_t failure_count = 1;; ++failure_count) {
    if (std::optional<Result<LayerId>> id = upload_records()) return *std::move(id);
    permit = {};
    if (!Backoff(kUploadRetryDelay, kUploadRetryDelay).WaitBeforeRetry(deadline))
      return MakeError(ErrorCode::kUnavailable, "timed out uploading an inherited tail");
    ASSIGN_OR_RETURN(permit,
                     ReserveTransferBuffers(node_.storage.GetTransferLimits().retried_flushes,
                                            EstimateCopyBufferBytes(pages.GetTailBytes()), deadline,
                                            failure_count));
  }
}

void TakeoverCoordinator::EvictUnusedStreams() {
  std::unique_lock lock(mutex_);
  for (auto& [stream_id, cached] : streams_) {
    if (cached.value->is_running) cached.expiry_time = GetTime() + kClosedStreamRetention;
  }
  const auto expired_scans = ExtractExpiredEntries(scans_);
  const auto expired_streams = ExtractExpiredEntries(streams_);
  lock.unlock();
}

}  // namespace wakedb
