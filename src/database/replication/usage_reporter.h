#pragma once

#include <atomic>
#include <functional>

#include "database/common/catalog.h"

namespace wakedb {

// Delivers the usage that a replica has not reported over a subscription: to the database's owner,
// else to its manifest, or to its final usage if it was deleted. Nothing is counted twice.
// Thread-safe.
class UsageReporter {
 public:
  using OwnerSender = std::function<Status(const std::string& name, const Manifest& manifest,
                                           const Usage& usage, TimePoint deadline)>;

  UsageReporter(const NodeContext& node, Catalog& catalog, OwnerSender send_to_owner)
      : node_(node), catalog_(catalog), send_to_owner_(std::move(send_to_owner)) {}

  // Tries in the background for up to kUsageCheckpointInterval. `last_manifest` is the replica's.
  // Never suspends.
  void StartReport(const std::string& name, Manifest last_manifest, const Usage& usage);

 private:
  struct Report;

  // kOutcomeUnknown means that another attempt could count the usage twice.
  Status AttemptReport(Report& report);

  const NodeContext& node_;
  Catalog& catalog_;
  const OwnerSender send_to_owner_;
  std::atomic<size_t> running_count_ = 0;
};

}  // namespace wakedb
