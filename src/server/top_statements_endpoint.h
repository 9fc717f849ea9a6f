#pragma once

#include "http/server.h"
#include "server/hrana/context.h"

namespace wakedb {

// Serves a GET of "top-statements". After an error, no response has been sent.
Status ServeTopStatements(HranaContext& context, HttpExchange& exchange,
                          const std::string& database_name);

}  // namespace wakedb
