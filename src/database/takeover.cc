#include "database/takeover.h"

#include <spdlog/spdlog.h>

#include "database/database_copy.h"

namespace wakedb {
namespace {

constexpr Duration kSealTimeout = 60s;
constexpr Duration kClosedStreamRetention = 2min;

}  // namespace

Status ApplyCommittedRecord(PageStore& pages, RecordRef record) {
  if (record->kind == RecordKind::kSnapshot) {
    ASSIGN_OR_RETURN(auto snapshot,
                     DeserializeValue<StoredSnapshot>(record->payload, "snapshot record"));
    pages.InstallBase(std::move(snapshot));
    return {};
  }
  const Lsn lsn = record->commit.lsn;
  RETURN_IF_ERROR(pages.AppendCommit({std::move(record)}));
  pages.PublishCommits(lsn);
  return {};
}

bool TakeoverCoordinator::MayTakeOver(const Owner& owner, TimePoint deadline) {
  if (const std::lock_guard lock(mutex_); streams_.contains(owner.stream_id)) return true;
  return owner.node_id == node_.GetLocalNode().id ||
         node_.membership.IsStreamAbandoned(owner.region, owner.node_id, owner.stream_id, deadline);
}

std::shared_ptr<TakeoverCoordinator::StreamFuture> TakeoverCoordinator::StartSealing(
    const Owner& owner) {
  const std::lock_guard lock(mutex_);
  CachedStream& cached = streams_[owner.stream_id];
  cached.last_use_time = GetTime();
  if (cached.future) return cached.future;
  cached.future = std::make_shared<StreamFuture>();
  SpawnFiber([this, owner, future = cached.future] {
    spdlog::info("takeover_started node={} stream={}", owner.node_id, owner.stream_id.ToString());
    auto stream =
        SealStream(node_.stores.GetStore(owner.region), owner.stream_id, GetTime() + kSealTimeout);
    if (!stream) {
      const std::lock_guard failure_lock(mutex_);
      streams_.erase(owner.stream_id);
    }
    future->SetValue(std::move(stream));
  });
  return cached.future;
}

Result<std::shared_ptr<const ClosedStream>> TakeoverCoordinator::CloseOwnerStream(
    const Owner& owner, TimePoint deadline) {
  const std::shared_ptr<StreamFuture> future = StartSealing(owner);
  const auto* const sealed = future->WaitForValue(deadline);
  if (sealed == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "timed out closing the log stream of node {}",
                     owner.node_id);
  }
  return *sealed;
}

Result<std::shared_ptr<PageStore>> TakeoverCoordinator::RecoverPages(const Manifest& manifest,
                                                                     TimePoint deadline) {
  const Owner& owner = *manifest.owner;
  ASSIGN_OR_RETURN(const auto stream, CloseOwnerStream(owner, deadline));
  ASSIGN_OR_RETURN(std::vector<RecordRef> records,
                   stream->CollectCommittedRecords(manifest.database_id, manifest.epoch,
                                                   owner.start_slot, manifest.snapshot.commit.lsn));
  std::shared_ptr<PageStore> pages = OpenManifestPages(node_, manifest);
  for (RecordRef& record : records)
    RETURN_IF_ERROR(ApplyCommittedRecord(*pages, std::move(record)));
  ReadContext context{deadline};
  ASSIGN_OR_RETURN(StoredSnapshot snapshot, pages->UploadTail(manifest.epoch + 1, context));
  pages->InstallBase(std::move(snapshot));
  return pages;
}

void TakeoverCoordinator::EvictUnusedStreams() {
  const TimePoint cutoff_time = GetTime() - kClosedStreamRetention;
  const std::lock_guard lock(mutex_);
  std::erase_if(streams_,
                [&](const auto& entry) { return entry.second.last_use_time < cutoff_time; });
}

}  // namespace wakedb
