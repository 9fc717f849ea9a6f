#pragma once

#include <memory>

#include "database/api/administration.h"
#include "database/purge/purge_service.h"
#include "database/relocation/relocation_service.h"
#include "database/restore_service.h"
#include "database/routing/owner_control.h"
#include "database/usage_sampler.h"

namespace wakedb {

std::unique_ptr<Administration> CreateClusterAdministration(const NodeContext& node,
                                                            Catalog& catalog, OwnerControl& control,
                                                            RelocationService& relocations,
                                                            UsageSampler& usage_sampler,
                                                            RestoreService& restores,
                                                            PurgeService& purges);

}  // namespace wakedb
