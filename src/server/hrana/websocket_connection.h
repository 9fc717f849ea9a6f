#pragma once

#include "database/api/statement_hints.h"
#include "http/server.h"
#include "server/hrana/context.h"
#include "server/hrana/url_options.h"

namespace wakedb {

// Serves Hrana on `socket`, which has completed the WebSocket handshake, until it closes. Once
// `is_draining` is set, closes it when it has no request in progress and no open transaction.
void ServeHranaConnection(HranaContext& context, HttpExchange& exchange, std::string database_name,
                          const FreshnessHints& default_hints, const UrlOptions& url_options,
                          std::unique_ptr<Socket> socket, const std::atomic<bool>& is_draining);

}  // namespace wakedb
