#pragma once

#include "cluster/membership.h"
#include "storage/database_policy.h"

namespace wakedb {

// Returns the node that should own a database while its primary region is dead, or null. Of the
// nodes that offer that, it is in the allowed region that is nearest to the dead region's bucket.
NodeRef SelectFailoverNode(Membership& membership, std::string_view primary_region,
                           const DatabasePolicy& policy, std::string_view database_name);

}  // namespace wakedb
