#pragma once

#include <memory>
#include <string>

#include "database/routing/query_router.h"

namespace wakedb {

std::unique_ptr<Session> CreateRoutedSession(QueryRouter& router, RevocationTracker& revocations,
                                             std::string database_name);

}  // namespace wakedb
