#pragma once

#include "cluster/membership.h"
#include "database/api/administration.h"
#include "http/server.h"
#include "server/authenticator.h"

namespace wakedb {

// Serves an authorized request whose path is "/admin/v1/" followed by `path`. After an error, no
// response has been sent. The request may concern only the names that start with `name_prefix`.
Status HandleAdminRequest(HttpExchange& exchange, std::string_view path,
                          Administration& administration, Membership& membership,
                          const Authenticator& authenticator, const std::string& name_prefix);

}  // namespace wakedb
