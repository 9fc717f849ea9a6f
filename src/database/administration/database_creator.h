#pragma once

#include "database/administration/administration_context.h"

namespace wakedb {

// Implements the functions of Administration that create a database.
class DatabaseCreator {
 public:
  explicit DatabaseCreator(const AdministrationContext& context) : context_(context) {}

  Result<DatabaseStatus> CreateDatabase(const std::string& name, const DatabaseSettings& settings);
  Result<DatabaseStatus> ForkDatabase(const std::string& name, const ForkSource& source,
                                      const DatabaseSettings& settings);
  Result<DatabaseStatus> ImportDatabase(const std::string& name, const ByteSource& file,
                                        const DatabaseSettings& settings);
  Result<DatabaseStatus> UndeleteDatabase(const UndeleteRequest& request);
  Result<DatabaseStatus> RestoreBackup(const std::string& name, const BackupSelection& selection,
                                       const DatabaseSettings& settings);

 private:
  Result<DatabaseStatus> CreateFork(const std::string& name, Manifest manifest,
                                    const DatabaseSettings& settings, const ForkSource& source,
                                    const Manifest& parent, WallTime flush_start_time);
  Result<Manifest> PrepareManifest(const std::string& name, const DatabaseSettings& settings);
  void DiscardCreation(const DatabaseRecord& record, const std::string& home_region);
  Result<DatabaseStatus> RegisterDatabase(const DatabaseRecord& record, const Manifest& manifest);

  const AdministrationContext& context_;
  // If so, no older node can have created a database of the name since it was found unused (I1).
  const bool is_upgraded_ = context_.node.GetFormatLevel() >= FormatLevel::kV4;
};

}  // namespace wakedb
