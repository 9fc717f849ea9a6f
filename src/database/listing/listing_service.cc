#include "database/listing/listing_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "database/common/monthly_usage.h"
#include "database/listing/database_scan.h"

namespace wakedb {
namespace {

constexpr size_t kMaxLabelCount = 16;
constexpr size_t kMaxLabelKeySize = 63;
constexpr size_t kMaxLabelValueSize = 255;

constexpr size_t kPagesPerBatch = 16;
// Each holds up to two batches, of about 8 MB.
constexpr size_t kMaxReadAheadCount = 4;
// Bounds the age of a page's statuses.
constexpr Duration kBatchLifetime = 30s;

struct Cursor {
  std::string name;
  // Empty if no node has pages for it.
  std::string node_id;
};

Result<Cursor> ParseCursor(const std::string& text) {
  if (text.empty()) return Cursor();
  const std::vector<std::string> fields = absl::StrSplit(text, '.');
  if (fields.size() != 3) RETURN_IF_ERROR(ValidateName("cursor", text));
  for (const std::string& field : fields) RETURN_IF_ERROR(ValidateName("cursor", field));
  return Cursor{fields[0], fields.size() == 3 ? fields[1] : ""};
}

Status ValidateMonth(const NodeContext& node, uint32_t month_index) {
  RETURN_IF_ERROR(node.RequireUpgradedCluster("usage by month", FormatLevel::kV4));
  if (month_index + kUsageMonthCount > GetMonthIndex(node.clock.GetCurrentTime())) return {};
  return MakeError(ErrorCode::kInvalidArgument, "month must be at most {} months ago",
                   kUsageMonthCount - 1);
}

}  // namespace

Status ValidateLabels(const Labels& labels) {
  if (labels.size() > kMaxLabelCount) {
    return MakeError(ErrorCode::kInvalidArgument, "at most {} labels are allowed, got {}",
                     kMaxLabelCount, labels.size());
  }
  const auto is_key_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("_-./").contains(character);
  };
  for (const auto& [key, value] : labels) {
    if (key.empty() || key.size() > kMaxLabelKeySize ||
        !std::ranges::all_of(key, is_key_character)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "label key {:?} must be 1 to {} characters from [A-Za-z0-9_./-]",
                       key.substr(0, kMaxLabelKeySize + 1), kMaxLabelKeySize);
    }
    if (value.size() > kMaxLabelValueSize || std::ranges::any_of(value, absl::ascii_iscntrl)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the value of label {} must have at most {} bytes and no control character",
                       key, kMaxLabelValueSize);
    }
  }
  return {};
}

Status ValidateSelector(const DatabaseSelector& selector) {
  if (!selector.prefix.empty()) RETURN_IF_ERROR(ValidateName("prefix", selector.prefix));
  if (!selector.region.empty()) RETURN_IF_ERROR(ValidateName("region", selector.region));
  return ValidateLabels(selector.labels);
}

struct ListingService::Batch {
  Future<Result<DatabaseListing>> listing;
  std::atomic<TimePoint> expiry_time = kNoDeadline;
};

struct ListingService::ReadAhead {
  ListingFilter filter;
  std::shared_ptr<Batch> batch;
  // Of the next page in `batch`.
  size_t offset = 0;
  // Null until the client has taken two pages of `batch`.
  std::shared_ptr<Batch> next_batch;
};

Result<DatabaseListing> ListingService::ListDatabases(const PageRequest& request) {
  RETURN_IF_ERROR(ValidateSelector(request.filter.selector));
  if (request.filter.month_index)
    RETURN_IF_ERROR(ValidateMonth(node_, *request.filter.month_index));
  ASSIGN_OR_RETURN(const Cursor cursor, ParseCursor(request.cursor));
  if (cursor.node_id.empty() || cursor.node_id == node_.GetLocalNode().id)
    return ReadLocalPage(request);
  // A load balancer spreads the requests of one listing over the nodes.
  for (const NodeStatus& peer : node_.membership.ListNodes()) {
    if (peer.node->id != cursor.node_id || !peer.IsServing()) continue;
    if (auto page = SendScanRequest<DatabaseListing>(node_, *peer.node, request)) return page;
  }
  return ReadLocalPage(request);
}

Result<std::string> ListingService::HandlePeerRequest(std::string_view message) {
  ASSIGN_OR_RETURN(const auto request, DeserializeValue<ScanRequest>(message, "scan request"));
  if (const auto* const page_request = std::get_if<PageRequest>(&request)) {
    ASSIGN_OR_RETURN(const DatabaseListing page, ReadLocalPage(*page_request));
    return SerializeValue(page);
  }
  ASSIGN_OR_RETURN(const auto statuses,
                   ReadStatuses(node_, catalog_, std::get<StatusRequest>(request)));
  return SerializeValue(statuses);
}

Result<DatabaseListing> ListingService::ReadLocalPage(const PageRequest& request) {
  ASSIGN_OR_RETURN(const Cursor cursor, ParseCursor(request.cursor));
  const size_t max_count = std::clamp<size_t>(request.max_count, 1, kMaxScanCount);
  const size_t batch_size = std::min(max_count * kPagesPerBatch, kMaxScanCount);
  std::shared_ptr<ReadAhead> state = TakeReadAhead(request);
  const bool is_continued = state != nullptr;
  if (!state) {
    // An older node would refuse the cursor of a read-ahead.
    const bool reads_ahead = !cursor.name.empty() && node_.GetFormatLevel() >= FormatLevel::kV4;
    state = std::make_shared<ReadAhead>(
        ReadAhead{request.filter,
                  StartBatch(request.filter, cursor.name, reads_ahead ? batch_size : max_count)});
  }
  Result<DatabaseListing>& batch = *state->batch->listing.WaitForValue();
  if (!batch) return std::unexpected(batch.error());
  if (is_continued && batch->next_cursor && !state->next_batch)
    state->next_batch = StartBatch(request.filter, *batch->next_cursor, batch_size);

  DatabaseListing page{.unreachable_regions = batch->unreachable_regions};
  for (; state->offset < batch->databases.size(); ++state->offset) {
    DatabaseStatus& status = batch->databases[state->offset];
    // A cursor cannot separate the databases of one name.
    if (page.databases.size() >= max_count && status.name != page.databases.back().name) {
      page.next_cursor = StoreReadAhead(page.databases.back().name, std::move(state));
      return page;
    }
    page.databases.push_back(std::move(status));
  }
  page.next_cursor = batch->next_cursor;
  if (page.next_cursor && state->next_batch) {
    page.next_cursor =
        StoreReadAhead(*page.next_cursor,
                       std::make_shared<ReadAhead>(ReadAhead{request.filter, state->next_batch}));
  }
  return page;
}

std::shared_ptr<ListingService::Batch> ListingService::StartBatch(const ListingFilter& filter,
                                                                  const std::string& start_after,
                                                                  size_t max_count) {
  auto batch = std::make_shared<Batch>();
  SpawnFiberOnAnyWorker([this, filter, start_after, max_count, batch] {
    Result<DatabaseListing> listing =
        ScanDatabases(node_, catalog_, filter, start_after, max_count);
    batch->expiry_time = GetTime() + kBatchLifetime;
    batch->listing.SetValue(std::move(listing));
  });
  return batch;
}

std::shared_ptr<ListingService::ReadAhead> ListingService::TakeReadAhead(
    const PageRequest& request) {
  const std::lock_guard lock(mutex_);
  auto entry = read_aheads_.extract(request.cursor);
  const bool is_usable = entry && entry.mapped()->filter == request.filter &&
                         GetTime() < entry.mapped()->batch->expiry_time.load();
  return is_usable ? std::move(entry.mapped()) : nullptr;
}

std::string ListingService::StoreReadAhead(const std::string& last_name,
                                           std::shared_ptr<ReadAhead> read_ahead) {
  std::string cursor =
      fmt::format("{}.{}.{:016x}", last_name, node_.GetLocalNode().id, GenerateRandom());
  const std::lock_guard lock(mutex_);
  if (read_aheads_.size() >= kMaxReadAheadCount) {
    read_aheads_.erase(std::ranges::min_element(read_aheads_, {}, [](const auto& entry) {
      return entry.second->batch->expiry_time.load();
    }));
  }
  read_aheads_.emplace(cursor, std::move(read_ahead));
  return cursor;
}

void ListingService::DropExpiredPages() {
  const std::lock_guard lock(mutex_);
  std::erase_if(read_aheads_, [](const auto& entry) {
    return entry.second->batch->expiry_time.load() <= GetTime();
  });
}

}  // namespace wakedb
