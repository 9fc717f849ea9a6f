#pragma once

#include <absl/base/thread_annotations.h>

#include <map>

#include "database/listing/status_reader.h"

namespace wakedb {

// Fails with kInvalidArgument if no database could match a field.
Status ValidateSelector(const DatabaseSelector& selector);
Status ValidateLabels(const Labels& labels);

// Serves the pages of listings. From a listing's second page on it scans many pages at once, and
// keeps them for the next requests. A cursor is "<name>", or "<name>.<node id>.<id>" if that node
// has such pages. Without them, the name suffices. Thread-safe.
class ListingService {
 public:
  ListingService(const NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // Implements Administration::ListMatchingDatabases().
  Result<DatabaseListing> ListDatabases(const PageRequest& request);

  // The handler of PeerMethod::kScanDatabases.
  Result<std::string> HandlePeerRequest(std::string_view message);

  // Called periodically.
  void DropExpiredPages();

 private:
  struct Batch;
  struct ReadAhead;

  Result<DatabaseListing> ReadLocalPage(const PageRequest& request);
  std::shared_ptr<Batch> StartBatch(const ListingFilter& filter, const std::string& start_after,
                                    size_t max_count);
  // Returns null unless the cursor of `request` names one that has not expired.
  std::shared_ptr<ReadAhead> TakeReadAhead(const PageRequest& request);
  // Returns its cursor.
  std::string StoreReadAhead(const std::string& last_name, std::shared_ptr<ReadAhead> read_ahead);

  const NodeContext& node_;
  Catalog& catalog_;
  std::mutex mutex_;
  // By cursor.
  std::map<std::string, std::shared_ptr<ReadAhead>> read_aheads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
