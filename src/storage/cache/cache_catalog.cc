#include "storage/cache/cache_catalog.h"

namespace wakedb {
namespace {

std::pair<CacheRank, DatabaseId> MakeOrderKey(const CacheSummary& summary) {
  return {summary.used_bytes > 0 ? summary.GetRank()
                                 : std::max(summary.hits.GetRank(1), summary.misses.GetRank(1)),
          summary.database_id};
}

}  // namespace

CacheCatalog::Entry* CacheCatalog::FindEntry(DatabaseId database_id) {
  const auto entry = entries_.find(database_id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

CacheCatalog::Entry* CacheCatalog::FindEntry(const std::string& name) {
  const auto id = ids_by_name_.find(name);
  return id == ids_by_name_.end() ? nullptr : FindEntry(id->second);
}

void CacheCatalog::LinkEntry(const CacheSummary& summary) {
  (summary.used_bytes > 0 ? stored_ : unstored_).insert(MakeOrderKey(summary));
  used_bytes_ += summary.used_bytes;
  if (summary.name.empty()) return;
  const Entry* const namesake = FindEntry(summary.name);
  if (namesake == nullptr || namesake->summary.first_use_time <= summary.first_use_time)
    ids_by_name_[summary.name] = summary.database_id;
}

void CacheCatalog::UnlinkEntry(const CacheSummary& summary) {
  (summary.used_bytes > 0 ? stored_ : unstored_).erase(MakeOrderKey(summary));
  used_bytes_ -= summary.used_bytes;
  const auto id = ids_by_name_.find(summary.name);
  if (id != ids_by_name_.end() && id->second == summary.database_id) ids_by_name_.erase(id);
}

CacheCatalog::Entry& CacheCatalog::UpdateEntry(CacheSummary summary) {
  const auto [position, is_new] = entries_.try_emplace(summary.database_id);
  Entry& entry = position->second;
  if (!is_new) UnlinkEntry(entry.summary);
  entry.summary = std::move(summary);
  LinkEntry(entry.summary);
  return entry;
}

std::optional<std::vector<DatabaseId>> CacheCatalog::SelectVictims(int64_t max_used_bytes,
                                                                   CacheRank rank,
                                                                   DatabaseId requester_id) const {
  std::vector<DatabaseId> victims;
  auto used_bytes = static_cast<int64_t>(used_bytes_);
  for (auto key = stored_.begin();
       used_bytes > max_used_bytes || stored_.size() - victims.size() > max_count_; ++key) {
    if (key == stored_.end() || key->first >= rank) return std::nullopt;
    if (key->second == requester_id) continue;
    victims.push_back(key->second);
    used_bytes -= entries_.at(key->second).summary.used_bytes;
  }
  return victims;
}

void CacheCatalog::TrimEntries() {
  std::vector<DatabaseId> ids;
  for (auto key = unstored_.begin();
       key != unstored_.end() && unstored_.size() - ids.size() > max_count_; ++key) {
    if (entries_.at(key->second).database.expired()) ids.push_back(key->second);
  }
  for (const DatabaseId id : ids) UnlinkEntry(entries_.extract(id).mapped().summary);
}

}  // namespace wakedb
