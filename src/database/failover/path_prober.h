#pragma once

#include <atomic>

#include "store/object_store.h"

namespace wakedb {

// Tests this node's path to its bucket. A *target* is a kind of object, such as "log", or its
// prefix in one partition, such as "7/log". It lives as long as the process. Thread-safe.
class PathProber {
 public:
  PathProber(ObjectStore& store, std::string region) : store_(store), region_(std::move(region)) {}

  // Returns the targets whose recent requests were slow or failed. A prefix replaces its kind.
  std::vector<std::string> ListImpairedTargets(bool includes_prefixes) const;
  // Returns the time that the probe took. It stores nothing under a prefix.
  Result<Duration> ProbeTarget(std::string_view target, Duration timeout);

 private:
  Status ProbePrefix(std::string_view prefix, TimePoint deadline);
  // False until the store has answered the check that the first call starts.
  bool RefusesSwapOfMissingKey();

  ObjectStore& store_;
  const std::string region_;
  std::atomic<bool> has_started_swap_check_ = false;
  std::atomic<bool> refuses_swap_ = false;
};

}  // namespace wakedb
