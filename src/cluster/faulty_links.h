#pragma once

#include "cluster/heartbeat.h"

namespace wakedb {

// A link is faulty if the heartbeat of either end reports the other as silent or slow. Returns the
// ids of a few nodes that are an end of every faulty link, or none unless they are a minority.
// Every node computes the same result from the same `heartbeats`, so only one end of a link
// resigns.
std::vector<std::string> SelectNodesWithFaultyLinks(std::vector<const Heartbeat*> heartbeats);

}  // namespace wakedb
