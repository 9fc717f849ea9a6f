#pragma once

namespace wakedb {

// Sets the CPU and memory metrics that Prometheus clients conventionally export. Thread-safe.
void UpdateProcessMetrics();

}  // namespace wakedb
