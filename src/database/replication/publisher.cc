#include "database/replication/publisher.h"

#include <map>
#include <set>

#include "base/metrics.h"
#include "database/replication/messages.h"
#include "database/replication/probe_history.h"
#include "database/replication/record_fragments.h"
#include "database/replication/send_window.h"
#include "database/replication/update_encoder.h"
#include "storage/generation.h"

namespace wakedb {
namespace {

// The record bytes that one subscription sends before the others have their turn.
constexpr size_t kUpdateBytes = 128 * kKiB;
// A replica that is further behind skips to the primary's base. Subscriptions share the records.
constexpr size_t kMaxBacklogBytes = 16 * kMiB;

// The sender's pending work. Primaries add to it from any worker.
struct SendQueue {
  std::mutex mutex;
  ConditionVariable changed;
  std::set<SubscriptionId> changed_ids;
  // A newer probe supersedes an unanswered one.
  std::optional<ReceivedProbe> probe;
  bool is_closed = false;

  template <typename Function>
  void UpdateQueue(Function function) {
    const std::lock_guard lock(mutex);
    function();
    changed.NotifyAll();
  }
};

class Subscription final : public PrimaryObserver {
 public:
  Subscription(const NodeContext& node, const SubscribeMessage& request, const NodeInfo& peer,
               std::shared_ptr<Primary> primary, std::shared_ptr<SendQueue> queue)
      : id_(request.id),
        primary_(std::move(primary)),
        queue_(std::move(queue)),
        sends_fragments_(peer.GetFormatLevel() >= FormatLevel::kV4),
        sent_lsn_(request.applied_lsn),
        // A report waits for the next probe.
        window_(2 * node.options.replica_probe_interval),
        status_{peer.id, peer.region, {request.database_id, request.applied_lsn}} {
    for (const auto& observer : primary_->GetObservers()) {
      if (const auto* other = dynamic_cast<const Subscription*>(observer.get()))
        encoder_ = other->encoder_;
    }
  }

  Primary& GetPrimary() const { return *primary_; }
  Lsn GetSentLsn() const { return sent_lsn_; }

  void NotifyChange() override {
    queue_->UpdateQueue([&] { queue_->changed_ids.insert(id_); });
  }

  ReplicaStatus GetReplicaStatus() override {
    const std::lock_guard lock(mutex_);
    status_.lag = window_.GetLag(GetTime());
    return status_;
  }

  void RecordReport(Lsn applied_lsn, Duration& min_round_trip) {
    static auto& lag_seconds = RegisterLatencyHistogram(
        "wakedb_replica_lag_seconds", "Time from sending a commit to the replica's report of it.");
    const std::lock_guard lock(mutex_);
    lag_seconds.Observe(ToSeconds(window_.GetLag(GetTime())));
    status_.applied_token.lsn = applied_lsn;
    window_.RecordReport(applied_lsn, GetTime(), min_round_trip, reported_fragment_count_);
    NotifyChange();
  }

  // It takes effect with the probe that follows.
  void RecordFragmentReport(uint64_t fragment_count) { reported_fragment_count_ = fragment_count; }

  // Returns nothing if the replica has everything or the window is full.
  std::optional<PublisherMessage> TakeNextUpdate() {
    // The state of a takeover counts only once its claim is confirmed (T5).
    if (!sent_base_ && !primary_->HoldsClaim()) return std::nullopt;
    ExtendBacklog();
    std::unique_lock lock(mutex_);
    const size_t max_bytes = std::min(kUpdateBytes, window_.GetFreeBytes());
    lock.unlock();
    const bool sends_base =
        next_base_ != sent_base_ && next_base_->commit.lsn <= backlog_start_lsn_;
    if (max_bytes == 0 || (backlog_.empty() && !sends_base)) return std::nullopt;
    if (!sends_base && NeedsFragments(*backlog_.front())) return TakeNextFragment();

    // A base travels alone. The first report then measures the round trip without queueing.
    std::vector<RecordRef> records;
    for (const size_t start_bytes = backlog_bytes_;
         !sends_base && !backlog_.empty() && start_bytes - backlog_bytes_ < max_bytes &&
         !NeedsFragments(*backlog_.front());
         backlog_.pop_front()) {
      backlog_bytes_ -= GetRecordBytes(*backlog_.front());
      records.push_back(std::move(backlog_.front()));
    }
    UpdateMessage update{id_,
                         sends_base ? EncodeBase(*next_base_) : encoder_->EncodeRecords(records)};
    if (sends_base) sent_base_ = next_base_;
    sent_lsn_ = backlog_start_lsn_ += records.size();
    lock.lock();
    window_.RecordSend(sent_lsn_, update.changes.size(), GetTime(), fragment_count_);
    return update;
  }

  bool HasSentUpdate() const { return sent_base_ != nullptr; }

 private:
  bool NeedsFragments(const LogRecord& record) const {
    return sends_fragments_ && record.payload.size() > kMaxWholeRecordBytes;
  }

  // The window then applies within a record, so the channel's other messages need not wait for it.
  FragmentMessage TakeNextFragment() {
    const LogRecord& record = *backlog_.front();
    FragmentMessage fragment = EncodeFragment(id_, record, fragment_offset_);
    fragment_offset_ += kFragmentBytes;
    if (fragment_offset_ >= record.payload.size()) {
      fragment_offset_ = 0;
      backlog_bytes_ -= GetRecordBytes(record);
      backlog_.pop_front();
      sent_lsn_ = ++backlog_start_lsn_;
    }
    const std::lock_guard lock(mutex_);
    window_.RecordSend(sent_lsn_, fragment.part.size(), GetTime(), ++fragment_count_);
    return fragment;
  }

  // Takes the new records before a flush removes them from the primary.
  void ExtendBacklog() {
    static auto& skip_count = RegisterCounter(
        "wakedb_replica_skips_total",
        "Times that a lagging replica skipped to a snapshot, which drops its cached pages.");
    const auto base = primary_->GetPages().GetBase();
    if (next_base_ == sent_base_) next_base_ = base;
    // Nothing else frees the flushed records of a backlog.
    const size_t max_bytes = GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kReclaim)
                                 ? kUpdateBytes
                                 : kMaxBacklogBytes;
    const Lsn reachable_lsn =
        backlog_start_lsn_ + (backlog_bytes_ < max_bytes ? backlog_.size() : 0);
    if (reachable_lsn < base->commit.lsn) {
      if (sent_base_) skip_count.Increment();
      backlog_.clear();
      backlog_bytes_ = fragment_offset_ = 0;
      backlog_start_lsn_ = base->commit.lsn;
      next_base_ = base;
    }
    if (backlog_bytes_ >= max_bytes) return;
    auto records = primary_->GetPages().GetRecordsAfter(backlog_start_lsn_ + backlog_.size(),
                                                        max_bytes - backlog_bytes_);
    // Without `records`, a flush has just replaced the base, and its notification follows.
    if (!records) return;
    for (RecordRef& record : *records) {
      backlog_bytes_ += GetRecordBytes(*record);
      backlog_.push_back(std::move(record));
    }
  }

  const SubscriptionId id_;
  const std::shared_ptr<Primary> primary_;
  const std::shared_ptr<SendQueue> queue_;
  const bool sends_fragments_;
  // Constant after construction.
  std::shared_ptr<UpdateEncoder> encoder_ = std::make_shared<UpdateEncoder>();
  // Used by the sender alone.
  Lsn sent_lsn_;
  std::shared_ptr<const StoredSnapshot> sent_base_;
  // Sent once the replica has every record that it covers, or at once after a skip.
  std::shared_ptr<const StoredSnapshot> next_base_;
  // The unsent records after `backlog_start_lsn_`, which exceeds `sent_lsn_` only after a skip.
  std::deque<RecordRef> backlog_;
  Lsn backlog_start_lsn_ = sent_lsn_;
  size_t backlog_bytes_ = 0;
  // The payload bytes of the first record of `backlog_` that have been sent.
  size_t fragment_offset_ = 0;
  uint64_t fragment_count_ = 0;
  // Used by the receiver alone.
  uint64_t reported_fragment_count_ = 0;

  std::mutex mutex_;
  SendWindow window_;
  ReplicaStatus status_;
};

// The subscriptions for which one probe is the latest that their primary's stream proves.
struct ProbeAnswer {
  // In ascending order of the ids.
  std::vector<std::pair<SubscriptionId, Lsn>> required_lsns;
  WallTime lease_expiry = WallTime::max();
};

// Its receiver and sender are fibers of one worker.
class Publisher {
 public:
  Publisher(const NodeContext& node, PrimaryManager& primaries, PeerChannel& channel)
      : node_(node), primaries_(primaries), channel_(channel) {}

  void ServeChannel() {
    TaskGroup group;
    group.SpawnTask([this] {
      while (SendPendingWork()) YieldFiber();
      channel_.Close();
    });
    while (ReceiveMessage()) {
    }
    channel_.Close();
    queue_->UpdateQueue([&] { queue_->is_closed = true; });
  }

 private:
  Status ReceiveMessage() {
    ASSIGN_OR_RETURN(const std::string bytes, channel_.ReceiveMessage());
    ASSIGN_OR_RETURN(const auto message,
                     DeserializeValue<SubscriberMessage>(bytes, "subscriber message"));
    return std::visit([this](const auto& alternative) { return HandleMessage(alternative); },
                      message);
  }

  Status HandleMessage(const SubscribeMessage& request) {
    const std::shared_ptr<Primary> primary = primaries_.FindPrimary(request.database_name);
    // The replica of a sleeping database needs a manifest without an owner (F2).
    if (RetainedClaims& claims = primaries_.GetRetainedClaims();
        !primary && claims.FindClaim(request.database_name)) {
      SpawnFiber([&claims, name = request.database_name,
                  deadline = GetTime() + node_.options.request_timeout] {
        std::ignore = claims.ReleaseClaim(name, deadline);
      });
    }
    if (!primary || primary->GetId() != request.database_id ||
        primary->GetEpoch() > request.observed_epoch.value_or(primary->GetEpoch()) ||
        primary->GetRevocationTime() > request.revocation_time ||
        !primary->GetPolicy().AllowsRegion(channel_.GetPeer().region) ||
        primary->GetPages().GetBase()->lineage.storage_id != request.storage_id)
      return SendMessage(EndMessage{request.id});
    const auto subscription =
        std::make_shared<Subscription>(node_, request, channel_.GetPeer(), primary, queue_);
    subscriptions_.emplace(request.id, subscription);
    primary->AddObserver(subscription);
    subscription->NotifyChange();
    return {};
  }

  Status HandleMessage(const EndMessage& message) {
    subscriptions_.erase(message.id);
    return {};
  }

  Status HandleMessage(const UsageMessage& message) {
    if (const auto subscription = FindSubscription(message.id))
      std::ignore = subscription->GetPrimary().AddReplicaUsage(message.usage);
    return {};
  }

  Status HandleMessage(const FragmentReportMessage& message) {
    if (const auto subscription = FindSubscription(message.id))
      subscription->RecordFragmentReport(message.fragment_count);
    return {};
  }

  Status HandleMessage(const ProbeMessage& probe) {
    for (const auto& [id, applied_lsn] : probe.applied_lsns) {
      if (const auto subscription = FindSubscription(id))
        subscription->RecordReport(applied_lsn, min_round_trip_);
    }
    queue_->UpdateQueue(
        [&] { queue_->probe = {probe.send_time, {probe.send_wall_time, GetTime()}}; });
    return {};
  }

  // Sends one update for each changed subscription, and then the reply to a pending probe.
  Status SendPendingWork() {
    std::unique_lock lock(queue_->mutex);
    queue_->changed.WaitUntil(lock, kNoDeadline, [&] {
      return queue_->is_closed || queue_->probe || !queue_->changed_ids.empty();
    });
    if (queue_->is_closed) return MakeError(ErrorCode::kUnavailable, "the channel is closed");
    std::set<SubscriptionId> changed_ids = std::exchange(queue_->changed_ids, {});
    std::optional<ReceivedProbe> probe = std::exchange(queue_->probe, {});
    lock.unlock();

    // A subscription that arrives after this point gets its first update after the replies.
    std::map<Duration, ProbeAnswer> answers;
    if (probe) {
      probes_.AddProbe(*probe);
      for (const auto& [id, subscription] : subscriptions_) {
        AddToAnswers(id, subscription->GetPrimary(), *probe, answers);
        if (!subscription->HasSentUpdate()) changed_ids.insert(id);
      }
    }
    for (const SubscriptionId id : changed_ids) RETURN_IF_ERROR(SendChange(id));
    for (const auto& [echoed_time, answer] : answers)
      RETURN_IF_ERROR(SendMessage(MakeReply(echoed_time, answer)));
    return {};
  }

  // F3. A slow store, or a sender whose clock is ahead (F7), leaves `newest` without a lease. The
  // answer is then for the last probe that arrived before the stream's latest proof was sent.
  void AddToAnswers(SubscriptionId id, Primary& primary, const ReceivedProbe& newest,
                    std::map<Duration, ProbeAnswer>& answers) const {
    const bool has_lease = primary.HasLease(newest.times.send_time);
    const ReceivedProbe* const probe =
        has_lease ? &newest : probes_.FindLatestProbe(primary.GetProofTime());
    if (probe == nullptr) return;
    ProbeAnswer& answer = answers[probe->echoed_time];
    if (has_lease) answer.lease_expiry = std::min(answer.lease_expiry, primary.GetLeaseExpiry());
    answer.required_lsns.emplace_back(id, primary.GetPipeline().GetShownLsn());
  }

  ProbeReplyMessage MakeReply(Duration echoed_time, const ProbeAnswer& answer) const {
    ProbeReplyMessage reply{.probe_send_time = echoed_time, .lease_expiry = answer.lease_expiry};
    auto required = answer.required_lsns.begin();
    for (const auto& [id, subscription] : subscriptions_) {
      while (required != answer.required_lsns.end() && required->first < id) ++required;
      if (required == answer.required_lsns.end() || required->first != id ||
          subscription->GetSentLsn() < required->second) {
        reply.excluded_ids.push_back(id);
      }
    }
    return reply;
  }

  Status SendChange(SubscriptionId id) {
    const std::shared_ptr<Subscription> subscription = FindSubscription(id);
    if (!subscription) return {};
    if (std::optional<PublisherMessage> update = subscription->TakeNextUpdate()) {
      subscription->NotifyChange();
      return SendMessage(*std::move(update));
    }
    if (subscription->GetPrimary().GetState() != Primary::State::kClosed) return {};
    subscriptions_.erase(id);
    return SendMessage(EndMessage{id});
  }

  Status SendMessage(const PublisherMessage& message) {
    static auto& sent_bytes = RegisterCounter("wakedb_replication_sent_bytes_total",
                                              "Bytes of replication messages sent to replicas.");
    std::string bytes = SerializeValue(message, node_.GetFormatLevel());
    sent_bytes.Increment(bytes.size());
    return channel_.SendMessage(std::move(bytes));
  }

  std::shared_ptr<Subscription> FindSubscription(SubscriptionId id) const {
    const auto entry = subscriptions_.find(id);
    return entry == subscriptions_.end() ? nullptr : entry->second;
  }

  const NodeContext& node_;
  PrimaryManager& primaries_;
  PeerChannel& channel_;
  const std::shared_ptr<SendQueue> queue_ = std::make_shared<SendQueue>();
  std::map<SubscriptionId, std::shared_ptr<Subscription>> subscriptions_;
  Duration min_round_trip_ = 1h;
  ProbeHistory probes_{node_.options.replica_probe_interval};
};

}  // namespace

void ServeReplicationChannel(const NodeContext& node, PrimaryManager& primaries,
                             std::shared_ptr<PeerChannel> channel) {
  Publisher(node, primaries, *channel).ServeChannel();
}

}  // namespace wakedb
