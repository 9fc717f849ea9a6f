#pragma once

#include <memory>

#include "database/administration.h"
#include "database/owner_control.h"

namespace wakedb {

std::unique_ptr<Administration> CreateClusterAdministration(const NodeContext& node,
                                                            Catalog& catalog,
                                                            OwnerControl& control);

}  // namespace wakedb
