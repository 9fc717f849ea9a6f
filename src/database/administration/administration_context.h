#pragma once

#include "database/api/administration.h"
#include "database/backup/backup_service.h"
#include "database/caching/cache_service.h"
#include "database/jobs/fleet_service.h"
#include "database/listing/listing_service.h"
#include "database/purge/purge_service.h"
#include "database/relocation/relocation_service.h"
#include "database/restore_service.h"
#include "database/routing/owner_control.h"
#include "database/usage_sampler.h"

namespace wakedb {

// The deadline of one step of an administrative request.
inline TimePoint MakeDeadline() { return GetTime() + 30s; }
// A client waits, so an outage of a bucket fails the step early.
inline StoreContext MakeStepContext(TimePoint deadline = MakeDeadline()) {
  return {.deadline = deadline, .fails_if_unreachable = true};
}

// The services and the conditions of an administrative request, and the steps that several share.
struct AdministrationContext {
  const NodeContext& node;
  Catalog& catalog;
  OwnerControl& control;
  RelocationService& relocations;
  UsageSampler& usage_sampler;
  RestoreService& restores;
  PurgeService& purges;
  FleetService& fleet_jobs;
  JobMonitor& job_monitor;
  CacheService& caches;
  ListingService& listings;
  BackupService& backups;
  RequestConditions conditions;

  DatabaseStatus DescribeManifest(const std::string& name, const Manifest& manifest) const {
    return wakedb::DescribeManifest(node, name, manifest);
  }
  Result<VersionedManifest> FindManifest(const std::string& name) const;
  // If damage prevents the flush, the error names the last token that a fork can use without one.
  Result<VersionedManifest> FlushDatabase(const std::string& name) const;
  // Fails with kNotFound if `conditions` name another database.
  Status CheckDatabaseId(const std::string& name, const Manifest& manifest) const;
  // For a request that has read pages on this node. They must not stay in a disallowed region.
  void DropDisallowedPages(const Manifest& manifest) const;
};

}  // namespace wakedb
