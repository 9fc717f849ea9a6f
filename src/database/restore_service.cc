#include "database/restore_service.h"

#include <absl/cleanup/cleanup.h>

#include "database/collection/fork_point.h"
#include "database/collection/pins.h"
#include "database/common/retry.h"
#include "storage/page_restore.h"

namespace wakedb {
namespace {

constexpr int kMaxRedirectCount = 3;
// Writers continue during the rest of a longer download of the target's history.
constexpr Duration kMaxLockedDownloadTime = 2s;

// Returns the result of `function`. Releases the write lock of `transaction` if `function` is still
// running at `deadline` or when `stop_token` is stopped.
template <typename Function>
auto RunWithLockDeadline(WriteTransaction& transaction, TimePoint deadline,
                         const std::stop_token& stop_token, Function function) {
  Future<decltype(function())> result;
  TaskGroup group;
  group.SpawnTask([&] { result.SetValue(function()); });
  if (!result.WaitForValue(deadline, stop_token)) transaction.ReleaseLock();
  return std::move(*result.WaitForValue());
}

std::unexpected<Error> MakeNotOwnerError(const Primary& primary) {
  return MakeError(ErrorCode::kFenced, "this node no longer owns database {}", primary.GetName());
}

}  // namespace

struct RestoreService::Request {
  // A retry must not restore a later database of the same name.
  DatabaseId database_id;
  ForkSource target;
  // The epoch of the manifest that the caller read.
  std::optional<Epoch> observed_epoch;

  WAKEDB_FIELDS(database_id, target)
  WAKEDB_FIELDS_V3(observed_epoch)
};

Result<RestoreReport> RestoreService::RestoreDatabase(const ForkSource& target,
                                                      TimePoint retry_deadline,
                                                      const std::stop_token& stop_token) {
  RETURN_IF_ERROR(ValidateName("database", target.database_name));
  if (target.token.has_value() == target.timestamp.has_value())
    return MakeError(ErrorCode::kInvalidArgument, "a restore needs either a token or a timestamp");
  ASSIGN_OR_RETURN(const VersionedManifest stored,
                   catalog_.FindManifest(target.database_name, {.deadline = retry_deadline,
                                                                .fails_if_unreachable = true}));
  for (Backoff backoff(500ms);;) {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    Result<RestoreReport> report =
        SendToPrimary({stored.manifest.database_id, target}, retry_deadline, stop_token);
    if (report || !IsRetryable(report.error().code) || !backoff.WaitBeforeRetry(retry_deadline))
      return report;
  }
}

Result<RestoreReport> RestoreService::SendToPrimary(const Request& request, TimePoint deadline,
                                                    const std::stop_token& stop_token) {
  const std::string& name = request.target.database_name;
  ASSIGN_OR_RETURN(
      const VersionedManifest stored,
      catalog_.FindManifest(name, {.deadline = deadline, .fails_if_unreachable = true}));
  ASSIGN_OR_RETURN(const NodeRef first_node,
                   FindPrimaryNode(node_, name, stored.manifest, deadline));
  NodeInfo peer = *first_node;
  for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    const std::string message = SerializeValue(
        Request{request.database_id, request.target, stored.manifest.epoch}, peer.GetFormatLevel());
    // The peer enforces the timeouts, and the connection detects its failure.
    ASSIGN_OR_RETURN(const std::string bytes,
                     peer.id == node_.GetLocalNode().id
                         ? HandlePeerRequest(message, stop_token)
                         : node_.peers.CallPeer(peer, PeerMethod::kRestoreDatabase, message,
                                                kNoDeadline, nullptr, {stop_token}));
    ASSIGN_OR_RETURN(const Reply reply, DeserializeValue<Reply>(bytes, "restore reply"));
    if (const auto* const report = std::get_if<RestoreReport>(&reply)) return *report;
    peer = std::get<NodeInfo>(reply);
  }
  return MakeError(ErrorCode::kUnavailable, "no node accepted the restore of database {}", name);
}

Result<std::string> RestoreService::HandlePeerRequest(std::string_view message,
                                                      const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto request, DeserializeValue<Request>(message, "restore request"));
  const std::string& name = request.target.database_name;
  ASSIGN_OR_RETURN(PrimaryLocation location,
                   resolver_.ResolvePrimary(name, PrimaryResolver::Requester::kAdministration,
                                            GetTime() + node_.options.request_timeout));
  if (!location.local_primary) return SerializeValue(Reply(*location.remote_node));
  Primary& primary = *location.local_primary;
  RETURN_IF_ERROR(primary.WaitForProof(GetTime() + node_.options.request_timeout));
  if (primary.GetId() != request.database_id)
    return MakeError(ErrorCode::kNotFound, "database {} was deleted during the restore", name);
  RETURN_IF_ERROR(primary.CheckObservedEpoch(request.observed_epoch));
  ASSIGN_OR_RETURN(const RestoreReport report, CommitRestore(primary, request.target, stop_token));
  return SerializeValue(Reply(report));
}

Result<RestoreReport> RestoreService::CommitRestore(Primary& primary, const ForkSource& target,
                                                    const std::stop_token& stop_token) {
  if (primary.GetPolicy().is_read_only)
    return MakeError(ErrorCode::kInvalidArgument, "database {} is read_only", primary.GetName());
  const std::shared_ptr<void> activity = primary.BeginActivity();
  if (!activity) return MakeNotOwnerError(primary);
  primary.RecordUse(GetTime());
  ASSIGN_OR_RETURN(auto transaction, primary.BeginWrite(stop_token));
  ReadContext context{GetTime() + node_.options.sql.write_statement_timeout, StorePriority::kFlush};
  const Result<Lsn> target_lsn = FillWriteSet(primary, target, transaction, context, stop_token);
  WriteSet& write_set = transaction->GetWriteSet();
  const Lsn previous_lsn = write_set.GetBase()->GetCommit().lsn;
  if (target_lsn) {
    transaction->GetRowids().RecordRootPageChange();
    transaction->GetRowids().PrepareCommit();
  }
  Status appended =
      target_lsn ? primary.CommitWrite(write_set, context) : std::unexpected(target_lsn.error());
  transaction.reset();
  // An unconfirmed layer upload commits nothing.
  if (appended.HasError(ErrorCode::kOutcomeUnknown))
    appended.error().code = ErrorCode::kUnavailable;
  RETURN_IF_ERROR(appended);
  if (const Status confirmed = primary.GetPipeline().WaitForConfirmation(
          previous_lsn + 1, GetTime() + node_.options.commit_timeout);
      !confirmed) {
    return MakeError(
        ErrorCode::kOutcomeUnknown, "the restore may have been committed after token {}: {}",
        CommitToken{primary.GetId(), previous_lsn}.ToString(), confirmed.error().message);
  }
  return RestoreReport{.token = {primary.GetId(), previous_lsn + 1},
                       .restored_token = {primary.GetId(), *target_lsn},
                       .previous_token = {primary.GetId(), previous_lsn}};
}

Result<Manifest> RestoreService::FlushHistory(Primary& primary, WriteTransaction& transaction) {
  // Under the write lock, this puts the whole history into the manifest.
  RETURN_IF_ERROR(primary.FlushTail());
  ASSIGN_OR_RETURN(
      VersionedManifest stored,
      catalog_.FindManifest(primary.GetName(), {GetTime() + node_.options.request_timeout}));
  if (stored.manifest.database_id != primary.GetId() ||
      stored.manifest.snapshot.commit != transaction.GetWriteSet().GetBase()->GetCommit())
    return MakeNotOwnerError(primary);
  return std::move(stored.manifest);
}

Result<Lsn> RestoreService::FillWriteSet(Primary& primary, const ForkSource& target,
                                         std::shared_ptr<WriteTransaction>& transaction,
                                         ReadContext& context, const std::stop_token& stop_token) {
  if (const std::lock_guard lock(mutex_); !restoring_ids_.insert(primary.GetId()).second) {
    return MakeError(ErrorCode::kOverloaded, "another restore of database {} is running",
                     primary.GetName());
  }
  const absl::Cleanup unregister_restore = [&] {
    const std::lock_guard lock(mutex_);
    restoring_ids_.erase(primary.GetId());
  };
  const auto make_context = [&] { return StoreContext{GetTime() + node_.options.request_timeout}; };
  ASSIGN_OR_RETURN(Manifest manifest, FlushHistory(primary, *transaction));
  ASSIGN_OR_RETURN(const WallTime flush_time, node_.clock.GetCommitTime());
  // RestoreDatabase() retries if there is no permit.
  const auto find_point = [&] {
    return FindForkPoint(node_, manifest, target, flush_time,
                         {.deadline = make_context().deadline, .stop_token = stop_token},
                         node_.storage.GetTransferLimits().restores, /*permit_deadline=*/GetTime());
  };
  ASSIGN_OR_RETURN(const ForkPoint point,
                   RunWithLockDeadline(*transaction, GetTime() + kMaxLockedDownloadTime, stop_token,
                                       find_point));
  if (!transaction->IsLocked()) {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    ASSIGN_OR_RETURN(transaction, primary.BeginWrite(stop_token));
    ASSIGN_OR_RETURN(Manifest current_manifest, FlushHistory(primary, *transaction));
    // A relocation has moved the layers of `point`.
    if (current_manifest.GetStorageId() != manifest.GetStorageId())
      return MakeNotOwnerError(primary);
    manifest = std::move(current_manifest);
  }
  WriteSet& write_set = transaction->GetWriteSet();

  // An id of its own keeps the target's pages apart from the primary's in the cache.
  const DatabaseId cache_id = GenerateUniqueId();
  const absl::Cleanup drop_cache = [&] { node_.storage.DropCachedData(cache_id); };
  ObjectStore& store = node_.stores.GetStore(manifest.home_region);
  ASSIGN_OR_RETURN(const auto pages, OpenForkPoint(node_.storage, store, cache_id, point));
  const SnapshotRef snapshot = pages->GetVisibleSnapshot();
  const PageNumber page_count = snapshot->GetCommit().page_count;
  if (const uint64_t size_bytes = uint64_t{page_count} * snapshot->GetPageSize();
      size_bytes > manifest.max_size_bytes && page_count > write_set.GetPageCount()) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the restored state has {} bytes, which exceeds max_size_bytes={}", size_bytes,
                     manifest.max_size_bytes);
  }
  const auto check_progress = [&]() -> Status {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    return primary.GetState() <= Primary::State::kQuiescing ? Status() : MakeNotOwnerError(primary);
  };
  const Status restored = RunWithLockDeadline(*transaction, kNoDeadline, stop_token, [&] {
    return RestorePages(*snapshot, write_set, context, check_progress);
  });
  // The pages are copied, so the target needs no pin. A collected layer only fails the attempt.
  if (restored.HasError(ErrorCode::kCorrupt)) {
    RETURN_IF_ERROR(CheckVersionIsRetained(store, primary.GetName(), manifest,
                                           point.base.lineage.version, make_context()));
  }
  RETURN_IF_ERROR(restored);
  // A cancelled restore may have released the write lock.
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  return snapshot->GetCommit().lsn;
}

}  // namespace wakedb
