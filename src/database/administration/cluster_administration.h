#pragma once

#include <memory>

#include "database/administration/administration_context.h"

namespace wakedb {

std::unique_ptr<Administration> CreateClusterAdministration(AdministrationContext context);

}  // namespace wakedb
