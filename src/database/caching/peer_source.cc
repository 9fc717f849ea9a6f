#include "database/caching/peer_source.h"

#include <absl/container/flat_hash_set.h>

#include <list>

#include "database/caching/cache_messages.h"
#include "storage/cache/disk_cache.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

// The former node of a database is among these unless several nodes have joined since.
constexpr size_t kMaxLookupCount = 4;
// What a slow peer can add to a wake. A later answer still serves later reads.
constexpr Duration kLookupWait = 15ms;
constexpr Duration kLookupTimeout = 1s;
// After an error, the reads of this awake period skip that peer for so long.
constexpr Duration kErrorPause = 1s;
constexpr uint64_t kMinLargeReadBytes = 128 * kKiB;
constexpr Duration kMaxPermitWait = 100ms;
// A bulk read waits behind the peer's queries.
constexpr Duration kBulkReadTimeout = 500ms;
// The replies to queries' reads wait behind a bulk reply, for 1 ms on a link of 1 Gbit/s.
constexpr uint64_t kMaxBulkReadBytes = 128 * kKiB;
// A miss costs about a tenth of the CPU time and latency that a hit saves.
constexpr int kMissesPerHit = 4;
constexpr int kInitialMissCredit = 16;

const SourceMetrics& GetMetrics() {
  static const SourceMetrics metrics("peer");
  return metrics;
}

class PeerSource final : public BlockSource, public std::enable_shared_from_this<PeerSource> {
 public:
  PeerSource(const NodeContext& node, CachePeers& peers, std::string name)
      : node_(node), peers_(peers), name_(std::move(name)) {}

  void BeginVisit(const Visit& visit) override {
    const std::lock_guard lock(mutex_);
    visit_ = visit;
    for (Holder& holder : holders_) EvaluateHolder(holder);
  }

  void WaitForLookup() override {
    std::unique_lock lock(mutex_);
    if (!std::exchange(has_started_lookup_, true)) StartLookup();
    const auto is_finished = [&] {
      return has_lookup_wait_ended_ || pending_count_ == 0 ||
             std::ranges::any_of(holders_, &Holder::is_near);
    };
    has_lookup_wait_ended_ |= !WaitExcludingLocalDelay(kLookupWait, [&](TimePoint deadline) {
      return answered_.WaitUntil(lock, deadline, is_finished);
    });
  }

  std::optional<VersionedManifest> WaitForManifest() override {
    WaitForLookup();
    const std::lock_guard lock(mutex_);
    return std::exchange(manifest_, std::nullopt);
  }

  bool IsNear() override {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(holders_, [](const Holder& holder) {
      return holder.is_near && !holder.IsPaused() && holder.peer.health->IsHealthy();
    });
  }

  bool ReadLayer(const LayerInfo& layer, uint64_t fingerprint, ByteRange range, SourceReadKind kind,
                 BytesAcceptor accept_bytes) override {
    if (kind != SourceReadKind::kInline) WaitForLookup();
    const CachedObjectInfo info{fingerprint, layer.size_bytes, layer.id.database_id};
    for (uint32_t tried_mask = 0;
         Holder* const holder = SelectHolder(fingerprint, kind, tried_mask);) {
      if (ReadFromHolder(*holder, info, range, kind, accept_bytes)) return true;
    }
    return false;
  }

 private:
  // `peer` and `inventory` are immutable, and `mutex_` guards the others.
  struct Holder {
    bool IsPaused() const { return resume_time != TimePoint::min() && GetTime() < resume_time; }
    bool HasCompleteLayer(uint64_t fingerprint) const {
      return !failed_layers.contains(fingerprint) && !HasPartialLayer(fingerprint) &&
             (has_same_snapshot ||
              std::ranges::binary_search(inventory.complete_layers, fingerprint));
    }
    bool HasPartialLayer(uint64_t fingerprint) const {
      return std::ranges::binary_search(inventory.partial_layers, fingerprint);
    }

    CachePeer peer;
    CacheInventory inventory;
    bool is_usable = false;
    bool has_same_snapshot = false;
    bool is_near = false;
    // The misses that reads of partial layers may still cause.
    int miss_credit = kInitialMissCredit;
    TimePoint resume_time = TimePoint::min();
    TimePoint bulk_resume_time = TimePoint::min();
    absl::flat_hash_set<uint64_t> failed_layers;
  };

  // These need `mutex_`.
  void StartLookup() {
    if (visit_ && visit_->policy == DatabaseCachePolicy::kNever) return;
    for (CachePeer& peer : peers_.RankNodes(name_)) {
      if (!peer.is_callable || !peer.health->AdmitRequest()) continue;
      SpawnFiber([self = shared_from_this(), peer = std::move(peer), takes_manifest = !visit_] {
        self->AskPeer(peer, takes_manifest);
      });
      if (++pending_count_ == kMaxLookupCount) break;
    }
  }

  void EvaluateHolder(Holder& holder) const {
    const CacheInventory& inventory = holder.inventory;
    holder.is_near = inventory.local_version.has_value();
    if (!visit_) return;
    holder.is_usable = inventory.database_id == visit_->database_id &&
                       visit_->policy != DatabaseCachePolicy::kNever;
    holder.has_same_snapshot = inventory.local_version == visit_->snapshot->lineage.version;
    uint64_t total_bytes = 0;
    uint64_t stored_bytes = 0;
    for (const LayerInfo& layer : visit_->snapshot->layers) {
      total_bytes += layer.size_bytes;
      if (holder.HasCompleteLayer(ComputeLayerFingerprint(layer.id)))
        stored_bytes += layer.size_bytes;
    }
    holder.is_near = holder.is_usable && IsNearlyComplete(stored_bytes, total_bytes);
  }

  // An untagged fiber does not wait behind queries.
  Result<std::string> SendTimedRequest(const CachePeer& peer, CacheRequest request,
                                       uint64_t size_bytes, Duration timeout) const {
    return peer.health->RunRequest(
        size_bytes, timeout, WorkTag(),
        [&node = node_, target = peer.node, request = std::move(request)](TimePoint deadline) {
          return SendCacheRequest(node, *target, request, deadline);
        });
  }

  void AskPeer(const CachePeer& peer, bool takes_manifest) {
    const auto reply =
        SendTimedRequest(peer, CacheLookup{name_, takes_manifest}, 0, kLookupTimeout);
    auto inventory = DeserializeValue<CacheInventory>(reply.value_or(""), "cache inventory");
    const std::lock_guard lock(mutex_);
    if (inventory && !inventory->manifest.empty()) {
      auto manifest = DecodeObject<Manifest>(std::exchange(inventory->manifest, {}), name_);
      if (manifest && (!manifest_ || manifest->epoch > manifest_->manifest.epoch))
        manifest_ = {*std::move(manifest), std::move(inventory->manifest_etag)};
    }
    if (inventory && inventory->database_id != DatabaseId())
      EvaluateHolder(holders_.emplace_back(peer, *std::move(inventory)));
    --pending_count_;
    answered_.NotifyAll();
  }

  // Needs `mutex_`.
  bool AdmitRead(const Holder& holder, SourceReadKind kind) const {
    SourceHealth& health = *holder.peer.health;
    // It is not timed, so it must not take the turn of a read that could detect a recovery.
    if (kind == SourceReadKind::kBulk)
      return !holder.IsPaused() && GetTime() >= holder.bulk_resume_time && health.IsHealthy();
    // Also if the read is not admitted, because copies may be what has made the peer seem slow.
    node_.storage.GetDiskCache()->GetCopyPacer().RecordPeerRead(health.GetMeanLatency());
    return !holder.IsPaused() && health.AdmitRequest();
  }

  // Prefers a complete copy of the layer. Each bit of `tried_mask` stands for one holder.
  Holder* SelectHolder(uint64_t fingerprint, SourceReadKind kind, uint32_t& tried_mask) {
    const std::lock_guard lock(mutex_);
    for (const bool needs_complete : {true, false}) {
      if (!needs_complete && kind != SourceReadKind::kMiss) break;
      for (uint32_t bit = 1; Holder & holder : holders_) {
        const bool may_hit = needs_complete
                                 ? holder.HasCompleteLayer(fingerprint)
                                 : holder.miss_credit > 0 && holder.HasPartialLayer(fingerprint);
        if (holder.is_usable && may_hit && (tried_mask & bit) == 0 && AdmitRead(holder, kind)) {
          tried_mask |= bit;
          return &holder;
        }
        bit *= 2;
      }
    }
    return nullptr;
  }

  bool ReadFromHolder(Holder& holder, const CachedObjectInfo& layer, ByteRange range,
                      SourceReadKind kind, BytesAcceptor accept_bytes) {
    Semaphore& permits = peers_.GetLargeReadPermits();
    const bool is_large = range.size >= kMinLargeReadBytes;
    if (is_large && !permits.AcquirePermit(GetTime() + kMaxPermitWait)) return false;
    Result<std::string> bytes = FetchRange(holder, layer, range, kind == SourceReadKind::kBulk);
    if (is_large) permits.ReleasePermit();

    const bool has_answer = bytes.has_value();
    const bool has_bytes = has_answer && !bytes->empty();
    const bool is_hit = has_bytes && accept_bytes(*std::move(bytes));
    if (has_bytes && !is_hit) {
      SpawnFiber([&node = node_, peer = holder.peer.node,
                  report = CacheDamageReport{holder.inventory.database_id, layer}] {
        std::ignore = SendCacheRequest(node, *peer, report, GetTime() + kLookupTimeout);
      });
    }
    const SourceMetrics& metrics = GetMetrics();
    (is_hit                     ? metrics.hits
     : has_answer && !has_bytes ? metrics.misses
                                : metrics.errors)
        .Increment();
    if (is_hit) metrics.read_bytes.Increment(range.size);

    const std::lock_guard lock(mutex_);
    if (!has_answer) {
      (kind == SourceReadKind::kBulk ? holder.bulk_resume_time : holder.resume_time) =
          GetTime() + kErrorPause;
    } else if (holder.HasPartialLayer(layer.fingerprint)) {
      holder.miss_credit =
          is_hit ? std::min(holder.miss_credit + kMissesPerHit, 1024) : holder.miss_credit - 1;
    } else if (!is_hit) {
      holder.failed_layers.insert(layer.fingerprint);
      EvaluateHolder(holder);
    }
    return is_hit;
  }

  // Returns no bytes after a miss.
  Result<std::string> FetchRange(const Holder& holder, const CachedObjectInfo& layer,
                                 ByteRange range, bool is_bulk) const {
    std::string bytes;
    while (bytes.size() < range.size) {
      const uint64_t max_bytes = is_bulk ? kMaxBulkReadBytes : CacheRead::kMaxBytes;
      const CacheRead request{holder.inventory.database_id, layer, range.offset + bytes.size(),
                              std::min(range.size - bytes.size(), max_bytes), is_bulk};
      // The peer's background class serves a bulk read, so its latency says nothing about others.
      Result<std::string> part =
          is_bulk
              ? SendCacheRequest(node_, *holder.peer.node, request, GetTime() + kBulkReadTimeout)
              : SendTimedRequest(holder.peer, request, request.size,
                                 SourceHealth::GetReadTimeout(request.size));
      RETURN_IF_ERROR(part);
      if (part->size() != request.size) return std::string();
      bytes = bytes.empty() ? *std::move(part) : std::move(bytes) + *part;
    }
    return bytes;
  }

  const NodeContext& node_;
  CachePeers& peers_;
  const std::string name_;

  std::mutex mutex_;
  ConditionVariable answered_;
  std::optional<Visit> visit_;
  std::optional<VersionedManifest> manifest_;
  bool has_started_lookup_ = false;
  bool has_lookup_wait_ended_ = false;
  size_t pending_count_ = 0;
  // In the order of their answers. Elements keep their address.
  std::list<Holder> holders_;
};

}  // namespace

std::shared_ptr<BlockSource> CreatePeerSource(const NodeContext& node, CachePeers& peers,
                                              std::string name) {
  return std::make_shared<PeerSource>(node, peers, std::move(name));
}

}  // namespace wakedb
