#include "server/admin_json.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "server/json_writer.h"

namespace wakedb {
namespace {

using Json = nlohmann::json;
using OrderedJson = nlohmann::ordered_json;
using FieldNames = std::initializer_list<std::string_view>;

constexpr std::string_view kJobKindNames[] = {"migrate", "patch", "delete", "purge"};
static_assert(std::size(kJobKindNames) == std::to_underlying(FleetJobKind::kMaxValue) + 1);

constexpr std::string_view kCachePolicyNames[] = {"auto", "always", "never"};
static_assert(std::size(kCachePolicyNames) ==
              std::to_underlying(DatabaseCachePolicy::kMaxValue) + 1);

constexpr std::string_view kTransactionModeNames[] = {"locking", "concurrent"};
static_assert(std::size(kTransactionModeNames) ==
              std::to_underlying(TransactionMode::kMaxValue) + 1);

template <typename Enum>
Result<Enum> ParseEnumName(std::string_view field_name, std::span<const std::string_view> names,
                           std::string_view text) {
  const auto name = std::ranges::find(names, text);
  if (name != names.end()) return static_cast<Enum>(name - names.begin());
  return MakeError(ErrorCode::kInvalidArgument, "{} must be one of {}, got {}", field_name,
                   fmt::join(names, ", "), QuoteExcerpt(text));
}

Status CheckFieldNames(const Json& object, std::string_view description, FieldNames known_names) {
  if (!object.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must be a JSON object", description);
  }
  for (const auto& field : object.items()) {
    if (std::ranges::find(known_names, field.key()) != known_names.end()) continue;
    return MakeError(
        ErrorCode::kInvalidArgument, "unknown field {} in {}: expected {}",
        QuoteExcerpt(field.key()), description,
        std::empty(known_names) ? "no field" : fmt::to_string(fmt::join(known_names, ", ")));
  }
  return {};
}

Status ParseBody(std::string_view body, FieldNames known_names, Json& object) {
  try {
    object = Json::parse(body.empty() ? "{}" : body);
  } catch (const Json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "the body is not JSON: {}", error.what());
  }
  return CheckFieldNames(object, "the body", known_names);
}

// Leaves `value` empty if the field is absent or null.
template <typename T>
Status ReadField(const Json& object, const char* name, std::optional<T>& value) {
  const auto field = object.find(name);
  if (field == object.end() || field->is_null()) return {};
  const Json example = T{};
  if (field->type() != example.type()) {
    return MakeError(ErrorCode::kInvalidArgument, "field \"{}\" must be a {}", name,
                     example.is_number() ? "non-negative integer" : example.type_name());
  }
  value = field->get<T>();
  return {};
}

Result<DatabaseSettings> ReadSettings(const Json& object) {
  DatabaseSettings settings;
  RETURN_IF_ERROR(ReadField(object, "primary_region", settings.primary_region));
  RETURN_IF_ERROR(ReadField(object, "max_size_bytes", settings.max_size_bytes));
  std::optional<std::string> cache_policy;
  RETURN_IF_ERROR(ReadField(object, "cache_policy", cache_policy));
  ASSIGN_OR_RETURN(settings.cache_policy, ParseCachePolicy(cache_policy));
  std::optional<std::string> transaction_mode;
  RETURN_IF_ERROR(ReadField(object, "transaction_mode", transaction_mode));
  ASSIGN_OR_RETURN(settings.transaction_mode, ParseTransactionMode(transaction_mode));
  if (settings.primary_region) RETURN_IF_ERROR(ValidateName("region", *settings.primary_region));
  return settings;
}

Result<WallTime> ParseTimestamp(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "timestamp {} must be RFC 3339 with a time zone, such as 2030-01-31T08:00:00Z",
                     QuoteExcerpt(text));
  }
  return WallTime(std::chrono::microseconds(absl::ToUnixMicros(time)));
}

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

// Keeps `value` if the field is absent or null.
template <typename T>
Status ReadFieldOrDefault(const Json& object, const char* name, T& value) {
  std::optional<T> field;
  RETURN_IF_ERROR(ReadField(object, name, field));
  if (field) value = *std::move(field);
  return {};
}

Result<DatabaseSelector> ReadJobSelector(const Json& object) {
  RETURN_IF_ERROR(CheckFieldNames(object, "selector", {"prefix", "region"}));
  DatabaseSelector selector;
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "prefix", selector.prefix));
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "region", selector.region));
  // An empty variable in a script must not widen the selection.
  for (const auto& field : object.items()) {
    if (!field.value().is_null() && !field.value().get<std::string>().empty()) continue;
    return MakeError(ErrorCode::kInvalidArgument, "field \"{}\" of the selector is empty",
                     field.key());
  }
  return selector;
}

// Zero becomes null.
OrderedJson ConvertToJson(WallTime time) {
  if (time == WallTime()) return {};
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                          absl::FromUnixMicros(time.time_since_epoch() / 1us), absl::UTCTimeZone());
}

OrderedJson ConvertToJson(const std::optional<std::string>& text) {
  return text ? OrderedJson(*text) : OrderedJson();
}

OrderedJson ConvertToJson(const Usage& usage) {
  OrderedJson object;
  for (const auto& [name, counter] : kUsageCounters) object[name] = usage.*counter;
  return object;
}

OrderedJson ConvertToJson(const DatabaseStatus& status) {
  OrderedJson replicas = OrderedJson::array();
  for (const ReplicaStatus& replica : status.replicas) {
    replicas.push_back({{"node", replica.node_id},
                        {"region", replica.region},
                        {"applied_token", replica.applied_token.ToString()},
                        {"lag_ms", ToMilliseconds(replica.lag)}});
  }
  return {
      {"name", status.name},
      {"id", status.token.database_id.ToString()},
      {"state", status.owner_node_id ? "awake" : "sleeping"},
      {"primary_region", status.primary_region},
      {"data_region", status.data_region},
      {"owner", ConvertToJson(status.owner_node_id)},
      {"epoch", status.epoch},
      {"token", status.has_current_token ? OrderedJson(status.token.ToString()) : OrderedJson()},
      {"page_size", status.page_size},
      {"size_bytes", status.size_bytes},
      {"max_size_bytes", status.max_size_bytes},
      {"layer_count", status.layer_count},
      {"layer_bytes", status.layer_bytes},
      {"cache_policy", kCachePolicyNames[std::to_underlying(status.cache_policy)]},
      {"transaction_mode", kTransactionModeNames[std::to_underlying(status.transaction_mode)]},
      {"cached_bytes", status.cached_bytes},
      {"tokens_revoked_at", ConvertToJson(status.revocation_time)},
      {"log_tail_bytes", status.log_tail_bytes},
      {"usage", ConvertToJson(status.usage)},
      {"replicas", std::move(replicas)}};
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
  OrderedJson selector = OrderedJson::object();
  if (!request.selector.prefix.empty()) selector["prefix"] = request.selector.prefix;
  if (!request.selector.region.empty()) selector["region"] = request.selector.region;
  OrderedJson failures = OrderedJson::array();
  for (const auto& [name, error] : task.failures)
    failures.push_back({{"database", name}, {"error", error}});
  OrderedJson fields = {{"kind", kJobKindNames[std::to_underlying(request.kind)]},
                        {"phase", kPhaseNames[std::to_underlying(task.position.phase)]},
                        {"selector", std::move(selector)},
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
      {"created_at", ConvertToJson(job.creation_time)},
      {"next_step_at", ConvertToJson(job.IsRunning() ? job.due_time : WallTime())},
      {"ended_at", ConvertToJson(job.IsRunning() ? WallTime() : job.due_time)},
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

Result<std::optional<DatabaseCachePolicy>> ParseCachePolicy(
    const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  ASSIGN_OR_RETURN(const auto policy,
                   ParseEnumName<DatabaseCachePolicy>("cache_policy", kCachePolicyNames, *text));
  return policy;
}

Result<std::optional<TransactionMode>> ParseTransactionMode(
    const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  return ParseEnumName<TransactionMode>("transaction_mode", kTransactionModeNames, *text);
}

Result<CreateDatabaseRequest> ParseCreateBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(
      body, {"primary_region", "max_size_bytes", "cache_policy", "transaction_mode", "fork_from"},
      object));
  CreateDatabaseRequest request;
  ASSIGN_OR_RETURN(request.settings, ReadSettings(object));
  if (const Json& source = object["fork_from"]; !source.is_null()) {
    ASSIGN_OR_RETURN(request.fork_source, ReadForkSource(source));
  }
  return request;
}

Result<DatabaseSettings> ParseUpdateBody(std::string_view body) {
  Json object;
  RETURN_IF_ERROR(ParseBody(
      body, {"primary_region", "max_size_bytes", "cache_policy", "transaction_mode"}, object));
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
  ASSIGN_OR_RETURN(request.selector, ReadJobSelector(object["selector"]));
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
    RETURN_IF_ERROR(
        CheckFieldNames(settings, "settings",
                        {"primary_region", "max_size_bytes", "cache_policy", "transaction_mode"}));
    ASSIGN_OR_RETURN(request.settings, ReadSettings(settings));
  }
  return request;
}

Status ParseEmptyBody(std::string_view body) {
  Json object;
  return ParseBody(body, {}, object);
}

std::string FormatDatabaseStatus(const DatabaseStatus& status) {
  return FormatJson(ConvertToJson(status));
}

std::string FormatRevocationReport(const std::optional<DatabaseStatus>& status,
                                   const std::optional<MissedNotice>& missed_notice,
                                   const std::optional<std::vector<Job>>& jobs) {
  OrderedJson report = status ? ConvertToJson(*status) : OrderedJson::object();
  if (jobs) report["jobs"] = ConvertToJson(*jobs);
  if (missed_notice) {
    report["unreached_nodes"] = missed_notice->node_ids;
    report["revocation_effective_at"] = ConvertToJson(missed_notice->effective_time);
  }
  return FormatJson(report);
}

std::string FormatDatabaseListing(const DatabaseListing& listing) {
  OrderedJson databases = OrderedJson::array();
  for (const DatabaseStatus& status : listing.databases) {
    OrderedJson& database = databases.emplace_back(ConvertToJson(status));
    // A listing reads manifests only, which do not have these.
    database.erase("cached_bytes");
    database.erase("log_tail_bytes");
    database.erase("replicas");
  }
  OrderedJson page = {{"databases", std::move(databases)},
                      {"next_cursor", ConvertToJson(listing.next_cursor)}};
  if (!listing.unreachable_regions.empty())
    page["unreachable_regions"] = listing.unreachable_regions;
  return FormatJson(page);
}

std::string FormatDeletedDatabaseListing(const DeletedDatabaseListing& listing) {
  OrderedJson databases = OrderedJson::array();
  for (const DeletedDatabaseStatus& status : listing.databases) {
    databases.push_back({{"name", status.name},
                         {"id", status.token.database_id.ToString()},
                         {"primary_region", status.primary_region},
                         {"token", status.token.ToString()},
                         {"size_bytes", status.size_bytes},
                         {"deleted_at", ConvertToJson(status.deletion_time)},
                         {"restorable_until", ConvertToJson(status.expiry_time)}});
  }
  return FormatJson(
      {{"databases", std::move(databases)}, {"next_cursor", ConvertToJson(listing.next_cursor)}});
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
