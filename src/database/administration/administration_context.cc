#include "database/administration/administration_context.h"

#include "database/collection/fork_point.h"

namespace wakedb {

Result<VersionedManifest> AdministrationContext::FindManifest(const std::string& name) const {
  RETURN_IF_ERROR(ValidateName("database", name));
  return catalog.FindManifest(name, MakeStepContext());
}

Result<VersionedManifest> AdministrationContext::FlushDatabase(const std::string& name) const {
  Result<VersionedManifest> flushed = control.FlushDatabase(name, MakeDeadline());
  if (!flushed.HasError(ErrorCode::kCorrupt)) return flushed;
  const Result<VersionedManifest> stored = FindManifest(name);
  if (!stored) return flushed;
  return MakeDamagedCommitError(
      flushed.error(), {stored->manifest.database_id, stored->manifest.snapshot.commit.lsn});
}

Status AdministrationContext::CheckDatabaseId(const std::string& name,
                                              const Manifest& manifest) const {
  if (conditions.database_id.value_or(manifest.database_id) == manifest.database_id) return {};
  return MakeError(ErrorCode::kNotFound, "database {} has id {}, not {}", name,
                   manifest.database_id.ToString(), conditions.database_id->ToString());
}

void AdministrationContext::DropDisallowedPages(const Manifest& manifest) const {
  if (!manifest.policy.AllowsRegion(node.GetLocalNode().region))
    node.storage.DropCachedData(manifest.database_id);
}

}  // namespace wakedb
