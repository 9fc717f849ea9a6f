#pragma once

#include "database/administration/administration_context.h"

namespace wakedb {

// Implements the functions of Administration that delete a live database.
class DatabaseDeleter {
 public:
  explicit DatabaseDeleter(const AdministrationContext& context) : context_(context) {}

  Status DeleteDatabase(const std::string& name);
  Result<std::vector<Job>> DeleteAndPurgeDatabase(const std::string& name);

 private:
  Result<Manifest> WriteTombstone(const std::string& name, DeletionMode mode);
  Result<std::vector<Manifest>> DeleteDamagedDatabase(const std::string& name);
  Status SendDeletionNotice(const std::string& name);
  Status ArchiveDeletion(const std::string& name, const Manifest& manifest);

  const AdministrationContext& context_;
};

}  // namespace wakedb
