#include "database/routing/owner_control.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/error_effect.h"
#include "cluster/heartbeat_reader.h"
#include "database/caching/cache_service.h"
#include "database/common/manifest_conditions.h"
#include "database/common/retry.h"
#include "database/jobs/job_monitor.h"
#include "database/revocation_clock.h"
#include "log/record_erasure.h"
#include "log/stream_objects.h"
#include "storage/manifest_cache.h"

namespace wakedb {
namespace {

constexpr Duration kCacheErasureTimeout = 5s;
constexpr Duration kInspectTimeout = 3s;
constexpr Duration kUsageStoreTimeout = kInspectTimeout / 2;
// How long a node may refuse or drop connections before a notice skips it.
constexpr Duration kNoticeRetryTimeout = 1s;
constexpr Duration kPurgePreparationTimeout = 1min;
constexpr size_t kFenceConcurrency = 256;
constexpr size_t kReleaseConcurrency = 128;

StoreContext MakeLookupContext(TimePoint deadline) {
  return {.deadline = deadline, .fails_if_unreachable = true};
}

// Whether a node of an earlier release has refused a request that it cannot decode.
bool IsUnreadableRequest(const Result<std::string>& reply) {
  return reply.HasError(ErrorCode::kCorrupt) &&
         reply.error().message.starts_with("control request is malformed");
}

// G6: a damaged heartbeat or trim mark must not block every purge.
Status ConvertPurgeFenceStatus(Status fenced) {
  if (fenced.HasError(ErrorCode::kTimeout)) fenced.error().code = ErrorCode::kUnavailable;
  return fenced.HasError(ErrorCode::kCorrupt) ? Status() : fenced;
}

}  // namespace

struct OwnerControl::Request {
  ControlOperation operation = ControlOperation::kInspect;
  std::string database_name;
  DatabaseId database_id;
  // The epoch of the manifest that the caller read.
  std::optional<Epoch> observed_epoch;
  // For kDropCache.
  std::optional<RevocationNotice> notice;
  bool includes_disks = false;
  // For a deletion: the fields of RequestConditions.
  std::optional<WallTime> expiry_time;
  std::optional<DatabaseSelector> selector;
  std::optional<JobId> job_id;
  // For kAddUsage.
  std::optional<Usage> usage;

  WAKEDB_FIELDS(operation, database_name, database_id)
  WAKEDB_FIELDS_V3(observed_epoch, notice)
  WAKEDB_FIELDS_V4(includes_disks, expiry_time)
  WAKEDB_FIELDS_V5(selector, job_id, usage)
};

Result<VersionedManifest> OwnerControl::FlushDatabase(const std::string& name, TimePoint deadline) {
  return RetryUntilDeadline(deadline, ErrorCode::kUnavailable, [&]() -> Result<VersionedManifest> {
    ASSIGN_OR_RETURN(VersionedManifest stored,
                     catalog_.FindManifest(name, MakeLookupContext(deadline)));
    if (!stored.manifest.owner) return stored;
    RETURN_IF_ERROR(SendToOwner(name, stored.manifest, ControlOperation::kFlush, deadline));
    return catalog_.FindManifest(name, MakeLookupContext(deadline));
  });
}

Result<VersionedManifest> OwnerControl::ReleaseDatabase(const std::string& name,
                                                        const Manifest& manifest,
                                                        TimePoint deadline, bool may_compact) {
  const ControlOperation operation = may_compact && node_.GetFormatLevel() >= FormatLevel::kV4
                                         ? ControlOperation::kCompactAndSleep
                                         : ControlOperation::kSleep;
  return RetryUntilDeadline(
      deadline, ErrorCode::kOutcomeUnknown, [&]() -> Result<VersionedManifest> {
        const Status sent =
            manifest.owner ? SendToOwner(name, manifest, operation, deadline) : Status();
        ASSIGN_OR_RETURN(VersionedManifest stored,
                         catalog_.FindManifest(name, MakeLookupContext(deadline)));
        if (!stored.manifest.owner || stored.manifest.epoch != manifest.epoch) return stored;
        RETURN_IF_ERROR(sent);
        return MakeError(ErrorCode::kUnavailable, "database {} has not been released yet", name);
      });
}

void OwnerControl::ReleaseClaimingPrimary(const std::string& name, const Manifest& manifest,
                                          TimePoint deadline) {
  const NodeRef placement =
      PlacePrimary(node_, manifest.primary_region, manifest.policy, name).value_or(nullptr);
  // Without a primary there, kSleep would first wake the database.
  if (placement && SendRequest(*placement, {ControlOperation::kInspect, name, manifest.database_id},
                               GetTime() + kInspectTimeout)) {
    std::ignore =
        SendRequest(*placement, {ControlOperation::kSleep, name, manifest.database_id}, deadline);
  }
}

Status OwnerControl::DeleteDatabase(const std::string& name, Manifest& latest, DeletionMode mode,
                                    TimePoint deadline, const RequestConditions& conditions) {
  const bool is_permanent = mode == DeletionMode::kPermanent;
  // The next attempt sees the tombstone, if there is one.
  const auto unconfirmed =
      MakeError(ErrorCode::kUnavailable, "the deletion of database {} is unconfirmed", name);
  bool may_be_pending_on_owner = false;
  const auto delete_database = [&]() -> Status {
    Result<VersionedManifest> stored = catalog_.FindManifest(name, MakeLookupContext(deadline));
    if (stored.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(stored);
    Manifest& manifest = stored->manifest;
    if (manifest.database_id != latest.database_id) return {};
    latest = manifest;
    if (Status allowed = CheckMayDelete(name, manifest, conditions); !allowed) {
      if (!may_be_pending_on_owner || !manifest.owner) return allowed;
      // D5: the settings can change again before the owner's compare-and-swap.
      const auto released = ReleaseDatabase(name, manifest, deadline);
      if (!released.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(released);
      may_be_pending_on_owner = false;
      return unconfirmed;
    }
    RETURN_IF_ERROR(CheckNotCancelled(conditions.stop_token));
    bool needs_owner = manifest.owner.has_value();
    // A permanent deletion needs no log tail, so a database that cannot be recovered can go.
    if (needs_owner && is_permanent) {
      ASSIGN_OR_RETURN(const bool is_fenced, resolver_.FenceFailedOwner(*manifest.owner, deadline));
      needs_owner = !is_fenced;
    }
    // J4: after the read and the fence, so that the request was active while this state was
    // current.
    RETURN_IF_ERROR(jobs_.CheckRequestIsActive(conditions));
    if (needs_owner) {
      Status sent = SendToOwner(
          name, manifest,
          is_permanent ? ControlOperation::kDeletePermanently : ControlOperation::kDeleteRestorably,
          deadline, conditions);
      may_be_pending_on_owner |= !sent;
      if (sent.HasError(ErrorCode::kCorrupt))
        sent.error().message += " (a deletion with purge does not read the database)";
      // An earlier attempt can have deleted the database since the manifest was read.
      if (!sent.HasError(ErrorCode::kNotFound)) RETURN_IF_ERROR(sent);
      return unconfirmed;
    }
    ConvertToTombstone(manifest, mode, node_.clock);
    RETURN_IF_ERROR(
        SwapManifest(node_.stores.GetStore(manifest.home_region), name, *stored, {deadline}));
    return {};
  };
  return RetryUntilDeadline(deadline, ErrorCode::kOutcomeUnknown, delete_database,
                            conditions.stop_token);
}

bool OwnerControl::WaitForPendingClaim(const std::string& name, const Manifest& manifest) {
  const NodeRef placement =
      PlacePrimary(node_, manifest.primary_region, manifest.policy, name).value_or(nullptr);
  return placement && !node_.membership.IsSuspect(placement->id) &&
         SendRequest(*placement, {ControlOperation::kWaitForClaim, name, manifest.database_id},
                     GetTime() + kInspectTimeout);
}

std::optional<OwnerStatus> OwnerControl::InspectOwner(const std::string& name,
                                                      const Manifest& manifest) {
  if (!manifest.owner) return std::nullopt;
  const TimePoint deadline = GetTime() + kInspectTimeout;
  const auto owner = FindOwnerNode(node_, *manifest.owner, deadline);
  if (!owner) return std::nullopt;
  const auto reply =
      SendRequest(**owner, {ControlOperation::kInspect, name, manifest.database_id}, deadline);
  if (!reply) return std::nullopt;
  auto status = DeserializeValue<OwnerStatus>(*reply, "owner status");
  return status ? std::make_optional(*std::move(status)) : std::nullopt;
}

Status OwnerControl::SendUsage(const std::string& name, const Manifest& manifest,
                               const Usage& usage, TimePoint deadline) {
  RETURN_IF_ERROR(node_.RequireUpgradedCluster("a report of usage", FormatLevel::kV5));
  ASSIGN_OR_RETURN(const NodeRef target, FindPrimaryNode(node_, name, manifest, deadline));
  Request request{ControlOperation::kAddUsage, name, manifest.database_id};
  request.usage = usage;
  RETURN_IF_ERROR(SendRequest(*target, request, deadline));
  return {};
}

Status OwnerControl::DropCaches(const std::string& name, DatabaseId database_id,
                                bool includes_disks, TimePoint deadline) {
  Request request{ControlOperation::kDropCache, name, database_id};
  request.includes_disks = includes_disks;
  return SendToActiveNodes(request, deadline);
}

Status OwnerControl::DropDisallowedCaches(const std::string& name, const Manifest& manifest,
                                          TimePoint deadline) {
  if (manifest.policy.allowed_regions.empty()) return {};
  Request request{ControlOperation::kDropCache, name, manifest.database_id};
  request.includes_disks = true;
  return SendToActiveNodes(request, deadline, manifest.policy.allowed_regions);
}

Result<std::vector<std::string>> OwnerControl::EraseCaches(const std::string& name,
                                                           DatabaseId database_id,
                                                           TimePoint deadline) {
  const std::vector<NodeStatus> earlier_nodes = node_.membership.ListNodes();
  RETURN_IF_ERROR(SendToActiveNodes({ControlOperation::kPurgeCache, name, database_id}, deadline));
  std::set<std::string> absent_ids;
  for (const std::vector<NodeStatus>& nodes : {earlier_nodes, node_.membership.ListNodes()}) {
    for (const NodeStatus& peer : nodes) {
      if (peer.state != NodeState::kActive) absent_ids.insert(peer.node->id);
    }
  }
  return std::vector(absent_ids.begin(), absent_ids.end());
}

Status OwnerControl::SendToActiveNodes(const Request& request, TimePoint deadline,
                                       std::span<const std::string> skipped_regions) {
  const std::vector<NodeStatus> nodes = node_.membership.ListNodes();
  // One node's failure must not keep the request from the others.
  Status status;
  TaskGroup calls;
  for (const NodeStatus& peer : nodes) {
    if (peer.state != NodeState::kActive ||
        std::ranges::count(skipped_regions, peer.node->region) > 0)
      continue;
    calls.SpawnTask([&] {
      const auto send_request = [&]() -> Status {
        // The node may have restarted with another address, or left, since the last attempt.
        for (const NodeStatus& current : node_.membership.ListNodes()) {
          if (current.node->id == peer.node->id && current.state == NodeState::kActive)
            RETURN_IF_ERROR(SendRequest(*current.node, request, deadline));
        }
        return {};
      };
      const Status sent = RetryUntilDeadline(deadline, ErrorCode::kOutcomeUnknown, send_request);
      if (!sent) status = sent;
    });
  }
  calls.JoinAll();
  return status;
}

void OwnerControl::BroadcastNotice(const std::string& name, DatabaseId database_id,
                                   const RevocationNotice& notice) {
  const std::vector<NodeStatus> nodes = node_.membership.ListNodes();
  const Request request{ControlOperation::kDropCache, name, database_id, std::nullopt, notice};
  const TimePoint start_time = GetTime();
  const WallTime start_wall_time = node_.clock.GetCurrentTime();
  std::vector<std::string> missed_node_ids;
  TaskGroup calls;
  for (const NodeStatus& peer : nodes) {
    calls.SpawnTask([&] {
      // A node that is down has stopped its heartbeat, but may still have clients.
      const bool is_down = peer.state == NodeState::kDown;
      const TimePoint deadline = start_time + (is_down ? kNoticeRetryTimeout : kMaxRevocationDelay);
      for (Backoff backoff(200ms);;) {
        const auto reply = SendRequest(*peer.node, request, deadline);
        if (reply) return;
        const bool is_reachable = reply.HasError(ErrorCode::kOverloaded);
        if (!is_down &&
            backoff.WaitBeforeRetry(is_reachable ? deadline : start_time + kNoticeRetryTimeout))
          continue;
        missed_node_ids.push_back(peer.node->id);
        spdlog::log(is_down ? spdlog::level::debug : spdlog::level::warn,
                    "revocation_notice_failed database={} node={} error={:?}", name, peer.node->id,
                    reply.error().message);
        return;
      }
    });
  }
  calls.JoinAll();
  revocations_.RecordBroadcast(name, std::move(missed_node_ids), start_wall_time);
}

Status OwnerControl::EraseLogRecords(const std::string& name, DatabaseId database_id,
                                     std::span<ObjectStore* const> stores,
                                     const StoreContext& context) {
  const std::vector<NodeStatus> nodes = node_.membership.ListNodes();
  ASSIGN_OR_RETURN(const std::vector<StreamId> unaffected_ids,
                   PreparePurge(name, database_id, stores, nodes, context.deadline));
  const auto list_segments = [&](ObjectStore& store) -> Result<std::vector<ListedSegment>> {
    ASSIGN_OR_RETURN(auto segments, ListSegments(store, context));
    std::erase_if(segments, [&](const ListedSegment& segment) {
      return std::ranges::any_of(unaffected_ids,
                                 std::bind_front(AreInSameStreamGroup, segment.stream_id));
    });
    return segments;
  };
  for (ObjectStore* const store : stores) {
    ASSIGN_OR_RETURN(std::vector<ListedSegment> segments, list_segments(*store));
    const std::vector<StreamId> stream_ids = CollectStreamIds(segments);
    bool has_unlisted_stream = false;
    RETURN_IF_ERROR(RunConcurrently(stream_ids.size(), kFenceConcurrency, [&](size_t index) {
      const auto is_closed =
          FenceUnlistedStream(*store, stream_ids[index], nodes, context.deadline);
      has_unlisted_stream |= is_closed.value_or(true);
      return is_closed ? Status() : ConvertPurgeFenceStatus(std::unexpected(is_closed.error()));
    }));
    // Its writer may have copied a record between the listing and the seal.
    if (has_unlisted_stream) {
      ASSIGN_OR_RETURN(segments, list_segments(*store));
    }
    RETURN_IF_ERROR(EraseRecordsInSegments(*store, database_id, segments, context));
  }
  return {};
}

Result<std::vector<StreamId>> OwnerControl::PreparePurge(const std::string& name,
                                                         DatabaseId database_id,
                                                         std::span<ObjectStore* const> stores,
                                                         std::span<const NodeStatus> nodes,
                                                         TimePoint deadline) {
  std::vector<StreamId> stream_ids;
  RETURN_IF_ERROR(RunConcurrently(nodes.size(), nodes.size(), [&](size_t index) -> Status {
    const NodeInfo& peer = *nodes[index].node;
    if (std::ranges::count(stores, &node_.stores.GetStore(peer.region)) == 0) return {};
    // It may be paused.
    if (nodes[index].state == NodeState::kDown)
      return ConvertPurgeFenceStatus(FenceDownNode(peer, deadline));
    const auto reply =
        SendRequest(peer, {ControlOperation::kPreparePurge, name, database_id}, deadline);
    RETURN_IF_ERROR(reply);
    ASSIGN_OR_RETURN(const auto stream_id,
                     DeserializeValue<std::optional<StreamId>>(*reply, "purge preparation"));
    if (stream_id) stream_ids.push_back(*stream_id);
    return {};
  }));
  return stream_ids;
}

Status OwnerControl::FenceUnknownOwner(const std::string& name, TimePoint deadline) {
  // A claim with a later stream conflicts with the caller's CAS of the manifest.
  std::vector<std::pair<ObjectStore*, StreamId>> streams;
  for (ObjectStore* const store : node_.stores.GetDistinctStores()) {
    // A stream that has a segment but no trim mark must fail the call.
    ASSIGN_OR_RETURN(const auto segments, ListSegments(*store, {deadline}));
    ASSIGN_OR_RETURN(const auto marked_ids, ListAllStreams(*store, {deadline}));
    std::set<StreamId> stream_ids(marked_ids.begin(), marked_ids.end());
    for (const ListedSegment& segment : segments) stream_ids.insert(segment.stream_id);
    for (const StreamId stream_id : stream_ids) streams.emplace_back(store, stream_id);
  }
  const std::vector<NodeStatus> nodes = node_.membership.ListNodes();
  // Only its heartbeat names an idle stream whose trim mark is missing.
  RETURN_IF_ERROR(RunConcurrently(nodes.size(), nodes.size(), [&](size_t index) {
    return nodes[index].state == NodeState::kDown ? FenceDownNode(*nodes[index].node, deadline)
                                                  : Status();
  }));
  RETURN_IF_ERROR(RunConcurrently(nodes.size(), nodes.size(), [&](size_t index) -> Status {
    if (nodes[index].state == NodeState::kDown) return {};
    const NodeInfo& peer = *nodes[index].node;
    RETURN_IF_ERROR(SendRequest(peer, {ControlOperation::kStopOwnerStream, name}, deadline));
    return {};
  }));
  return RunConcurrently(streams.size(), kFenceConcurrency, [&](size_t index) -> Status {
    RETURN_IF_ERROR(
        FenceUnlistedStream(*streams[index].first, streams[index].second, nodes, deadline));
    return {};
  });
}

Status OwnerControl::StopOwnerStream(const std::string& name, TimePoint deadline) {
  // First, because a wake removes the claim only after it has added its primary.
  RetainedClaims& claims = primaries_.GetRetainedClaims();
  claims.RemoveClaim(claims.FindClaim(name));
  const std::shared_ptr<Primary> primary = primaries_.FindPrimary(name);
  if (!primary) return {};
  const StreamId stream_id = primary->GetStreamId();
  // Without its trim mark, no database of a stopped stream can be taken over.
  RETURN_IF_ERROR(StreamObjects(node_.GetLocalStore(), stream_id).ReadTrimMark({deadline}));
  // A takeover would also need the stream's segments, which may be damaged too.
  const auto primaries = primaries_.ListPrimaries();
  const auto release_primary = [&](size_t index) -> Status {
    Primary& other = *primaries[index];
    if (&other == primary.get() || other.GetStreamId() != stream_id) return {};
    // The release of a damaged manifest never ends.
    const auto stored = catalog_.FindManifest(other.GetName(), {deadline});
    if (stored.HasError(ErrorCode::kCorrupt) || stored.HasError(ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(stored);
    other.StartRelease(Primary::ReleaseMode::kSleep);
    if (other.WaitForState(Primary::State::kClosed, deadline)) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "database {} shares the log stream and has not been released yet",
                     other.GetName());
  };
  RETURN_IF_ERROR(RunConcurrently(primaries.size(), kReleaseConcurrency, release_primary));
  primary->StopStream(GetTime() + kInspectTimeout);
  return {};
}

Result<bool> OwnerControl::FenceUnlistedStream(ObjectStore& store, StreamId stream_id,
                                               std::span<const NodeStatus> nodes,
                                               TimePoint deadline) {
  ASSIGN_OR_RETURN(const TrimMark mark, StreamObjects(store, stream_id).ReadTrimMark({deadline}));
  const Result<Heartbeat> heartbeat =
      FetchHeartbeat(store, MakeHeartbeatKey(mark.writer_region, mark.writer_node_id), deadline);
  if (heartbeat) {
    const auto is_writer = [&](const NodeStatus& status) {
      return status.state != NodeState::kDown &&
             status.node->incarnation == heartbeat->node.incarnation;
    };
    if (std::ranges::any_of(nodes, is_writer) &&
        std::ranges::any_of(heartbeat->stream_ids,
                            std::bind_front(AreInSameStreamGroup, stream_id)))
      return false;
  } else if (!heartbeat.HasError(ErrorCode::kNotFound) &&
             !heartbeat.HasError(ErrorCode::kCorrupt)) {
    return std::unexpected(heartbeat.error());
  }
  const Owner writer{mark.writer_node_id, mark.writer_region, stream_id};
  if (&store == &node_.stores.GetStore(writer.region)) {
    ASSIGN_OR_RETURN(const bool is_fenced, resolver_.FenceFailedOwner(writer, deadline));
    if (is_fenced) return true;
  } else if (node_.membership.IsStreamAbandoned(writer.region, writer.node_id, stream_id,
                                                deadline)) {
    // The region has changed its bucket. That may hold a later copy of the stream, so takeovers
    // must not find this one in their cache.
    RETURN_IF_ERROR(SealStream(store, stream_id, deadline));
    return true;
  }
  return MakeError(ErrorCode::kUnavailable, "node {} may still write to log stream {}",
                   mark.writer_node_id, stream_id.ToString());
}

Status OwnerControl::FenceDownNode(const NodeInfo& peer, TimePoint deadline) {
  const Result<Heartbeat> heartbeat = FetchHeartbeat(
      node_.stores.GetStore(peer.region), MakeHeartbeatKey(peer.region, peer.id), deadline);
  if (heartbeat.HasError(ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(heartbeat);
  // It has stopped its streams itself.
  if (heartbeat->state == NodeState::kDown) return {};
  Status status;
  for (const StreamId stream_id : heartbeat->stream_ids) {
    const auto is_fenced = resolver_.FenceFailedOwner({peer.id, peer.region, stream_id}, deadline);
    if (is_fenced.HasError(ErrorCode::kCorrupt)) {
      status = MakeError(ErrorCode::kCorrupt, "node {} is down and cannot be fenced: {}", peer.id,
                         is_fenced.error().message);
      continue;
    }
    RETURN_IF_ERROR(is_fenced);
    if (!*is_fenced) return MakeError(ErrorCode::kUnavailable, "node {} has resumed", peer.id);
  }
  return status;
}

Status OwnerControl::SendToOwner(const std::string& name, const Manifest& manifest,
                                 ControlOperation operation, TimePoint deadline,
                                 const RequestConditions& conditions) {
  ASSIGN_OR_RETURN(const NodeRef target, FindPrimaryNode(node_, name, manifest, deadline));
  Request request{operation, name, manifest.database_id, manifest.epoch};
  request.expiry_time = conditions.expiry_time;
  request.selector = conditions.selector;
  request.job_id = conditions.job_id;
  RETURN_IF_ERROR(SendRequest(*target, request, deadline, conditions.stop_token));
  return {};
}

Result<std::string> OwnerControl::SendRequest(const NodeInfo& target, const Request& request,
                                              TimePoint deadline,
                                              const std::stop_token& stop_token) {
  const std::string message = SerializeValue(request);
  if (target.id == node_.GetLocalNode().id) return HandlePeerRequest(message, stop_token);
  const auto call_target = [&](std::string_view bytes) {
    return node_.peers.CallPeer(target, PeerMethod::kControlDatabase, bytes, deadline, nullptr,
                                {stop_token});
  };
  // With `max_format_level`, a node announces less than it reads, and must still get every field.
  Result<std::string> reply = call_target(message);
  const std::string older_message = SerializeValue(request, target.GetFormatLevel());
  return IsUnreadableRequest(reply) && older_message != message ? call_target(older_message)
                                                                : reply;
}

Result<std::string> OwnerControl::HandlePeerRequest(std::string_view message,
                                                    const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto request, DeserializeValue<Request>(message, "control request"));
  const std::string& name = request.database_name;
  if (request.operation == ControlOperation::kInspect) {
    // The caller then reads the manifest of a sleeping database, with its usage.
    RETURN_IF_ERROR(
        primaries_.GetRetainedClaims().ReleaseClaim(name, GetTime() + kUsageStoreTimeout));
    const std::shared_ptr<Primary> primary = primaries_.FindPrimary(name);
    if (!primary || primary->GetId() != request.database_id) {
      return MakeError(ErrorCode::kFenced, "this node does not own database {}", name);
    }
    RETURN_IF_ERROR(primary->WaitForVerification(GetTime() + kUsageStoreTimeout));
    // First, so that the other fields are current after the wait.
    const std::optional<Usage> usage = primary->StoreUsage(GetTime() + kUsageStoreTimeout);
    OwnerStatus status{primary->GetPages().GetVisibleSnapshot()->GetCommit(),
                       primary->GetPages().GetTailBytes()};
    for (const auto& observer : primary->GetObservers())
      status.replicas.push_back(observer->GetReplicaStatus());
    status.usage = usage;
    if (node_.backups != nullptr && primary->HoldsClaim())
      status.backup = node_.backups->GetProgress(*primary);
    return SerializeValue(status, node_.GetFormatLevel());
  }
  if (request.operation == ControlOperation::kAddUsage) {
    Status added = AddUsage(request);
    if (!added) RuleOutCommit(added.error());
    RETURN_IF_ERROR(added);
    return std::string();
  }
  if (request.operation == ControlOperation::kWaitForClaim) {
    RETURN_IF_ERROR(resolver_.WaitForClaim(name, GetTime() + kInspectTimeout));
    return std::string();
  }
  if (request.operation == ControlOperation::kPreparePurge) {
    const TimePoint deadline = GetTime() + kPurgePreparationTimeout;
    RETURN_IF_ERROR(node_.uploads.WaitForUploads(request.database_id, deadline));
    ASSIGN_OR_RETURN(const std::optional<StreamId> stream_id,
                     primaries_.PrepareLogErasure(request.database_id, deadline));
    return SerializeValue(stream_id);
  }
  if (request.operation == ControlOperation::kStopOwnerStream) {
    RETURN_IF_ERROR(StopOwnerStream(name, GetTime() + kPurgePreparationTimeout));
    return std::string();
  }
  if (request.operation == ControlOperation::kPurgeCache) {
    // The name may belong to a later database by now.
    const std::shared_ptr<Replica> replica = replicas_.FindReplica(name);
    if (replica && replica->GetId() == request.database_id) replica->Close();
    node_.storage.GetManifestCache().DropManifest(name);
    node_.storage.DropCachedData(request.database_id);
    RETURN_IF_ERROR(caches_.EraseDatabase(request.database_id, /*is_purge=*/true,
                                          GetTime() + kCacheErasureTimeout));
    return std::string();
  }
  if (request.operation == ControlOperation::kDropCache) {
    if (request.notice) revocations_.RecordNotice(name, *request.notice);
    node_.storage.GetManifestCache().DropFromMemory(name);
    if (const auto replica = replicas_.FindReplica(name)) replica->Close();
    node_.storage.DropCachedData(request.database_id);
    router_.InvalidateRoute(name);
    catalog_.InvalidateLocation(name);
    if (request.includes_disks) {
      RETURN_IF_ERROR(caches_.EraseDatabase(request.database_id, /*is_purge=*/false,
                                            GetTime() + kCacheErasureTimeout));
    } else if (request.notice && request.notice->deleted_database_id) {
      // A deletion does not wait for a cache.
      std::ignore =
          caches_.EraseDatabase(request.database_id, /*is_purge=*/false, TimePoint::min());
    }
  } else {
    RETURN_IF_ERROR(ControlPrimary(request, stop_token));
  }
  return std::string();
}

Status OwnerControl::AddUsage(const Request& request) {
  const std::string& name = request.database_name;
  // Before the caller's deadline, at which the outcome would be unknown.
  const TimePoint deadline = GetTime() + node_.options.request_timeout / 2;
  // C9. The caller then adds it to the manifest.
  ASSIGN_OR_RETURN(const bool was_retained,
                   primaries_.GetRetainedClaims().ReleaseClaim(name, deadline));
  if (was_retained) return MakeError(ErrorCode::kFenced, "database {} was released", name);
  ASSIGN_OR_RETURN(
      const PrimaryLocation location,
      resolver_.ResolvePrimary(name, PrimaryResolver::Requester::kAdministration, deadline));
  const std::shared_ptr<Primary>& primary = location.local_primary;
  if (!primary || primary->GetId() != request.database_id)
    return MakeError(ErrorCode::kFenced, "this node does not own database {}", name);
  // A primary whose claim is refused stores nothing.
  RETURN_IF_ERROR(primary->WaitForState(Primary::State::kActive, deadline));
  return primary->AddReplicaUsage(request.usage.value_or(Usage()));
}

Status OwnerControl::ControlPrimary(const Request& request, const std::stop_token& stop_token) {
  const TimePoint deadline = GetTime() + node_.options.request_timeout;
  // C9. The caller continues with the manifest, which then has no owner.
  ASSIGN_OR_RETURN(const bool is_released,
                   primaries_.GetRetainedClaims().ReleaseClaim(request.database_name, deadline));
  if (is_released && request.operation != ControlOperation::kReplaceInheritedLayers) return {};
  ASSIGN_OR_RETURN(const PrimaryLocation location,
                   resolver_.ResolvePrimary(request.database_name,
                                            PrimaryResolver::Requester::kAdministration, deadline));
  const std::shared_ptr<Primary>& primary = location.local_primary;
  if (!primary || primary->GetId() != request.database_id) {
    return MakeError(ErrorCode::kFenced, "this node does not own database {}",
                     request.database_name);
  }
  if (request.operation == ControlOperation::kFlush) return primary->FlushTail();
  if (request.operation == ControlOperation::kReplaceInheritedLayers)
    return primary->ReplaceInheritedLayers(GetTime() + kPurgePreparationTimeout);
  RETURN_IF_ERROR(primary->CheckObservedEpoch(request.observed_epoch));
  if (request.operation == ControlOperation::kCompactAndSleep)
    RETURN_IF_ERROR(primary->FinishOverdueCompaction(deadline));
  if (request.operation == ControlOperation::kDeleteRestorably ||
      request.operation == ControlOperation::kDeletePermanently) {
    return DeletePrimary(*primary, request, stop_token, deadline);
  }
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  primary->StartRelease(Primary::ReleaseMode::kSleep);
  RETURN_IF_ERROR(primary->WaitForState(Primary::State::kClosed, deadline));
  primary->WaitForWakePacks(deadline);
  return {};
}

Status OwnerControl::DeletePrimary(Primary& primary, const Request& request,
                                   const std::stop_token& stop_token, TimePoint deadline) {
  const bool is_restorable = request.operation == ControlOperation::kDeleteRestorably;
  // A tail that cannot be flushed fails the request, instead of leaving the release in a loop.
  if (is_restorable && primary.GetState() <= Primary::State::kActive)
    RETURN_IF_ERROR(primary.FlushTail());
  // This node dates the tombstone, and so the revocation.
  RETURN_IF_ERROR(SynchronizeRevocationClock(node_, deadline));
  RETURN_IF_ERROR(CheckNotCancelled(stop_token));
  // The release can outlast this call, but its deletion must not.
  const std::stop_source call;
  const auto end_call = [&] { call.request_stop(); };
  const std::stop_callback forward_stop(stop_token, end_call);
  const absl::Cleanup stop_on_return = end_call;
  const RequestConditions conditions{call.get_token(), request.database_id, request.expiry_time,
                                     request.selector, request.job_id};
  primary.StartDeletion(is_restorable ? DeletionMode::kRestorable : DeletionMode::kPermanent,
                        [this, name = request.database_name, conditions](const Manifest& manifest) {
                          return CheckMayDelete(name, manifest, conditions) &&
                                 jobs_.CheckRequestIsActive(conditions);
                        });
  RETURN_IF_ERROR(primary.WaitForState(Primary::State::kClosed, deadline));
  primary.WaitForWakePacks(deadline);
  return {};
}

}  // namespace wakedb
