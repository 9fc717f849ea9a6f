#pragma once

#include "database/database_service.h"
#include "server/authenticator.h"
#include "server/hrana/sql_store.h"
#include "server/options.h"
#include "server/request_metrics.h"

namespace wakedb {

// What the HTTP and WebSocket endpoints of a node share. It lives as long as the process.
struct HranaContext {
  const HranaOptions options;
  DatabaseService& databases;
  Authenticator& authenticator;
  RequestMetrics& metrics;
};

}  // namespace wakedb
