#pragma once

// The JSON bodies of the administration API.

#include "cluster/membership.h"
#include "database/api/administration.h"
#include "database/common/revocation_tracker.h"
#include "http/url.h"

namespace wakedb {

struct CreateDatabaseRequest {
  DatabaseSettings settings;
  std::optional<ForkSource> fork_source;
  std::optional<BackupSelection> backup;
};

// An empty body stands for {}. An unknown or mistyped field is an error that names it.
Result<CreateDatabaseRequest> ParseCreateBody(std::string_view body);
Result<DatabaseSettings> ParseUpdateBody(std::string_view body);
// Returns the value of "drop_cache".
Result<CacheDrop> ParseSleepBody(std::string_view body);
Result<ForkSource> ParseRestoreBody(const std::string& database_name, std::string_view body);
Result<UndeleteRequest> ParseUndeleteBody(const std::string& database_name, std::string_view body);
// Returns the value of "id".
Result<std::optional<DatabaseId>> ParsePurgeBody(std::string_view body);
Result<FleetJobRequest> ParseJobBody(std::string_view body);
Status ParseEmptyBody(std::string_view body);
Result<std::optional<DatabaseId>> ParseDatabaseId(const std::optional<std::string>& text);

// Returns the UsageMonth::month_index of a text such as "2030-01".
Result<uint32_t> ParseMonth(const std::string& text);
// Each parameter is a setting, or "settings" with a JSON object of them.
Result<DatabaseSettings> ParseImportParameters(const QueryParameters& parameters);

std::string FormatDatabaseStatus(const DatabaseStatus& status);
// The fields of `status`, and when the revocation takes effect on the nodes that it missed.
std::string FormatRevocationReport(const std::optional<DatabaseStatus>& status,
                                   const std::optional<MissedNotice>& missed_notice,
                                   const std::optional<std::vector<Job>>& jobs);
std::string FormatDatabaseListing(const DatabaseListing& listing, const ListingFilter& filter);
std::string FormatDeletedDatabaseListing(const DeletedDatabaseListing& listing);
std::string FormatBackupListing(const BackupListing& listing, bool has_probes);
std::string FormatJob(const Job& job);
std::string FormatJobListing(const JobListing& listing);
std::string FormatPurgeReport(const std::vector<Job>& jobs);
std::string FormatUsageSample(const UsageSample& sample);
std::string FormatRestoreReport(const std::string& database_name, const RestoreReport& report);
std::string FormatVerificationReport(const VerificationReport& report);
std::string FormatNodeListing(std::span<const NodeStatus> nodes);

}  // namespace wakedb
