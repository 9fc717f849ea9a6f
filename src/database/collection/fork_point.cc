#include "database/collection/fork_point.h"

#include "database/collection/collection_context.h"
#include "database/collection/pins.h"
#include "database/takeover/takeover.h"
#include "storage/restore_history.h"

namespace wakedb {
namespace {

constexpr size_t kMaxBytesWithoutPermit = 64 * kKiB;
constexpr Duration kMaxCommitTimeLead = 30s;

std::unexpected<Error> MakeTargetError(const ForkSource& source, std::string_view relation) {
  return MakeError(ErrorCode::kInvalidArgument, "{} {} database {}",
                   source.token ? "token " + source.token->ToString() : "the timestamp", relation,
                   source.database_name);
}

Status ValidateTarget(const Manifest& manifest, const ForkSource& source,
                      WallTime flush_start_time) {
  if (source.token && source.timestamp) {
    return MakeError(ErrorCode::kInvalidArgument, "a fork takes a token or a timestamp, not both");
  }
  if (source.token && source.token->database_id != manifest.database_id) {
    return MakeTargetError(source, "does not belong to");
  }
  if (source.token && source.token->lsn > manifest.snapshot.commit.lsn) {
    return MakeTargetError(source, "is beyond the last commit of");
  }
  // This node's clock may be behind the primary's.
  if (source.timestamp > std::max(flush_start_time, manifest.snapshot.commit.commit_time)) {
    return MakeTargetError(source, "is in the future of");
  }
  if (source.timestamp && *source.timestamp < manifest.creation_time) {
    return MakeTargetError(source, "is before the creation of");
  }
  return {};
}

}  // namespace

std::unexpected<Error> MakeDamagedCommitError(const Error& damage, const CommitToken& last_token) {
  return MakeError(ErrorCode::kCorrupt, "{} (the states up to token {} may be intact)",
                   damage.message, last_token.ToString());
}

Result<ForkPoint> FindForkPoint(const NodeContext& node, const Manifest& manifest,
                                const ForkSource& source, WallTime flush_start_time,
                                StoreContext context, MemoryPool& pool, TimePoint permit_deadline,
                                ObjectStore* layer_store) {
  RETURN_IF_ERROR(ValidateTarget(manifest, source, flush_start_time));
  ObjectStore& store =
      layer_store != nullptr ? *layer_store : node.stores.GetStore(manifest.home_region);
  const auto is_after_target = [&](Lsn lsn, WallTime commit_time) {
    return source.token ? lsn > source.token->lsn
                        : source.timestamp && commit_time > *source.timestamp;
  };
  HistoryCursor cursor{manifest.snapshot};
  TransferPermit permit;
  const uint64_t min_version = manifest.min_retained_version;
  const auto read_records =
      [&](const IsAfterTarget& is_after_base) -> Result<std::vector<LogRecord>> {
    permit = {};
    RETURN_IF_ERROR(SeekHistory(store, is_after_base, min_version, context, cursor));
    if (!cursor.link) return {};
    // The link has only the compressed size, so an entry that turns out large is read twice.
    if (cursor.link->part_count == 0 && cursor.link->records_size_bytes <= kMaxBytesWithoutPermit) {
      ASSIGN_OR_RETURN(std::vector<LogRecord> records,
                       ReadHistoryRecords(store, *cursor.link, context));
      size_t size_bytes = 0;
      for (const LogRecord& record : records) size_bytes += record.payload.size();
      if (size_bytes <= kMaxBytesWithoutPermit) return records;
    }
    ASSIGN_OR_RETURN(permit,
                     AcquireTransferPermit(pool, /*size_bytes=*/UINT64_MAX, permit_deadline));
    const TimePoint start_time = GetTime();
    auto records = ReadHistoryRecords(store, *cursor.link, context, is_after_target);
    context.deadline += GetTime() - start_time;
    return records;
  };
  Result<std::vector<LogRecord>> records = read_records(is_after_target);
  for (StoredSnapshot start = manifest.snapshot;
       records.HasError(ErrorCode::kCorrupt) && cursor.link;) {
    if (layer_store == nullptr) {
      RETURN_IF_ERROR(CheckVersionIsRetained(store, source.database_name, manifest,
                                             cursor.link->base_version, context));
    }
    const Error damage = records.error();
    ASSIGN_OR_RETURN(const std::optional<HistoryLink> previous,
                     BypassHistoryEntry(store, *cursor.link, min_version, context, start));
    if (!previous) return std::unexpected(damage);
    cursor = {start};
    if (is_after_target(previous->end_lsn, previous->end_time)) {
      records = read_records(is_after_target);
      continue;
    }
    // Only the damaged entry has the time of the next commit, so no timestamp selects this one.
    const CommitToken last_token{manifest.database_id, previous->end_lsn};
    if (source.token != last_token) return MakeDamagedCommitError(damage, last_token);
    records = read_records([&](Lsn lsn, WallTime) { return lsn >= last_token.lsn; });
    // The layers of a bulk commit are listed only in the next entry.
    if (records && records->empty()) return std::unexpected(damage);
  }
  ForkPoint point{std::move(cursor.snapshot)};
  RETURN_IF_ERROR(records);
  for (LogRecord& record : *records)
    point.records.push_back(std::make_shared<const LogRecord>(std::move(record)));

  constexpr std::string_view kExpired = "is outside the retention period of";
  if (is_after_target(point.base.commit.lsn, point.base.commit.commit_time)) {
    return MakeTargetError(
        source, point.base.lineage.history.empty() ? "is before the creation of" : kExpired);
  }
  if (!cursor.link) return point;
  // A commit is retained while the commit that replaced it is within the period.
  WallTime replacement_time = cursor.link->end_time;
  while (!point.records.empty()) {
    const CommitInfo& commit = point.records.back()->commit;
    if (!is_after_target(commit.lsn, commit.commit_time)) break;
    replacement_time = commit.commit_time;
    point.records.pop_back();
  }
  // Commit times never fall, so the commits after a misdated one have its time too.
  if (source.timestamp && replacement_time > flush_start_time + kMaxCommitTimeLead) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the commit after the timestamp is dated {:.0f} s in the future, so a wrong "
                     "clock has misdated the commits of database {}: use a token",
                     ToSeconds(replacement_time - flush_start_time), source.database_name);
  }
  ASSIGN_OR_RETURN(const WallTime retention_start,
                   ReadRetentionStart(node, manifest.policy, context));
  if (replacement_time < retention_start) return MakeTargetError(source, kExpired);
  size_t size_bytes = 0;
  for (const RecordRef& record : point.records) size_bytes += record->payload.size();
  if (size_bytes > kMaxBytesWithoutPermit) point.permit = std::move(permit);
  return point;
}

Result<std::shared_ptr<PageStore>> OpenForkPoint(StorageEngine& storage, ObjectStore& store,
                                                 DatabaseId database_id, const ForkPoint& point) {
  // A layer that is named with the source's storage id would be collected as the source's garbage.
  StoredSnapshot base = point.base;
  base.lineage.storage_id = {};
  std::shared_ptr<PageStore> pages = storage.OpenPageStore(store, database_id, std::move(base));
  for (const RecordRef& record : point.records) {
    RETURN_IF_ERROR(ApplyMissingRecords(*pages, {record}));
  }
  return pages;
}

Result<StoredSnapshot> BuildForkSnapshot(StorageEngine& storage, ObjectStore& store,
                                         DatabaseId fork_id, const ForkPoint& point,
                                         TimePoint deadline) {
  StoredSnapshot snapshot = point.base;
  if (!point.records.empty()) {
    ASSIGN_OR_RETURN(const auto pages, OpenForkPoint(storage, store, fork_id, point));
    ReadContext context{deadline};
    ASSIGN_OR_RETURN(snapshot, pages->UploadTail(0, context));
  }
  // The pin does not cover the source's history.
  snapshot.lineage = {};
  return snapshot;
}

}  // namespace wakedb
