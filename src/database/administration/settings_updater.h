#pragma once

#include "database/administration/administration_context.h"

namespace wakedb {

// Implements the functions of Administration that change a manifest's settings.
class SettingsUpdater {
 public:
  explicit SettingsUpdater(const AdministrationContext& context) : context_(context) {}

  Result<DatabaseStatus> UpdateDatabase(const std::string& name, const DatabaseSettings& settings);
  Result<DatabaseStatus> RevokeTokens(const std::string& name);

 private:
  // C5. Returns a manifest from after the epoch in which the settings changed.
  Result<VersionedManifest> UpdateManifest(const std::string& name,
                                           const std::function<void(Manifest&)>& update);
  // Refuses `next`, or stores the objects that must precede it.
  Status PrepareChange(const std::string& name, const Manifest& previous, const Manifest& next,
                       const StoreContext& request);

  const AdministrationContext& context_;
};

}  // namespace wakedb
