#include "tests/simulation/simulator/node_faults.h"

#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

class FaultyStore final : public ObjectStore {
 public:
  FaultyStore(std::shared_ptr<ObjectStore> backend, const NodeFaults& faults)
      : backend_(std::move(backend)), faults_(faults) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    return CallBackend(StoreOperation::kGet, &ObjectStore::GetObject, context, key, range);
  }
  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    return CallBackend(StoreOperation::kPut, &ObjectStore::PutObject, context, key, bytes,
                       condition);
  }
  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    return CallBackend(StoreOperation::kCopy, &ObjectStore::CopyObject, context, source_key,
                       destination_key);
  }
  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    return CallBackend(StoreOperation::kDelete, &ObjectStore::DeleteObject, context, key);
  }
  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    return CallBackend(StoreOperation::kList, &ObjectStore::ListObjects, context, prefix,
                       start_after, max_count);
  }

 private:
  template <typename T, typename... Parameters>
  Result<T> CallBackend(StoreOperation operation, Result<T> (ObjectStore::*method)(Parameters...),
                        const StoreContext& context, const std::string& key,
                        const auto&... arguments) {
    ReportAccess(key);
    if (key.contains(faults_.impaired_key_part)) {
      if (faults_.refuses_store_writes && IsWrite(operation))
        return MakeStoreError(ErrorCode::kOverloaded, operation, key, "refused on the path");
      if (faults_.store_delay > 0s) SleepFor(faults_.store_delay);
    }
    if (!faults_.drops_store_requests && !(faults_.drops_log_requests && key.contains("/log/"))) {
      Result<T> result = (*backend_.*method)(key, arguments..., context);
      ReportAccess(key);
      if (!faults_.drops_store_replies) return result;
    }
    SleepUntil(std::min(context.deadline, GetTime() + DrawDuration(3s)));
    return MakeStoreError(IsWrite(operation) ? ErrorCode::kOutcomeUnknown : ErrorCode::kTimeout,
                          operation, key, "no response");
  }

  void ReportAccess(const std::string& key) const {
    if (!faults_.observe_store_access) return;
    faults_.observe_store_access(key);
    YieldFiber();  // A fault that the observer triggers starts here.
  }

  const std::shared_ptr<ObjectStore> backend_;
  const NodeFaults& faults_;
};

class FaultyMembership final : public Membership {
 public:
  FaultyMembership(NodeRef local_node, std::unique_ptr<Membership> backend,
                   const NodeFaults& faults)
      : local_node_(std::move(local_node)), backend_(std::move(backend)), faults_(faults) {}

  NodeRef GetPlacement(std::string_view region, std::string_view database_name) override {
    if (faults_.suspects_all_nodes && region == local_node_->region) return local_node_;
    return backend_->GetPlacement(region, database_name);
  }
  bool IsStreamAbandoned(std::string_view region, std::string_view node_id, StreamId stream_id,
                         TimePoint deadline) override {
    return (faults_.suspects_all_nodes && node_id != local_node_->id) ||
           backend_->IsStreamAbandoned(region, node_id, stream_id, deadline);
  }
  void SetSuspectHandler(SuspectHandler handler, NextSlotSource get_next_slot) override {
    backend_->SetSuspectHandler(std::move(handler), std::move(get_next_slot));
  }
  bool HasHeartbeatStopped(std::string_view node_id) override {
    return backend_->HasHeartbeatStopped(node_id);
  }
  bool IsReplaceable(std::string_view node_id) override { return backend_->IsReplaceable(node_id); }
  bool IsUnreachable(std::string_view node_id) override { return backend_->IsUnreachable(node_id); }
  bool HasFaultyLinks() override { return backend_->HasFaultyLinks(); }
  void SetResigned(bool has_resigned) override {
    faults_.resignation_count += has_resigned;
    backend_->SetResigned(has_resigned);
  }
  std::vector<std::string> ListDiscoveredRegions() override {
    return backend_->ListDiscoveredRegions();
  }
  void SetFailoverOffers(std::vector<FailoverOffer> offers) override {
    faults_.failover_offer_count += offers.size();
    backend_->SetFailoverOffers(std::move(offers));
  }
  bool IsSuspect(std::string_view node_id) override { return backend_->IsSuspect(node_id); }
  bool WaitWhileSuspect(std::string_view node_id, TimePoint deadline) override {
    return backend_->WaitWhileSuspect(node_id, deadline);
  }
  std::vector<NodeStatus> ListNodes() override { return backend_->ListNodes(); }
  TimePoint GetLastDrainTime() override { return backend_->GetLastDrainTime(); }
  FormatLevel GetFormatLevel() override { return backend_->GetFormatLevel(); }
  void SetLocalLoad(NodeLoad load) override { backend_->SetLocalLoad(load); }
  std::vector<PeerLoad> ListPeerLoads() override {
    std::vector<PeerLoad> peers = backend_->ListPeerLoads();
    if (faults_.underestimates_peer_load) {
      for (PeerLoad& peer : peers) peer.load.utilization_percent -= 200;
    }
    return peers;
  }
  TimePoint GetLastHeartbeatGapTime() override { return backend_->GetLastHeartbeatGapTime(); }
  PeerClocks GetPeerClocks() override { return backend_->GetPeerClocks(); }
  void SetClockAhead(bool is_ahead) override { backend_->SetClockAhead(is_ahead); }
  Result<NodeRef> FindNode(std::string_view region, std::string_view node_id,
                           TimePoint deadline) override {
    return backend_->FindNode(region, node_id, deadline);
  }
  Status PublishStreams(std::vector<StreamId> stream_ids, TimePoint deadline) override {
    return backend_->PublishStreams(std::move(stream_ids), deadline);
  }
  bool IsEvicted() override { return backend_->IsEvicted(); }
  Status ConfirmIncarnation(TimePoint deadline) override {
    return backend_->ConfirmIncarnation(deadline);
  }
  std::vector<SuspectedStream> EvictOutdatedNodes(TimePoint deadline) override {
    return backend_->EvictOutdatedNodes(deadline);
  }
  Status PublishState(NodeState state, TimePoint deadline) override {
    return backend_->PublishState(state, deadline);
  }

 private:
  const NodeRef local_node_;
  const std::unique_ptr<Membership> backend_;
  const NodeFaults& faults_;
};

}  // namespace

std::shared_ptr<ObjectStore> CreateFaultyStore(std::shared_ptr<ObjectStore> backend,
                                               const NodeFaults& faults) {
  return std::make_shared<FaultyStore>(std::move(backend), faults);
}

std::unique_ptr<Membership> CreateFaultyMembership(NodeRef local_node,
                                                   std::unique_ptr<Membership> backend,
                                                   const NodeFaults& faults) {
  return std::make_unique<FaultyMembership>(std::move(local_node), std::move(backend), faults);
}

}  // namespace wakedb
