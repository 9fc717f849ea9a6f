#include "server/admin_endpoint.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/decimal.h"
#include "database/common/monthly_usage.h"
#include "http/url.h"
#include "runtime/sync.h"
#include "server/admin_json.h"
#include "server/json_writer.h"
#include "server/responses.h"
#include "server/text.h"

namespace wakedb {
namespace {

constexpr size_t kMaxBodySize = 16 * kKiB;
// Each update of a job stores its migration again.
constexpr size_t kMaxJobBodySize = 256 * kKiB;
constexpr uint64_t kDefaultListLimit = 100;
constexpr uint64_t kMaxListLimit = 1000;

// Every name on which the job acts starts with it.
const std::string& GetNamePrefix(const Job& job) {
  const auto* const purge = std::get_if<PurgeTask>(&job.task);
  return purge ? purge->target.name : std::get<FleetTask>(job.task).request.selector.prefix;
}

struct AdminRequest {
  HttpExchange& exchange;
  Administration& administration;
  Membership& membership;
  const Authenticator& authenticator;
  // The token is limited to the names that start with it.
  const std::string& name_prefix;
  std::string database_name;
  JobId job_id;
  QueryParameters parameters;

  // Call it for each name or prefix in the request.
  Status CheckName(std::string_view name) const {
    if (name.starts_with(name_prefix)) return {};
    return MakeError(ErrorCode::kPermissionDenied,
                     "the token is limited to names with the prefix {}, which {} lacks",
                     QuoteExcerpt(name_prefix), QuoteExcerpt(name));
  }

  // Fails as for an unknown id if the job can act outside the token's prefix.
  Result<Job> FindJob() const {
    ASSIGN_OR_RETURN(Job job, administration.InspectJob(job_id));
    if (CheckName(GetNamePrefix(job))) return job;
    return MakeError(ErrorCode::kNotFound, "job {} does not exist", job_id.ToString());
  }

  std::optional<std::string> FindParameter(std::string_view name) const {
    const auto entry = parameters.find(name);
    return entry == parameters.end() ? std::nullopt : std::optional(entry->second);
  }

  Result<std::optional<uint64_t>> FindIntegerParameter(std::string_view name,
                                                       uint64_t max_value) const {
    const std::optional<std::string> text = FindParameter(name);
    if (!text) return std::nullopt;
    const std::optional<uint64_t> value = ParseDecimal<uint64_t>(*text);
    if (value && *value >= 1 && *value <= max_value) return value;
    return MakeError(ErrorCode::kInvalidArgument, "{} must be an integer from 1 to {}, got {}",
                     name, max_value, QuoteExcerpt(*text));
  }

  Result<bool> GetBooleanParameter(std::string_view name, bool default_value) const {
    const std::optional<std::string> text = FindParameter(name);
    if (!text) return default_value;
    if (text == "true" || text == "false") return text == "true";
    return MakeError(ErrorCode::kInvalidArgument, "{} must be true or false, got {}", name,
                     QuoteExcerpt(*text));
  }

  Status ReadEmptyBody() const {
    ASSIGN_OR_RETURN(const std::string_view body, exchange.ReadBody(kMaxBodySize));
    return ParseEmptyBody(body);
  }

  // A request can wait in the socket of a paused node, so `cancellation_delay` must not apply.
  std::unique_ptr<Administration> BindClient(std::optional<DatabaseId> database_id = {}) const {
    return administration.BindConditions({exchange.GetDisconnectToken(), database_id});
  }

  Status SendDatabaseStatus(int http_status, const Result<DatabaseStatus>& status) const {
    if (!status) return std::unexpected(status.error());
    SendJsonResponse(exchange, http_status, FormatDatabaseStatus(*status));
    return {};
  }

  // Answers once a new token would be accepted. A restore from a backup revokes all tokens, and so
  // may an expiry or a job that has just deleted a database of that name.
  Status SendCreatedStatus(const Result<DatabaseStatus>& status) const {
    if (status) {
      if (const Duration delay = authenticator.GetReissueDelay(status->revocation_time); delay > 0s)
        SleepFor(delay);
    }
    return SendDatabaseStatus(201, status);
  }

  // Answers a revocation or deletion once a new token would be accepted.
  void SendRevocationReport(const std::optional<DatabaseStatus>& status,
                            const std::optional<std::vector<Job>>& jobs = {}) const {
    const std::string body =
        FormatRevocationReport(status, authenticator.FindMissedNotice(database_name), jobs);
    SleepFor(authenticator.GetReissueDelay(database_name));
    SendJsonResponse(exchange, 200, body);
  }
};

Status ListNodes(const AdminRequest& request) {
  if (!request.name_prefix.empty())
    return MakeError(ErrorCode::kPermissionDenied, "a token with a prefix cannot list the nodes");
  SendJsonResponse(request.exchange, 200, FormatNodeListing(request.membership.ListNodes()));
  return {};
}

Status SampleUsage(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const auto seconds, request.FindIntegerParameter("seconds", /*max_value=*/20));
  UsageSample sample =
      request.administration.SampleUsage(std::chrono::seconds(seconds.value_or(2)));
  std::erase_if(sample.usage_by_database,
                [&](const auto& entry) { return !request.CheckName(entry.first); });
  SendJsonResponse(request.exchange, 200, FormatUsageSample(sample));
  return {};
}

Status SendListing(const AdminRequest& request, std::optional<uint32_t> month_index) {
  ASSIGN_OR_RETURN(const auto limit, request.FindIntegerParameter("limit", kMaxListLimit));
  ListingFilter filter{
      {request.FindParameter("prefix").value_or(""), request.FindParameter("region").value_or("")},
      month_index};
  DatabaseSelector& selector = filter.selector;
  if (request.name_prefix.starts_with(selector.prefix)) selector.prefix = request.name_prefix;
  RETURN_IF_ERROR(request.CheckName(selector.prefix));
  if (const std::optional<std::string> label = request.FindParameter("label")) {
    const size_t separator = label->find(':');
    if (separator == std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "label must have the form KEY:VALUE, got {}",
                       QuoteExcerpt(*label));
    }
    selector.labels = {{label->substr(0, separator), label->substr(separator + 1)}};
  }
  ASSIGN_OR_RETURN(
      const DatabaseListing listing,
      request.administration.ListMatchingDatabases(
          filter, request.FindParameter("cursor").value_or(""), limit.value_or(kDefaultListLimit)));
  SendJsonResponse(request.exchange, 200, FormatDatabaseListing(listing, filter));
  return {};
}

Status ListDatabases(const AdminRequest& request) { return SendListing(request, std::nullopt); }

Status ListMonthlyUsage(const AdminRequest& request) {
  const std::optional<std::string> month = request.FindParameter("month");
  ASSIGN_OR_RETURN(const uint32_t month_index,
                   month ? ParseMonth(*month) : Result<uint32_t>(GetMonthIndex(GetWallTime())));
  return SendListing(request, month_index);
}

Status InspectDatabase(const AdminRequest& request) {
  return request.SendDatabaseStatus(200,
                                    request.administration.InspectDatabase(request.database_name));
}

Status CreateDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxBodySize));
  ASSIGN_OR_RETURN(const CreateDatabaseRequest parsed, ParseCreateBody(body));
  const auto& [settings, source, backup] = parsed;
  if (source) RETURN_IF_ERROR(request.CheckName(source->database_name));
  if (backup) {
    RETURN_IF_ERROR(request.CheckName(backup->database_name));
    return request.SendCreatedStatus(
        request.BindClient()->RestoreBackup(request.database_name, *backup, settings));
  }
  return request.SendCreatedStatus(
      source ? request.administration.ForkDatabase(request.database_name, *source, settings)
             : request.administration.CreateDatabase(request.database_name, settings));
}

Status UpdateDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxBodySize));
  ASSIGN_OR_RETURN(const DatabaseSettings settings, ParseUpdateBody(body));
  return request.SendDatabaseStatus(
      200, request.BindClient()->UpdateDatabase(request.database_name, settings));
}

Status RestoreDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxBodySize));
  ASSIGN_OR_RETURN(const ForkSource target, ParseRestoreBody(request.database_name, body));
  ASSIGN_OR_RETURN(const RestoreReport report, request.BindClient()->RestoreDatabase(target));
  SendJsonResponse(request.exchange, 200, FormatRestoreReport(request.database_name, report));
  return {};
}

Status RevokeTokens(const AdminRequest& request) {
  RETURN_IF_ERROR(request.ReadEmptyBody());
  ASSIGN_OR_RETURN(const DatabaseStatus status,
                   request.BindClient()->RevokeTokens(request.database_name));
  request.SendRevocationReport(status);
  return {};
}

Status DeleteDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const bool purges, request.GetBooleanParameter("purge", false));
  RETURN_IF_ERROR(request.ReadEmptyBody());
  ASSIGN_OR_RETURN(const auto database_id, ParseDatabaseId(request.FindParameter("id")));
  const auto administration = request.BindClient(database_id);
  std::optional<std::vector<Job>> jobs;
  const auto delete_database = [&]() -> Status {
    if (!purges) return administration->DeleteDatabase(request.database_name);
    ASSIGN_OR_RETURN(jobs, administration->DeleteAndPurgeDatabase(request.database_name));
    return {};
  };
  const Status deleted = delete_database();
  if (deleted.HasError(ErrorCode::kAlreadyExists)) {
    std::string body;
    AppendJsonError(body, "DELETE_PROTECTED", deleted.error().message);
    SendJsonResponse(request.exchange, 409, body);
    return {};
  }
  RETURN_IF_ERROR(deleted);
  request.SendRevocationReport(std::nullopt, jobs);
  return {};
}

// Calls `list_page` with the request's parameters, and removes the `entries` whose names are
// outside the token's prefix.
template <typename Listing, typename ListPage, typename Entry>
Result<Listing> ListPermittedEntries(const AdminRequest& request, ListPage list_page,
                                     std::vector<Entry> Listing::* entries) {
  ASSIGN_OR_RETURN(const auto limit, request.FindIntegerParameter("limit", kMaxListLimit));
  const std::string name = request.FindParameter("name").value_or("");
  if (!name.empty()) RETURN_IF_ERROR(request.CheckName(name));
  // A cursor is "<name>/<id>", so the names with the prefix follow the prefix itself.
  const std::string cursor =
      std::max(request.FindParameter("cursor").value_or(""), request.name_prefix);
  ASSIGN_OR_RETURN(Listing listing, std::invoke(list_page, request.administration, name, cursor,
                                                limit.value_or(kDefaultListLimit)));
  std::erase_if(listing.*entries,
                [&](const Entry& entry) { return !request.CheckName(entry.name); });
  if (listing.next_cursor && !request.CheckName(*listing.next_cursor)) listing.next_cursor.reset();
  return listing;
}

Status ListDeletedDatabases(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const DeletedDatabaseListing listing,
                   ListPermittedEntries(request, &Administration::ListDeletedDatabases,
                                        &DeletedDatabaseListing::databases));
  SendJsonResponse(request.exchange, 200, FormatDeletedDatabaseListing(listing));
  return {};
}

Status UndeleteDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxBodySize));
  ASSIGN_OR_RETURN(const UndeleteRequest parsed, ParseUndeleteBody(request.database_name, body));
  if (parsed.new_name) RETURN_IF_ERROR(request.CheckName(*parsed.new_name));
  return request.SendCreatedStatus(request.BindClient()->UndeleteDatabase(parsed));
}

Status PurgeDeletedDatabases(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxBodySize));
  ASSIGN_OR_RETURN(const std::optional<DatabaseId> database_id, ParsePurgeBody(body));
  ASSIGN_OR_RETURN(const auto jobs,
                   request.BindClient()->PurgeDeletedDatabases(request.database_name, database_id));
  SendJsonResponse(request.exchange, 200, FormatPurgeReport(jobs));
  return {};
}

Status ListBackups(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const bool probes_databases, request.GetBooleanParameter("probe", false));
  const auto list_page = [&](Administration& administration, const std::string& name,
                             const std::string& cursor, size_t max_count) {
    return administration.ListBackups(name, cursor, max_count, probes_databases);
  };
  ASSIGN_OR_RETURN(const BackupListing listing,
                   ListPermittedEntries(request, list_page, &BackupListing::backups));
  SendJsonResponse(request.exchange, 200, FormatBackupListing(listing, probes_databases));
  return {};
}

Status DeleteBackup(const AdminRequest& request) {
  RETURN_IF_ERROR(request.ReadEmptyBody());
  ASSIGN_OR_RETURN(const auto database_id, ParseDatabaseId(request.FindParameter("id")));
  // The name alone could select the backup of the database that has replaced the lost one.
  if (!database_id) return MakeError(ErrorCode::kInvalidArgument, "the parameter id is required");
  BackupDeletion deletion{request.database_name, *database_id, request.FindParameter("cluster")};
  ASSIGN_OR_RETURN(deletion.is_forced, request.GetBooleanParameter("force", false));
  ASSIGN_OR_RETURN(deletion.is_dry_run, request.GetBooleanParameter("dry_run", false));
  ASSIGN_OR_RETURN(const bool is_erased, request.BindClient()->DeleteBackup(deletion));
  SendJsonResponse(request.exchange, 200, fmt::format(R"({{"has_shared_layers":{}}})", !is_erased));
  return {};
}

Status ListJobs(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const auto limit, request.FindIntegerParameter("limit", kMaxListLimit));
  ASSIGN_OR_RETURN(JobListing listing,
                   request.administration.ListJobs(request.FindParameter("cursor").value_or(""),
                                                   limit.value_or(kDefaultListLimit)));
  std::erase_if(listing.jobs,
                [&](const Job& job) { return !request.CheckName(GetNamePrefix(job)); });
  SendJsonResponse(request.exchange, 200, FormatJobListing(listing));
  return {};
}

Status StartJob(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxJobBodySize));
  ASSIGN_OR_RETURN(FleetJobRequest parsed, ParseJobBody(body));
  RETURN_IF_ERROR(request.CheckName(parsed.selector.prefix));
  parsed.token_prefix = request.name_prefix;
  ASSIGN_OR_RETURN(const Job job, request.BindClient()->StartJob(parsed));
  SendJsonResponse(request.exchange, 201, FormatJob(job));
  return {};
}

Status CancelJob(const AdminRequest& request) {
  RETURN_IF_ERROR(request.ReadEmptyBody());
  RETURN_IF_ERROR(request.FindJob());
  ASSIGN_OR_RETURN(const Job job, request.administration.CancelJob(request.job_id));
  SendJsonResponse(request.exchange, 200, FormatJob(job));
  return {};
}

Status InspectJob(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const Job job, request.FindJob());
  SendJsonResponse(request.exchange, 200, FormatJob(job));
  return {};
}

Status SleepDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const std::string_view body, request.exchange.ReadBody(kMaxBodySize));
  ASSIGN_OR_RETURN(const CacheDrop cache_drop, ParseSleepBody(body));
  RETURN_IF_ERROR(request.administration.SleepDatabase(request.database_name, cache_drop));
  SendJsonResponse(request.exchange, 200, "{}");
  return {};
}

Status ImportDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const DatabaseSettings settings, ParseImportParameters(request.parameters));
  const ByteSource file = [&](std::span<char> buffer) {
    return request.exchange.ReadBodyChunk(buffer);
  };
  return request.SendCreatedStatus(
      request.administration.ImportDatabase(request.database_name, file, settings));
}

Status ExportDatabase(const AdminRequest& request) {
  ASSIGN_OR_RETURN(const bool is_raw, request.GetBooleanParameter("raw", false));
  bool is_streaming = false;
  // The whole-database checksum is verified after the last page. Holding back the last byte until
  // then makes a failed export a truncated response.
  std::string unsent;
  uint64_t content_length = 0;
  std::string token_text;
  // The head waits for the first bytes, so that an earlier failure gets its own status.
  const auto begin_response = [&]() -> Status {
    if (std::exchange(is_streaming, true)) return {};
    const HttpHeaderView headers[] = {{"Content-Type", "application/vnd.sqlite3"},
                                      {kCommitTokenHeader, token_text}};
    return request.exchange.BeginResponse(200, headers, content_length);
  };
  Status status = request.administration.ExportDatabase(
      request.database_name,
      [&](uint64_t size_bytes, const CommitToken& token) {
        content_length = size_bytes;
        token_text = token.ToString();
        return Status();
      },
      [&](std::string_view bytes) -> Status {
        RETURN_IF_ERROR(begin_response());
        unsent += bytes;
        if (unsent.size() <= 1) return {};
        RETURN_IF_ERROR(request.exchange.WriteResponseChunk({unsent.data(), unsent.size() - 1}));
        unsent.erase(0, unsent.size() - 1);
        return {};
      },
      is_raw);
  if (status) status = begin_response();
  if (!is_streaming) return status;
  if (status) status = request.exchange.WriteResponseChunk(unsent);
  if (status) status = request.exchange.FinishResponse();
  if (!status) {
    spdlog::warn("export_interrupted database={} error={}", request.database_name,
                 QuoteExcerpt(status.error().message));
  }
  return {};
}

Status VerifyDatabase(const AdminRequest& request) {
  RETURN_IF_ERROR(request.ReadEmptyBody());
  ASSIGN_OR_RETURN(const bool includes_history, request.GetBooleanParameter("history", true));
  ASSIGN_OR_RETURN(const VerificationReport report,
                   request.administration.VerifyDatabase(request.database_name, includes_history));
  SendJsonResponse(request.exchange, 200, FormatVerificationReport(report));
  return {};
}

struct Route {
  std::string_view method;
  // "*" stands for the database name or job id.
  std::string_view pattern;
  Status (*handler)(const AdminRequest&);
  std::array<std::string_view, 6> parameter_names;
};

constexpr Route kRoutes[] = {
    {"GET", "nodes", ListNodes},
    {"GET", "usage", SampleUsage, {"seconds"}},
    {"GET", "databases", ListDatabases, {"prefix", "region", "label", "cursor", "limit"}},
    {"GET",
     "monthly-usage",
     ListMonthlyUsage,
     {"month", "prefix", "region", "label", "cursor", "limit"}},
    {"GET", "databases/*", InspectDatabase},
    {"PUT", "databases/*", CreateDatabase},
    {"PATCH", "databases/*", UpdateDatabase},
    {"DELETE", "databases/*", DeleteDatabase, {"purge", "id"}},
    {"GET", "deleted-databases", ListDeletedDatabases, {"name", "cursor", "limit"}},
    {"POST", "databases/*/undelete", UndeleteDatabase},
    {"POST", "databases/*/purge", PurgeDeletedDatabases},
    {"POST", "databases/*/restore", RestoreDatabase},
    {"POST", "databases/*/revoke-tokens", RevokeTokens},
    {"POST", "databases/*/sleep", SleepDatabase},
    {"POST",
     "databases/*/import",
     ImportDatabase,
     {"primary_region", "max_size_bytes", "cache_policy", "transaction_mode", "settings"}},
    {"GET", "databases/*/export", ExportDatabase, {"raw"}},
    {"POST", "databases/*/verify", VerifyDatabase, {"history"}},
    {"GET", "backups", ListBackups, {"name", "cursor", "limit", "probe"}},
    {"DELETE", "databases/*/backup", DeleteBackup, {"id", "cluster", "force", "dry_run"}},
    {"GET", "jobs", ListJobs, {"cursor", "limit"}},
    {"POST", "jobs", StartJob},
    {"GET", "jobs/*", InspectJob},
    {"POST", "jobs/*/cancel", CancelJob},
};

Status CallHandler(const Route& route, AdminRequest& request) {
  ASSIGN_OR_RETURN(request.parameters, ParseQuery(request.exchange.GetRequest().query));
  for (const auto& [name, value] : request.parameters) {
    if (std::ranges::find(route.parameter_names, name) == route.parameter_names.end()) {
      return MakeError(ErrorCode::kInvalidArgument, "unknown query parameter {}",
                       QuoteExcerpt(name));
    }
  }
  // RFC 9110, section 13.1.1.
  if (FindHeader(request.exchange.GetRequest().headers, "If-Match").value_or("*") != "*") {
    return MakeError(ErrorCode::kPreconditionFailed,
                     "If-Match cannot hold: no resource has an ETag");
  }
  // The request may have waited in the socket of a paused node.
  RETURN_IF_ERROR(CheckNotCancelled(request.exchange.GetStopToken()));
  return route.handler(request);
}

}  // namespace

Status HandleAdminRequest(HttpExchange& exchange, std::string_view path,
                          Administration& administration, Membership& membership,
                          const Authenticator& authenticator, const std::string& name_prefix) {
  constexpr std::string_view kPrefix = "databases/";
  constexpr std::string_view kJobPrefix = "jobs/";
  AdminRequest request{exchange, administration, membership, authenticator, name_prefix};
  std::string pattern(path);
  if (path.starts_with(kPrefix)) {
    path.remove_prefix(kPrefix.size());
    request.database_name = path.substr(0, path.find('/'));
    RETURN_IF_ERROR(ValidateName("database", request.database_name));
    RETURN_IF_ERROR(request.CheckName(request.database_name));
    pattern.replace(kPrefix.size(), request.database_name.size(), "*");
  } else if (path.starts_with(kJobPrefix)) {
    path.remove_prefix(kJobPrefix.size());
    const std::string id_text(path.substr(0, path.find('/')));
    ASSIGN_OR_RETURN(const auto job_id, ParseDatabaseId(id_text));
    request.job_id = *job_id;
    pattern.replace(kJobPrefix.size(), id_text.size(), "*");
  }
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : kRoutes) {
    if (route.pattern != pattern) continue;
    if (route.method == exchange.GetRequest().method) return CallHandler(route, request);
    allowed_methods.push_back(route.method);
  }
  if (allowed_methods.empty()) {
    return MakeError(ErrorCode::kNotFound, "unknown path {}",
                     QuoteExcerpt(exchange.GetRequest().path));
  }
  SendMethodNotAllowed(exchange, fmt::to_string(fmt::join(allowed_methods, ", ")));
  return {};
}

}  // namespace wakedb
