#include "database/replication/subscriber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/compression.h"
#include "database/replication/record_fragments.h"

namespace wakedb {
namespace {

constexpr Duration kConnectTimeout = 3s;
// A channel without subscriptions is kept this long, because opening one costs several round trips.
constexpr Duration kUnusedLinkTimeout = 5min;
constexpr size_t kMaxUpdateBytes = 128 * kMiB;
// The minimum time between two requested probes bounds the owner's work, which grows with the
// channel's subscriptions (journal/skew.md).
constexpr Duration kMinProbeGap = 1ms;
constexpr Duration kProbeGapPerSubscription = 2us;
constexpr Duration kUsageReportInterval = 1s;
// Above the time between an owner's proofs (F1) on the slowest store on which it still serves.
constexpr Duration kMaxProofInterval = 6s;

Status ApplyConfirmedRecords(Replica& replica, const std::vector<RecordRef>& records) {
  if (!records.empty()) replica.MarkConfirmed(records.back()->commit.lsn);
  return replica.ApplyRecords(records);
}

Status ApplyUpdate(Replica& replica, RecordAssembler& assembler, const FragmentMessage& fragment) {
  if (fragment.offset == 0 &&
      !replica.ReserveRecordBytes(std::min(fragment.payload_bytes, kMaxUpdateBytes)))
    return {};
  ASSIGN_OR_RETURN(RecordRef record, assembler.AddFragment(fragment));
  return record ? ApplyConfirmedRecords(replica, {std::move(record)}) : Status();
}

Status ApplyUpdate(Replica& replica, RecordAssembler& assembler, const UpdateMessage& update) {
  ASSIGN_OR_RETURN(const std::string changes, DecompressBytes(update.changes, kMaxUpdateBytes));
  ByteReader reader(changes);
  bool has_base = false;
  ReadFields(reader, has_base);
  std::optional<StoredSnapshot> base;
  if (has_base) ReadFinalFields(reader, base.emplace());
  std::vector<RecordRef> records;
  while (!reader.IsAtEnd()) {
    auto record = std::make_shared<LogRecord>();
    ReadFields(reader, *record);
    records.push_back(std::move(record));
  }
  if (reader.HasFailed()) return MakeError(ErrorCode::kCorrupt, "replication update is malformed");
  if (base && assembler.DropRecordUpTo(base->commit.lsn)) replica.ReserveRecordBytes(0);
  if (base) replica.InstallBase(*std::move(base));
  return ApplyConfirmedRecords(replica, records);
}

}  // namespace

// One channel. Its sender and receiver are fibers of one worker, and they alone feed its replicas.
class Subscriber::Link {
 public:
  struct Subscription {
    std::shared_ptr<Replica> replica;
    Epoch epoch = 0;
    Future<Status> outcome;
    bool has_update = false;
    bool has_unreported_update = false;
    RecordAssembler assembler;
    uint64_t fragment_count = 0;
    uint64_t reported_fragment_count = 0;
    TimePoint usage_report_time = GetTime();
  };

  explicit Link(const NodeContext& node) : node_(node) {}

  bool IsConnected() const { return is_connected_; }

  void AddSubscription(const std::shared_ptr<Subscription>& subscription) {
    const std::lock_guard lock(mutex_);
    if (failure_) {
      subscription->outcome.SetValue(*failure_);
      return;
    }
    added_.push_back(subscription);
    changed_.NotifyAll();
  }

  // Returns once the channel has failed and every subscription has ended.
  void RunLink(const NodeInfo& owner) {
    RecordFailure(ExchangeMessages(owner));
    for (const auto& subscription : added_) subscription->outcome.SetValue(*failure_);
    while (!subscriptions_.empty()) EndSubscription(subscriptions_.begin()->first, *failure_);
  }

 private:
  // An owner without the store cannot notice a takeover, so it would never end a subscription.
  // One that still proves probes has the store, and only its heartbeat is late.
  Status CheckHeartbeat(const NodeInfo& owner) const {
    if (GetTime() - kMaxProofInterval < proof_time_ ||
        !node_.membership.HasHeartbeatStopped(owner.id))
      return {};
    return MakeError(ErrorCode::kUnavailable, "the heartbeat of node {} has stopped", owner.id);
  }

  Status ExchangeMessages(const NodeInfo& owner) {
    RETURN_IF_ERROR(CheckHeartbeat(owner));
    ASSIGN_OR_RETURN(channel_, node_.peers.OpenChannel(owner, GetTime() + kConnectTimeout));
    is_connected_ = true;
    TaskGroup group;
    group.SpawnTask([this] { RecordFailure(ReceiveMessages()); });
    Status failure = SendMessages(owner);
    RecordFailure(failure);
    return failure;
  }

  void RecordFailure(const Status& failure) {
    is_connected_ = false;
    if (channel_) channel_->Close();
    const std::lock_guard lock(mutex_);
    if (!failure_) failure_.emplace(failure);
    changed_.NotifyAll();
  }

  // All calls until the sender runs share one probe. The caller holds its replica's mutex.
  void RequestProbe() {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(is_probe_requested_, true)) changed_.NotifyAll();
  }

  Status SendMessages(const NodeInfo& owner) {
    for (TimePoint probe_time = GetTime(), earliest_probe_time = probe_time;;) {
      RETURN_IF_ERROR(CheckHeartbeat(owner));
      std::unique_lock lock(mutex_);
      const TimePoint deadline =
          subscriptions_.empty() ? GetTime() + kUnusedLinkTimeout : probe_time;
      const bool was_unused = subscriptions_.empty();
      changed_.WaitUntil(lock, deadline, [&] {
        return failure_ || !added_.empty() ||
               (is_probe_requested_ && !was_unused && probe_time > earliest_probe_time);
      });
      if (is_probe_requested_) probe_time = std::min(probe_time, earliest_probe_time);
      if (failure_) return *failure_;
      if (was_unused && added_.empty())
        return MakeError(ErrorCode::kUnavailable, "the channel is unused");
      std::vector<SubscriberMessage> messages;
      auto added = std::exchange(added_, {});
      const bool sends_probe = GetTime() >= probe_time;
      if (sends_probe) is_probe_requested_ = false;
      lock.unlock();
      for (auto& subscription : added) {
        Replica& replica = *subscription->replica;
        replica.SetProbeRequester([this] { RequestProbe(); });
        messages.emplace_back(SubscribeMessage{++last_id_, replica.GetName(), replica.GetId(),
                                               replica.GetAppliedLsn(), replica.GetRevocationTime(),
                                               replica.GetPages().GetBase()->lineage.storage_id,
                                               subscription->epoch});
        subscriptions_.emplace(last_id_, std::move(subscription));
      }
      if (sends_probe) {
        earliest_probe_time =
            GetTime() + kMinProbeGap + kProbeGapPerSubscription * std::ssize(subscriptions_);
        probe_time = GetTime() + node_.options.replica_probe_interval;
        AppendProbe(messages);
      }
      for (const auto& message : messages)
        RETURN_IF_ERROR(channel_->SendMessage(SerializeValue(message, node_.GetFormatLevel())));
    }
  }

  // Also reports usage, and ends the subscriptions of closed replicas.
  void AppendProbe(std::vector<SubscriberMessage>& messages) {
    const TimePoint now = GetTime();
    ProbeMessage probe{.send_time = now.time_since_epoch(), .send_wall_time = GetWallTime()};
    for (auto entry = subscriptions_.begin(); entry != subscriptions_.end();) {
      const auto& [id, subscription] = *entry++;
      const bool is_closed = subscription->replica->IsClosed();
      if (subscription->has_update && (is_closed || now >= subscription->usage_report_time)) {
        subscription->usage_report_time = now + kUsageReportInterval;
        const Usage usage = subscription->replica->GetUnreportedUsage();
        subscription->replica->MarkUsageReported(usage);
        if (usage != Usage()) messages.emplace_back(UsageMessage{id, usage});
      }
      if (is_closed) {
        messages.emplace_back(EndMessage{id});
        EndSubscription(id, {});
      } else if (std::exchange(subscription->has_unreported_update, false)) {
        probe.applied_lsns.emplace_back(id, subscription->replica->GetAppliedLsn());
        const uint64_t count = subscription->fragment_count;
        if (std::exchange(subscription->reported_fragment_count, count) != count)
          messages.emplace_back(FragmentReportMessage{id, count});
      }
    }
    messages.emplace_back(std::move(probe));
  }

  Status ReceiveMessages() {
    while (true) {
      ASSIGN_OR_RETURN(const std::string bytes, channel_->ReceiveMessage());
      ASSIGN_OR_RETURN(const auto message,
                       DeserializeValue<PublisherMessage>(bytes, "publisher message"));
      std::visit([this](const auto& alternative) { HandleMessage(alternative); }, message);
      YieldFiber();
    }
  }

  // For an UpdateMessage or a FragmentMessage.
  template <typename Update>
  void HandleMessage(const Update& update) {
    const auto entry = subscriptions_.find(update.id);
    if (entry == subscriptions_.end() || entry->second->replica->IsClosed()) return;
    Subscription& subscription = *entry->second;
    Replica& replica = *subscription.replica;
    subscription.fragment_count += std::is_same_v<Update, FragmentMessage>;
    const Status applied = ApplyUpdate(replica, subscription.assembler, update);
    subscription.has_update = subscription.has_unreported_update = applied.has_value();
    replica.SetSubscribed(applied.has_value());
    if (applied) return;
    spdlog::error("replication_failed database={} error={:?}", replica.GetName(),
                  applied.error().message);
    replica.CloseAfterFailure();
  }

  void HandleMessage(const EndMessage& message) { EndSubscription(message.id, {}); }

  void HandleMessage(const ProbeReplyMessage& reply) {
    if (reply.probe_send_time > proved_send_time_) {
      proved_send_time_ = reply.probe_send_time;
      proof_time_ = GetTime();
    }
    for (const auto& [id, subscription] : subscriptions_) {
      if (subscription->has_update && !std::ranges::binary_search(reply.excluded_ids, id)) {
        subscription->replica->MarkFresh(TimePoint(reply.probe_send_time), reply.lease_expiry);
      }
    }
  }

  void EndSubscription(SubscriptionId id, const Status& outcome) {
    const auto entry = subscriptions_.extract(id);
    if (entry.empty()) return;
    entry.mapped()->replica->SetSubscribed(false);
    entry.mapped()->replica->SetProbeRequester(nullptr);
    entry.mapped()->outcome.SetValue(outcome);
  }

  const NodeContext& node_;
  std::atomic<bool> is_connected_ = false;
  std::shared_ptr<PeerChannel> channel_;
  SubscriptionId last_id_ = 0;
  // Of the latest probe that has been answered, and the arrival of its first reply.
  Duration proved_send_time_ = Duration::min();
  TimePoint proof_time_ = TimePoint::min();
  std::map<SubscriptionId, std::shared_ptr<Subscription>> subscriptions_;

  std::mutex mutex_;
  ConditionVariable changed_;
  bool is_probe_requested_ = false;
  // Neither changes once `failure_` is set.
  std::vector<std::shared_ptr<Subscription>> added_;
  std::optional<Status> failure_;
};

std::shared_ptr<Subscriber::Link> Subscriber::GetLink(const NodeRef& owner) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Link>& link = links_[owner->incarnation];
  if (link) return link;
  link = std::make_shared<Link>(node_);
  SpawnFiberOnAnyWorker(
      [this, link, owner] {
        link->RunLink(*owner);
        const std::lock_guard erase_lock(mutex_);
        links_.erase(owner->incarnation);
      },
      WorkTag());
  return link;
}

bool Subscriber::IsConnected(const NodeRef& owner) { return GetLink(owner)->IsConnected(); }

Status Subscriber::FollowOwner(const NodeRef& owner, Epoch epoch,
                               const std::shared_ptr<Replica>& replica) {
  const auto subscription = std::make_shared<Link::Subscription>();
  subscription->replica = replica;
  subscription->epoch = epoch;
  GetLink(owner)->AddSubscription(subscription);
  return *subscription->outcome.WaitForValue();
}

}  // namespace wakedb
