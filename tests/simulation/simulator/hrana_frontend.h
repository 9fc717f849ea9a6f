#pragma once

#include "tests/database/test_cluster.h"

namespace wakedb {

inline constexpr uint16_t kHranaPort = 8080;
// The load balancer's name, under which drivers reach every node.
inline constexpr std::string_view kPublicHost = "localhost";

// Makes each node of the cluster serve the client API over HTTP, with random limits on streams.
void AddHranaFrontend(TestClusterOptions& options);

}  // namespace wakedb
