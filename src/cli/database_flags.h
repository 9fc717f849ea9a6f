#pragma once

// The flags that `wakedb db` and `wakedb job` share. Each writes its field of the API into a JSON
// object, which must outlive the parsing.

#include "cli/client/node_client.h"
#include "cli/commands.h"

namespace wakedb {

// Every setting but the primary region. `label_flag` is the name of the flag that sets the labels.
void AddSettingFlags(CLI::App& command, NodeClient::Json& settings,
                     const char* label_flag = "--label");

// --prefix, --region and --label. An empty value is kept, so that the node can refuse it.
void AddSelectorFlags(CLI::App& command, NodeClient::Json& selector);

// Returns the query parameters of a listing, each after a '&'.
Result<std::string> FormatSelectorQuery(const NodeClient::Json& selector);

}  // namespace wakedb
