#include "database/caching/disk_replicator.h"

#include <map>
#include <set>

#include "runtime/time_slicer.h"
#include "storage/cache/disk_cache.h"

namespace wakedb {
namespace {

// A second copy saves misses only while the first node is away, so it displaces only data with
// under an eighth of its reads per byte. It takes any free space.
constexpr double kSecondCopyHitFraction = 0.125;
constexpr size_t kCopyCount = 2;

constexpr Duration kMinOfferInterval = 2s;
// Keeps the offers below about 0.5% of a core.
constexpr Duration kOfferIntervalPerDatabase = 1ms;
constexpr size_t kOffersPerRequest = 512;
constexpr Duration kOfferTimeout = 30s;

constexpr Duration kRetryInterval = 30s;
constexpr size_t kMaxAttemptCount = 16384;
constexpr size_t kFillConcurrency = 8;
// Further offers wait for the next round, so that the copies that queries need keep their turn.
constexpr size_t kMaxQueuedCopyCount = 64;

// A pinned fork reads its source's file. On a node without that file it would need its full size,
// which the offer has not counted.
bool NeedsSourceFile(DiskCache& disk, const CacheOffer& offer, const Manifest& manifest) {
  uint64_t own_bytes = 0;
  for (const LayerInfo& layer : manifest.snapshot.layers) {
    const std::optional<CacheSummary> source =
        disk.FindSummary(GetUnrelocatedDatabaseId(layer.id.database_id));
    if (!source || !source->is_local) own_bytes += layer.size_bytes;
  }
  return own_bytes / 2 > offer.used_bytes;
}

CacheOffer MakeOffer(const CacheSummary& summary, double hit_fraction, WallTime now) {
  const double hit_count = std::min(summary.hits.GetValue(now) * hit_fraction, 0x1p40);
  return {summary.name,       summary.database_id, summary.snapshot_version,
          summary.used_bytes, summary.is_pinned,   static_cast<uint64_t>(hit_count)};
}

}  // namespace

void DiskReplicator::SendOffersPeriodically() {
  for (int64_t database_count = 0;; database_count = static_cast<int64_t>(SendOffers())) {
    SleepFor(AddJitter(std::max(kMinOfferInterval, kOfferIntervalPerDatabase * database_count)));
    const std::lock_guard lock(mutex_);
    absl::erase_if(attempts_,
                   [](const auto& entry) { return entry.second.retry_time <= GetTime(); });
  }
}

size_t DiskReplicator::SendOffers() {
  if (std::ranges::none_of(peers_.RankNodes(""), &CachePeer::is_callable)) return 0;
  std::vector<CacheSummary> summaries = node_.storage.GetDiskCache()->ListDatabases();
  const size_t database_count = summaries.size();
  std::erase_if(summaries, [](const CacheSummary& summary) { return !summary.is_local; });
  std::ranges::stable_sort(summaries, std::greater(),
                           [](const CacheSummary& summary) { return summary.GetRank(); });
  // By node id.
  std::map<std::string, std::pair<NodeRef, std::vector<CacheOffer>>> offers;
  const WallTime now = GetWallTime();
  // By id. A pinned fork reads its pinned source's file, so its nodes are offered that too.
  std::map<DatabaseId, const CacheSummary*> pinned_summaries;
  for (const CacheSummary& summary : summaries) {
    if (summary.is_pinned) pinned_summaries[summary.database_id] = &summary;
  }
  std::set<std::pair<std::string, StorageId>> offered_sources;
  for (TimeSlicer slicer; const CacheSummary& summary : summaries) {
    slicer.YieldIfDue();
    const std::vector<CachePeer> peers = peers_.RankNodes(summary.name);
    for (size_t index = 0; index < std::min(peers.size(), kCopyCount); ++index) {
      if (!peers[index].is_callable || !peers[index].is_serving) continue;
      auto& [receiver, list] = offers[peers[index].node->id];
      receiver = peers[index].node;
      list.push_back(MakeOffer(summary, index == 0 ? 1 : kSecondCopyHitFraction, now));
      for (const StorageId id : summary.storage_ids) {
        const auto source = pinned_summaries.find(GetUnrelocatedDatabaseId(id));
        if (summary.is_pinned && source != pinned_summaries.end() &&
            offered_sources.emplace(receiver->id, id).second) {
          list.push_back(MakeOffer(*source->second, kSecondCopyHitFraction, now));
        }
      }
    }
  }
  TaskGroup calls;
  for (const auto& entry : offers)
    calls.SpawnTask([&] { SendOffersToNode(*entry.second.first, entry.second.second); });
  return database_count;
}

void DiskReplicator::SendOffersToNode(const NodeInfo& peer, std::span<const CacheOffer> offers) {
  while (!offers.empty()) {
    const auto page = offers.first(std::min(offers.size(), kOffersPerRequest));
    offers = offers.subspan(page.size());
    const auto reply = SendCacheRequest(node_, peer, std::vector(page.begin(), page.end()),
                                        GetTime() + kOfferTimeout);
    const auto obsolete_ids =
        DeserializeValue<std::vector<DatabaseId>>(reply.value_or(""), "reply to cache offers");
    if (!obsolete_ids) return;
    for (const DatabaseId id : *obsolete_ids)
      std::ignore = node_.storage.GetDiskCache()->EraseDatabase(id, TimePoint::min());
  }
}

std::vector<DatabaseId> DiskReplicator::HandleOffers(const std::vector<CacheOffer>& offers) {
  std::vector<DatabaseId> obsolete_ids;
  if (node_.storage.GetDiskCache() == nullptr) return obsolete_ids;
  const WorkScope scope(WorkClass::kBackground);
  std::ignore = RunConcurrently(offers.size(), kFillConcurrency, [&](size_t index) {
    if (EvaluateOffer(offers[index]) && AcceptOffer(offers[index]).HasError(ErrorCode::kNotFound))
      obsolete_ids.push_back(offers[index].database_id);
    return Status();
  });
  return obsolete_ids;
}

bool DiskReplicator::EvaluateOffer(const CacheOffer& offer) {
  DiskCache& disk = *node_.storage.GetDiskCache();
  CacheSummary offered{.database_id = offer.database_id,
                       .used_bytes = offer.used_bytes,
                       .is_pinned = offer.is_pinned};
  const WallTime now = GetWallTime();
  offered.hits.AddValue(std::max<double>(offer.hit_count, 1), now);
  const CacheSummary stored = disk.FindSummary(offer.database_id).value_or(CacheSummary());
  if (stored.is_local && stored.snapshot_version >= offer.snapshot_version &&
      stored.is_pinned == offer.is_pinned) {
    const auto database = offer.hit_count > 2 * stored.hits.GetValue(now)
                              ? disk.FindDatabase(offer.database_id)
                              : nullptr;
    if (database) database->AcceptOffer(offer.hit_count);
    return false;
  }
  const uint64_t missing_bytes = offer.used_bytes - std::min(offer.used_bytes, stored.used_bytes);
  if (GetRuntime().HasWakeBacklog() || disk.CountQueuedCopies() >= kMaxQueuedCopyCount ||
      !disk.HasSpaceForCopy(missing_bytes, offered.GetRank(), offer.database_id)) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  const auto previous = attempts_.find(offer.database_id);
  if (previous == attempts_.end() ? attempts_.size() >= kMaxAttemptCount
                                  : previous->second.snapshot_version >= offer.snapshot_version &&
                                        previous->second.is_pinned == offer.is_pinned) {
    return false;
  }
  attempts_[offer.database_id] = {offer.snapshot_version, offer.is_pinned,
                                  GetTime() + kRetryInterval};
  return true;
}

Status DiskReplicator::AcceptOffer(const CacheOffer& offer) {
  return fills_.RunFill(
      offer.name, offer.database_id, [&](const VersionedManifest& stored, const auto&) {
        const Manifest& manifest = stored.manifest;
        DiskCache& disk = *node_.storage.GetDiskCache();
        // The sender may not know yet that the pin, which got its offer admitted, has ended.
        const bool is_admitted = manifest.cache_policy == DatabaseCachePolicy::kAlways ||
                                 disk.FindSummary(offer.database_id);
        if (!offer.is_pinned || (is_admitted && !NeedsSourceFile(disk, offer, manifest)))
          OpenDatabase(offer.name, manifest, std::max<uint64_t>(offer.hit_count, 1));
        return Status();
      });
}

void DiskReplicator::OpenDatabase(const std::string& name, const Manifest& manifest,
                                  uint64_t offered_hit_count) {
  const auto snapshot = std::make_shared<const StoredSnapshot>(manifest.snapshot);
  const std::shared_ptr<BlockSource> source = create_source_(name);
  if (source)
    source->BeginVisit({manifest.database_id, manifest.cache_policy, snapshot, /*is_local=*/true});
  const auto database = node_.storage.GetDiskCache()->OpenDatabase(
      manifest.database_id, name, manifest.cache_policy,
      node_.stores.GetStore(manifest.home_region), snapshot, source);
  if (database && offered_hit_count > 0) database->AcceptOffer(offered_hit_count);
}

}  // namespace wakedb
