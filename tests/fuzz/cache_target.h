#pragma once

namespace wakedb {

// Fills a disk cache, and reads, extends and evicts its file in a second process.
void RunCacheTarget();

}  // namespace wakedb
