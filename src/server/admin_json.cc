#include "server/admin_json.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "base/decimal.h"
#include "database/common/monthly_usage.h"
#include "runtime/time_slicer.h"
#include "server/settings_json.h"

namespace wakedb {
namespace {

constexpr std::string_view kJobKindNames[] = {"migrate", "patch", "delete", "purge"};
static_assert(std::size(kJobKindNames) == std::to_underlying(FleetJobKind::kMaxValue) + 1);

constexpr std::string_view kBackupStateNames[] = {"active", "copying", "disabled",
                                                  "region_not_allowed", "unknown"};
static_assert(std::size(kBackupStateNames) == std::to_underlying(BackupState::kMaxValue) + 1);

Result<ForkSource> ReadTargetCommit(const std::string& database_name, const Json& object) {
  std::optional<std::string> token;
  std::optional<std::string> timestamp;
  RETURN_IF_ERROR(ReadField(object, "token", token));
  RETURN_IF_ERROR(ReadField(object, "timestamp", timestamp));
  if (token && timestamp)
    return MakeError(ErrorCode::kInvalidArgument, R"(give at most one of "token" and "timestamp")");
  ForkSource source{.database_name = database_name};
  if (token) {
    ASSIGN_OR_RETURN(source.token, CommitToken::ParseText(*token));
  }
  if (timestamp) {
    ASSIGN_OR_RETURN(source.timestamp, ParseTimestamp(*timestamp));
  }
  return source;
}

Result<ForkSource> ReadForkSource(const Json& object) {
  RETURN_IF_ERROR(CheckFieldNames(object, "fork_from", {"database", "token", "timestamp"}));
  std::optional<std::string> database_name;
  RETURN_IF_ERROR(ReadField(object, "database", database_name));
  if (!database_name)
    return MakeError(ErrorCode::kInvalidArgument, R"(fork_from needs "database")");
  RETURN_IF_ERROR(ValidateName("database", *database_name));
  return ReadTargetCommit(*database_name, object);
}

Result<std::optional<DatabaseId>> ReadDatabaseId(const Json& object) {
  std::optional<std::string> text;
  RETURN_IF_ERROR(ReadField(object, "id", text));
  return ParseDatabaseId(text);
}

Result<BackupSelection> ReadBackupSelection(const Json& object) {
  RETURN_IF_ERROR(CheckFieldNames(object, "from_backup", {"database", "id", "timestamp"}));
  std::optional<std::string> database_name;
  RETURN_IF_ERROR(ReadField(object, "database", database_name));
  if (!database_name)
    return MakeError(ErrorCode::kInvalidArgument, R"(from_backup needs "database")");
  RETURN_IF_ERROR(ValidateName("database", *database_name));
  ASSIGN_OR_RETURN(const auto database_id, ReadDatabaseId(object));
  ASSIGN_OR_RETURN(const ForkSource target, ReadTargetCommit(*database_name, object));
  return BackupSelection{*database_name, database_id, target.timestamp};
}

OrderedJson ConvertToJson(const std::optional<std::string>& text) {
  return text ? OrderedJson(*text) : OrderedJson();
}

OrderedJson ConvertToJson(const Usage& usage) {
  OrderedJson object;
  for (const auto& [name, counter] : kUsageCounters) object[name] = usage.*counter;
  return object;
}

OrderedJson ConvertToJson(const BackupStatus& backup) {
  return {{"state", kBackupStateNames[std::to_underlying(backup.state)]},
          {"token", backup.token ? OrderedJson(backup.token->ToString()) : OrderedJson()},
          {"lag_ms", backup.lag ? OrderedJson(ToMilliseconds(*backup.lag)) : OrderedJson()},
          {"restore_pending", backup.is_restore_pending}};
}

// The fields that a manifest has.
OrderedJson DescribeStoredStatus(const DatabaseStatus& status) {
  OrderedJson object = {
      {"name", status.name},
      {"id", status.token.database_id.ToString()},
      {"state", status.owner_node_id ? "awake" : "sleeping"},
      {"primary_region", status.primary_region},
      {"data_region", status.data_region},
      {"owner", ConvertToJson(status.owner_node_id)},
      {"epoch", status.epoch.GetValue()},
      {"token", status.has_current_token ? OrderedJson(status.token.ToString()) : OrderedJson()},
      {"page_size", status.page_size},
      {"size_bytes", status.size_bytes},
      {"max_size_bytes", status.max_size_bytes},
      {"layer_count", status.layer_count},
      {"layer_bytes", status.layer_bytes},
      {"tokens_revoked_at", FormatTimestamp(status.revocation_time)},
      {"usage", ConvertToJson(status.usage)}};
  AddSettings(status, object);
  return object;
}

OrderedJson DescribeMonthlyUsage(const DatabaseStatus& status) {
  const bool is_damaged = status.token.database_id == DatabaseId();
  return {{"name", status.name},
          {"id", status.token.database_id.ToString()},
          {"primary_region", status.primary_region},
          {"labels", FormatLabels(status.policy.labels)},
          {"deleted_at", FormatTimestamp(status.deletion_time)},
          {"usage", is_damaged ? OrderedJson() : ConvertToJson(status.usage)}};
}

OrderedJson ConvertToJson(const DatabaseStatus& status) {
  OrderedJson replicas = OrderedJson::array();
  for (const ReplicaStatus& replica : status.replicas) {
    replicas.push_back({{"node", replica.node_id},
                        {"region", replica.region},
                        {"applied_token", replica.applied_token.ToString()},
                        {"lag_ms", ToMilliseconds(replica.lag)}});
  }
  OrderedJson object = DescribeStoredStatus(status);
  object["cached_bytes"] = status.cached_bytes;
  object["log_tail_bytes"] = status.log_tail_bytes;
  object["replicas"] = std::move(replicas);
  return object;
}

const char* DescribePhase(const PurgeTask& task) {
  if (task.erasure_time == WallTime()) return "erasing";
  return task.fork_count == 0 ? "grace_period" : "separating_forks";
}

OrderedJson DescribeTask(const PurgeTask& task) {
  OrderedJson storage_ids = OrderedJson::array();
  for (const StorageLocation& location : task.locations)
    storage_ids.push_back(location.storage_id.ToString());
  return {{"kind", "purge"},
          {"phase", DescribePhase(task)},
          {"database", task.target.name},
          {"database_id", task.target.database_id.ToString()},
          {"fork_count", task.fork_count},
          {"storage_ids", std::move(storage_ids)},
          {"absent_nodes", task.absent_node_ids}};
}

OrderedJson DescribeTask(const FleetTask& task) {
  constexpr const char* kPhaseNames[] = {"selecting", "selecting", "running", "waiting_for_purges"};
  static_assert(std::size(kPhaseNames) == std::to_underlying(FleetPhase::kMaxValue) + 1);
  const FleetJobRequest& request = task.request;
  OrderedJson failures = OrderedJson::array();
  for (const auto& [name, error] : task.failures)
    failures.push_back({{"database", name}, {"error", error}});
  OrderedJson fields = {{"kind", kJobKindNames[std::to_underlying(request.kind)]},
                        {"phase", kPhaseNames[std::to_underlying(task.position.phase)]},
                        {"selector", FormatSelector(request.selector)},
                        {"dry_run", request.is_dry_run},
                        {"concurrency", request.concurrency},
                        {"failures", std::move(failures)}};
  if (request.kind == FleetJobKind::kMigrate) fields["migration_name"] = request.migration.name;
  if (request.is_dry_run) fields["databases"] = task.selected_names;
  return fields;
}

OrderedJson ConvertToJson(const Job& job) {
  constexpr const char* kStateNames[] = {"running", "succeeded", "failed", "cancelled"};
  static_assert(std::size(kStateNames) == std::to_underlying(JobState::kMaxValue) + 1);
  OrderedJson fields = {
      {"id", job.id.ToString()},
      {"state", kStateNames[std::to_underlying(job.state)]},
      {"total_count", job.total_count},
      {"done_count", job.done_count},
      {"failed_count", job.failed_count},
      {"created_at", FormatTimestamp(job.creation_time)},
      {"next_step_at", FormatTimestamp(job.IsRunning() ? job.due_time : WallTime())},
      {"ended_at", FormatTimestamp(job.IsRunning() ? WallTime() : job.due_time)},
      {"last_error", job.last_error.empty() ? OrderedJson() : OrderedJson(job.last_error)}};
  fields.update(std::visit([](const auto& task) { return DescribeTask(task); }, job.task));
  if (!job.IsRunning()) fields["phase"] = nullptr;
  return fields;
}

OrderedJson ConvertToJson(const std::vector<Job>& jobs) {
  OrderedJson entries = OrderedJson::array();
  for (const Job& job : jobs) entries.push_back(ConvertToJson(job));
  return entries;
}

std::string FormatJson(const OrderedJson& json) {
  return json.dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
}

}  // namespace

Result<std::optional<DatabaseId>> ParseDatabaseId(const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  if (const std::optional<DatabaseId> database_id = DatabaseId::ParseHex(*text)) return database_id;
  return MakeError(ErrorCode::kInvalidArgument, "id {} must be 32 lowercase hexadecimal digits",
                   QuoteExcerpt(*text));
}

Result<uint32_t> ParseMonth(const std::string& text) {
  absl::Time time;
  if (text.size() == std::size("2030-01") - 1 && absl::ParseTime("%E4Y-%m", text, &time, nullptr))
    return GetMonthIndex(WallTime(std::chrono::microseconds(absl::ToUnixMicros(time))));
  return MakeError(ErrorCode::kInvalidArgument, "month must have the form 2030-01, got {}",
                   QuoteExcerpt(text));
}

Result<DatabaseSettings> ParseImportParameters(const QueryParameters& parameters) {
  Json object = Json::object();
  if (const auto all = parameters.find("settings"); all != parameters.end())
    RETURN_IF_ERROR(ParseBody(all->second, ListSettingNames(), object));
  for (const auto& [name, text] : parameters) {
    if (name == "max_size_bytes") {
      const std::optional<uint64_t> size_bytes = ParseDecimal<uint64_t>(text);
      if (size_bytes.value_or(0) == 0) {
        return MakeError(ErrorCode::kInvalidArgument, "{} must be an integer from 1 to {}, got {}",
                         name, UINT64_MAX, QuoteExcerpt(text));
      }
      object[name] = size_bytes.value_or(0);
    } else if (name != "settings") {
      object[name] = text;
    }
  }
  return ReadSettings(object);
}

Result<CreateDatabaseRequest> ParseCreateBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(body, ListSettingNames({"fork_from", "from_backup"}), object));
  CreateDatabaseRequest request;
  ASSIGN_OR_RETURN(request.settings, ReadSettings(object));
  if (const Json& source = object["fork_from"]; !source.is_null()) {
    ASSIGN_OR_RETURN(request.fork_source, ReadForkSource(source));
  }
  if (const Json& backup = object["from_backup"]; !backup.is_null()) {
    ASSIGN_OR_RETURN(request.backup, ReadBackupSelection(backup));
  }
  if (request.fork_source && request.backup) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(give at most one of "fork_from" and "from_backup")");
  }
  return request;
}

Result<DatabaseSettings> ParseUpdateBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(body, ListSettingNames(), object));
  return ReadSettings(object);
}

Result<CacheDrop> ParseSleepBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(body, {"drop_cache"}, object));
  const Json& field = object["drop_cache"];
  if (field.is_null()) return CacheDrop::kNone;
  if (field.is_boolean()) return field.get<bool>() ? CacheDrop::kAll : CacheDrop::kNone;
  if (field == "memory") return CacheDrop::kMemory;
  return MakeError(ErrorCode::kInvalidArgument,
                   R"(field "drop_cache" must be a boolean or "memory")");
}

Result<ForkSource> ParseRestoreBody(const std::string& database_name, std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(body, {"token", "timestamp"}, object));
  return ReadTargetCommit(database_name, object);
}

Result<UndeleteRequest> ParseUndeleteBody(const std::string& database_name, std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(body, {"id", "new_name", "token", "timestamp"}, object));
  UndeleteRequest request;
  ASSIGN_OR_RETURN(request.source, ReadTargetCommit(database_name, object));
  ASSIGN_OR_RETURN(request.database_id, ReadDatabaseId(object));
  RETURN_IF_ERROR(ReadField(object, "new_name", request.new_name));
  if (!request.database_id && request.source.token)
    request.database_id = request.source.token->database_id;
  return request;
}

Result<std::optional<DatabaseId>> ParsePurgeBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(body, {"id"}, object));
  return ReadDatabaseId(object);
}

Result<FleetJobRequest> ParseJobBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(
      body, {"kind", "selector", "migration", "settings", "dry_run", "concurrency"}, object));
  std::string kind;
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "kind", kind));
  FleetJobRequest request;
  ASSIGN_OR_RETURN(request.kind, ParseEnumName<FleetJobKind>("kind", kJobKindNames, kind));
  ASSIGN_OR_RETURN(request.selector, ReadSelector(object["selector"]));
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "dry_run", request.is_dry_run));
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "concurrency", request.concurrency));
  const Json& migration = object["migration"];
  const Json& settings = object["settings"];
  if ((!migration.is_null() && request.kind != FleetJobKind::kMigrate) ||
      (!settings.is_null() && request.kind != FleetJobKind::kPatch)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"("migration" is only for kind migrate, and "settings" for kind patch)");
  }
  if (request.kind == FleetJobKind::kMigrate) {
    RETURN_IF_ERROR(CheckFieldNames(migration, "migration", {"name", "sql"}));
    RETURN_IF_ERROR(ReadFieldOrDefault(migration, "name", request.migration.name));
    RETURN_IF_ERROR(ReadFieldOrDefault(migration, "sql", request.migration.sql));
  } else if (request.kind == FleetJobKind::kPatch) {
    RETURN_IF_ERROR(CheckFieldNames(settings, "settings", ListSettingNames()));
    ASSIGN_OR_RETURN(request.settings, ReadSettings(settings));
  }
  return request;
}

Status ParseEmptyBody(std::string_view body) {
  Json object;
  return ParseBody(body, {}, object);
}

std::string FormatDatabaseStatus(const DatabaseStatus& status) {
  OrderedJson fields = ConvertToJson(status);
  if (status.backup) fields["backup_status"] = ConvertToJson(*status.backup);
  if (const std::optional<RestoredCommit>& commit = status.restored_commit) {
    fields["restored_token"] = commit->token.ToString();
    fields["restored_commit_at"] = FormatTimestamp(commit->commit_time);
  }
  return FormatJson(fields);
}

std::string FormatRevocationReport(const std::optional<DatabaseStatus>& status,
                                   const std::optional<MissedNotice>& missed_notice,
                                   const std::optional<std::vector<Job>>& jobs) {
  OrderedJson report = status ? ConvertToJson(*status) : OrderedJson::object();
  if (jobs) report["jobs"] = ConvertToJson(*jobs);
  if (missed_notice) {
    report["unreached_nodes"] = missed_notice->node_ids;
    report["revocation_effective_at"] = FormatTimestamp(missed_notice->effective_time);
  }
  return FormatJson(report);
}

std::string FormatDatabaseListing(const DatabaseListing& listing, const ListingFilter& filter) {
  std::string page = R"({"databases":[)";
  // A full page takes tens of milliseconds.
  for (TimeSlicer slicer; const DatabaseStatus& status : listing.databases) {
    if (!page.ends_with('[')) page += ',';
    page += FormatJson(filter.month_index ? DescribeMonthlyUsage(status)
                                          : DescribeStoredStatus(status));
    slicer.YieldIfDue();
  }
  page += R"(],"next_cursor":)" + FormatJson(ConvertToJson(listing.next_cursor));
  if (!listing.unreachable_regions.empty())
    page += R"(,"unreachable_regions":)" + FormatJson(listing.unreachable_regions);
  return page + '}';
}

std::string FormatDeletedDatabaseListing(const DeletedDatabaseListing& listing) {
  OrderedJson databases = OrderedJson::array();
  for (const DeletedDatabaseStatus& status : listing.databases) {
    databases.push_back({{"name", status.name},
                         {"id", status.token.database_id.ToString()},
                         {"primary_region", status.primary_region},
                         {"token", status.token.ToString()},
                         {"size_bytes", status.size_bytes},
                         {"labels", FormatLabels(status.labels)},
                         {"deleted_at", FormatTimestamp(status.deletion_time)},
                         {"restorable_until", FormatTimestamp(status.expiry_time)}});
  }
  return FormatJson(
      {{"databases", std::move(databases)}, {"next_cursor", ConvertToJson(listing.next_cursor)}});
}

std::string FormatBackupListing(const BackupListing& listing, bool has_probes) {
  OrderedJson backups = OrderedJson::array();
  for (const BackupDescription& backup : listing.backups) {
    backups.push_back({{"name", backup.name},
                       {"id", backup.database_id.ToString()},
                       {"primary_region", backup.primary_region},
                       {"state", kBackupStateNames[std::to_underlying(backup.state)]},
                       {"size_bytes", backup.size_bytes},
                       {"created_at", FormatTimestamp(backup.creation_time)},
                       {"deleted_at", FormatTimestamp(backup.deletion_time)},
                       {"data_region", backup.data_region},
                       {"cluster", backup.cluster.FormatId()},
                       {"cluster_store", backup.cluster.store_url},
                       {"local", backup.is_local}});
    if (has_probes) backups.back()["unavailable_regions"] = backup.unavailable_regions;
  }
  return FormatJson(
      {{"backups", std::move(backups)}, {"next_cursor", ConvertToJson(listing.next_cursor)}});
}

std::string FormatJob(const Job& job) { return FormatJson(ConvertToJson(job)); }

std::string FormatJobListing(const JobListing& listing) {
  return FormatJson(
      {{"jobs", ConvertToJson(listing.jobs)}, {"next_cursor", ConvertToJson(listing.next_cursor)}});
}

std::string FormatPurgeReport(const std::vector<Job>& jobs) {
  return FormatJson({{"jobs", ConvertToJson(jobs)}});
}

std::string FormatUsageSample(const UsageSample& sample) {
  OrderedJson databases = OrderedJson::array();
  for (const auto& [name, usage] : sample.usage_by_database)
    databases.push_back({{"name", name}, {"usage", ConvertToJson(usage)}});
  return FormatJson(
      {{"databases", std::move(databases)}, {"missing_nodes", sample.missing_node_ids}});
}

std::string FormatRestoreReport(const std::string& database_name, const RestoreReport& report) {
  return FormatJson({{"name", database_name},
                     {"token", report.token.ToString()},
                     {"restored_token", report.restored_token.ToString()},
                     {"previous_token", report.previous_token.ToString()}});
}

std::string FormatVerificationReport(const VerificationReport& report) {
  return Json{{"name", report.status.name},
              {"token", report.status.token.ToString()},
              {"size_bytes", report.status.size_bytes},
              {"damaged_wake_packs", report.damaged_pack_keys}}
      .dump();
}

std::string FormatNodeListing(std::span<const NodeStatus> nodes) {
  constexpr const char* kStateNames[] = {"active", "draining", "down"};
  static_assert(std::size(kStateNames) == std::to_underlying(NodeState::kMaxValue) + 1);
  OrderedJson entries = OrderedJson::array();
  for (const NodeStatus& status : nodes) {
    entries.push_back({{"id", status.node->id},
                       {"region", status.node->region},
                       {"url", status.node->url},
                       {"peer_address", status.node->peer_address.ToString()},
                       {"state", kStateNames[std::to_underlying(status.state)]},
                       {"has_resigned", status.has_resigned}});
  }
  return FormatJson({{"nodes", std::move(entries)}});
}

}  // namespace wakedb
