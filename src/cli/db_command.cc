#include <absl/strings/ascii.h>
#include <sqlite3.h>
#include <unistd.h>

#include <iostream>

#include "cli/client/import_source.h"
#include "cli/client/node_client.h"
#include "cli/client/terminal_output.h"
#include "cli/commands.h"
#include "cli/database_flags.h"
#include "runtime/runtime.h"
#include "storage/usage.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

constexpr std::string_view kDatabasesPath = "/admin/v1/databases";

// The options of all subcommands.
struct DbOptions {
  std::string name;
  std::string region;
  Json settings = Json::object();
  Json selector = Json::object();
  std::optional<std::string> month;
  std::string source_name;
  // Optional, so that an empty value is an error and not a fork of the current state.
  std::optional<std::string> commit_token;
  std::optional<std::string> timestamp;
  std::optional<std::string> database_id;
  std::optional<std::string> new_name;
  std::string file_path;
  DumpOptions dump;
  bool purges = false;
  bool drops_cache = false;
  bool drops_memory_cache = false;
  bool skips_history = false;
  bool is_raw = false;
  bool is_confirmed = false;
  bool overwrites = false;
  bool prints_json = false;

  std::string MakeTarget(std::string_view suffix = "") const {
    return fmt::format("{}/{}{}", kDatabasesPath, name, suffix);
  }
};

Json MakeSettings(const DbOptions& options) {
  Json settings = options.settings;
  if (!options.region.empty()) settings["primary_region"] = options.region;
  return settings;
}

std::string FormatScalar(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

// Returns the fields that select a commit or a deleted database.
Json MakeSelection(const DbOptions& options) {
  Json fields = Json::object();
  if (options.commit_token) fields["token"] = *options.commit_token;
  if (options.timestamp) fields["timestamp"] = *options.timestamp;
  if (options.database_id) fields["id"] = *options.database_id;
  return fields;
}

Result<Json> CreateDatabase(NodeClient& client, const DbOptions& options) {
  Json body = MakeSettings(options);
  if (!options.source_name.empty()) {
    body["fork_from"] = MakeSelection(options);
    body["fork_from"]["database"] = options.source_name;
  }
  return client.SendJson("PUT", options.MakeTarget(), body);
}

Result<Json> ListDatabases(NodeClient& client, const DbOptions& options) {
  ASSIGN_OR_RETURN(const std::string filter, FormatSelectorQuery(options.selector));
  return client.ListAllPages(fmt::format("{}?limit=1000{}", kDatabasesPath, filter), "databases");
}

Result<Json> ListMonthlyUsage(NodeClient& client, const DbOptions& options) {
  ASSIGN_OR_RETURN(std::string filter, FormatSelectorQuery(options.selector));
  if (options.month) filter += "&month=" + EncodePercent(*options.month);
  return client.ListAllPages("/admin/v1/monthly-usage?limit=1000" + filter, "databases");
}

Result<Json> ListDeletedDatabases(NodeClient& client, const DbOptions& options) {
  return client.ListAllPages(
      "/admin/v1/deleted-databases?limit=1000&name=" + EncodePercent(options.name), "databases");
}

Result<Json> ShowDatabase(NodeClient& client, const DbOptions& options) {
  return client.SendJson("GET", options.MakeTarget());
}

Result<Json> ImportDatabase(NodeClient& client, const DbOptions& options) {
  const Json settings = MakeSettings(options);
  const std::string query = settings.empty() ? "" : "?settings=" + EncodePercent(settings.dump());
  // Loading a dump can take minutes, so first check the URL, the token and the name.
  Result<Json> existing = ShowDatabase(client, options);
  if (existing)
    return MakeError(ErrorCode::kAlreadyExists, "database \"{}\" already exists", options.name);
  if (!existing.HasError(ErrorCode::kNotFound)) return existing;

  std::optional<Result<ImportSource>> opened;
  RunBlocking([&] { opened.emplace(ImportSource::OpenPath(options.file_path, options.dump)); });
  ASSIGN_OR_RETURN(ImportSource source, std::move(*opened));
  ProgressBar progress("Uploading", source.GetSize());
  Result<size_t> last_read = 0;
  const auto read_source = [&](std::span<char> buffer) {
    last_read = source.ReadBytes(buffer);
    progress.AddBytes(last_read.value_or(0));
    return last_read;
  };
  const Result<HttpResponse> response =
      client.SendRequest({.method = "POST",
                          .target = options.MakeTarget("/import" + query),
                          .body_source = read_source,
                          .body_source_size = source.GetSize()},
                         NodeClient::RetryPolicy::kNever);
  RETURN_IF_ERROR(last_read);
  RETURN_IF_ERROR(response);
  return Json::parse(response->body);
}

// Import cannot tell a file of 0 bytes from a failed dump, so an empty database gets a header page.
std::string MakeEmptyDatabaseFile() {
  sqlite3* database = nullptr;
  WAKEDB_CHECK(sqlite3_open(":memory:", &database) == SQLITE_OK);
  sqlite3_exec(database, "PRAGMA user_version = 0", nullptr, nullptr, nullptr);
  sqlite3_int64 size = 0;
  unsigned char* const bytes = sqlite3_serialize(database, "main", &size, 0);
  std::string file(bytes, bytes + size);
  sqlite3_free(bytes);
  sqlite3_close(database);
  return file;
}

Result<Json> ExportDatabase(NodeClient& client, const DbOptions& options) {
  for (const char* suffix : {"-wal", "-journal"}) {
    if (!HasFile(options.file_path + suffix)) continue;
    return MakeError(ErrorCode::kAlreadyExists,
                     "{}{} exists, and SQLite would apply it to the export: choose another path",
                     options.file_path, suffix);
  }
  ASSIGN_OR_RETURN(const Json status, ShowDatabase(client, options));
  ProgressBar progress("Downloading", status.at("size_bytes").get<uint64_t>());
  uint64_t size_bytes = 0;
  const auto download_file = [&](const ByteSink& sink) -> Status {
    Status last_write;
    const auto write_bytes = [&](std::string_view bytes) {
      size_bytes += bytes.size();
      progress.AddBytes(bytes.size());
      return last_write = sink(bytes);
    };
    const Result<HttpResponse> response = client.SendRequest(
        {.target = options.MakeTarget(options.is_raw ? "/export?raw=true" : "/export"),
         .response_sink = write_bytes});
    RETURN_IF_ERROR(last_write);
    RETURN_IF_ERROR(response);
    return size_bytes == 0 ? write_bytes(MakeEmptyDatabaseFile()) : Status();
  };
  RETURN_IF_ERROR(WriteFileAtomically(options.file_path, options.overwrites, download_file));
  return Json{{"name", options.name}, {"file", options.file_path}, {"size_bytes", size_bytes}};
}

Result<Json> SleepDatabase(NodeClient& client, const DbOptions& options) {
  const Json drop_cache = options.drops_memory_cache ? Json("memory") : Json(options.drops_cache);
  RETURN_IF_ERROR(
      client.SendJson("POST", options.MakeTarget("/sleep"), {{"drop_cache", drop_cache}}));
  return ShowDatabase(client, options);
}

Result<Json> MoveDatabase(NodeClient& client, const DbOptions& options) {
  return client.SendJson("PATCH", options.MakeTarget(), {{"primary_region", options.region}});
}

Result<Json> UpdateDatabase(NodeClient& client, const DbOptions& options) {
  if (options.settings.empty())
    return MakeError(ErrorCode::kInvalidArgument, "give --max-size or another setting of --help");
  return client.SendJson("PATCH", options.MakeTarget(), options.settings);
}

Result<Json> VerifyDatabase(NodeClient& client, const DbOptions& options) {
  const ProgressBar progress("Verifying", 0);
  return client.SendJson(
      "POST", options.MakeTarget(options.skips_history ? "/verify?history=false" : "/verify"));
}

Status ConfirmDeletion(const DbOptions& options, std::string_view consequence) {
  if (options.is_confirmed) return {};
  const std::string& name = options.name;
  if (isatty(STDIN_FILENO) == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "stdin is not a terminal: give --yes to delete {}", name);
  }
  fmt::print(stderr, "{} Type its name to confirm: ", consequence);
  std::string answer;
  if (std::getline(std::cin, answer) && answer == name) return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} was not deleted", name);
}

Status ConfirmPurge(const DbOptions& options) {
  return ConfirmDeletion(options, fmt::format("Purging {} cannot be undone.", options.name));
}

Result<Json> DeleteDatabase(NodeClient& client, const DbOptions& options) {
  RETURN_IF_ERROR(options.purges
                      ? ConfirmPurge(options)
                      : ConfirmDeletion(options, fmt::format("Deleting {} also revokes its tokens.",
                                                             options.name)));
  ASSIGN_OR_RETURN(
      Json report,
      client.SendJson("DELETE", options.MakeTarget(options.purges ? "?purge=true" : "")));
  report["name"] = options.name;
  return report;
}

Result<Json> PurgeDeletedDatabases(NodeClient& client, const DbOptions& options) {
  RETURN_IF_ERROR(ConfirmPurge(options));
  ASSIGN_OR_RETURN(Json report,
                   client.SendJson("POST", options.MakeTarget("/purge"), MakeSelection(options)));
  report["name"] = options.name;
  return report;
}

Result<Json> UndeleteDatabase(NodeClient& client, const DbOptions& options) {
  Json body = MakeSelection(options);
  if (options.new_name) body["new_name"] = *options.new_name;
  return client.SendJson("POST", options.MakeTarget("/undelete"), body);
}

Result<Json> RestoreDatabase(NodeClient& client, const DbOptions& options) {
  const ProgressBar progress("Restoring", 0);
  return client.SendJson("POST", options.MakeTarget("/restore"), MakeSelection(options));
}

Result<Json> RevokeTokens(NodeClient& client, const DbOptions& options) {
  return client.SendJson("POST", options.MakeTarget("/revoke-tokens"));
}

std::string FormatField(std::string_view name, const Json& value) {
  if (value.is_null()) return "-";
  return name.ends_with("_bytes") ? FormatByteCount(value.get<uint64_t>()) : FormatScalar(value);
}

std::string FormatLabel(const std::string& field_name) {
  return field_name.substr(0, field_name.find("_bytes"));
}

std::string FormatObjects(const Json& objects, const std::vector<std::string>& field_names) {
  std::vector<TableRow> rows(1);
  for (const std::string& name : field_names)
    rows[0].push_back(absl::AsciiStrToUpper(FormatLabel(name)));
  for (const Json& object : objects) {
    TableRow& row = rows.emplace_back();
    for (const std::string& name : field_names) row.push_back(FormatField(name, object.at(name)));
  }
  return FormatTable(std::move(rows));
}

std::string FormatListing(const Json& databases) {
  return FormatObjects(databases, {"name", "state", "primary_region", "owner", "size_bytes"});
}

std::string FormatMonthlyUsage(Json databases) {
  std::vector<std::string> field_names = {"name", "deleted_at"};
  for (const auto& [name, counter] : kUsageCounters) field_names.emplace_back(name);
  for (Json& database : databases) {
    // It is null for a damaged one.
    Json usage = database.at("usage");
    for (const auto& [name, counter] : kUsageCounters) database[name] = usage[name];
  }
  return FormatObjects(databases, field_names);
}

std::string FormatStatus(const Json& status) {
  std::vector<TableRow> rows;
  for (const auto& [name, value] : status.items()) {
    if (name != "usage" && name != "replicas")
      rows.push_back({FormatLabel(name), FormatField(name, value)});
  }
  for (const Json usage = status.value("usage", Json()); const auto& [name, value] : usage.items())
    rows.push_back({FormatLabel(name), FormatField(name, value)});
  for (const Json backup = status.value("backup_status", Json());
       const auto& [name, value] : backup.items())
    rows.push_back({"backup_" + name, FormatField(name, value)});
  std::string text = FormatTable(std::move(rows));
  if (const Json& replicas = status.at("replicas"); !replicas.empty()) {
    text +=
        "\nReplicas:\n" + FormatObjects(replicas, {"node", "region", "lag_ms", "applied_token"});
  }
  return text;
}

using ResultFormatter = std::function<std::string(const Json&)>;

// Its text is a line such as "Imported shop (1.5 GiB, primary region us)".
ResultFormatter MakeSummaryFormatter(const char* verb) {
  return [verb](const Json& result) {
    std::string text = fmt::format("{} {}", verb, FormatScalar(result.at("name")));
    if (!result.contains("size_bytes")) return text + '\n';
    text += " (" + FormatField("size_bytes", result["size_bytes"]);
    if (result.contains("primary_region"))
      text += ", primary region " + FormatScalar(result["primary_region"]);
    return text + ")\n";
  };
}

std::string FormatVerification(const Json& report) {
  std::string text = MakeSummaryFormatter("Verified")(report);
  for (const Json& key : report.value("damaged_wake_packs", Json::array())) {
    text += fmt::format("Wake pack {} is damaged. Wakes are slower until it is rewritten.\n",
                        FormatScalar(key));
  }
  return text;
}

std::string FormatDeletedListing(const Json& databases) {
  return FormatObjects(databases, {"name", "id", "size_bytes", "deleted_at", "restorable_until"});
}

std::string FormatRestore(const Json& report) {
  return fmt::format("Restored {0} to {1}\nTo undo this: wakedb db restore {0} --token {2}\n",
                     FormatScalar(report.at("name")), FormatScalar(report.at("restored_token")),
                     FormatScalar(report.at("previous_token")));
}

std::string FormatUnreachedNodes(const Json& report) {
  std::string text;
  for (const Json& node_id : report.value("unreached_nodes", Json::array())) {
    text +=
        fmt::format("Node {} was not reached, and may serve reads with revoked tokens until {}\n",
                    FormatScalar(node_id), FormatScalar(report.at("revocation_effective_at")));
  }
  return text;
}

std::string FormatRevocation(const Json& status) {
  return fmt::format("Revoked the tokens of {} issued before {}\n{}",
                     FormatScalar(status.at("name")), FormatScalar(status.at("tokens_revoked_at")),
                     FormatUnreachedNodes(status));
}

// Adds a line for each purge that is still pending.
ResultFormatter MakeDeletionFormatter(const char* verb) {
  return [verb](const Json& report) {
    std::string text = MakeSummaryFormatter(verb)(report) + FormatUnreachedNodes(report);
    for (const Json& job : report.value("jobs", Json::array())) {
      if (job.at("state") != "running") continue;
      text += fmt::format("The purge is pending until at least {}: wakedb job show {}\n",
                          FormatScalar(job.at("next_step_at")), FormatScalar(job.at("id")));
    }
    return text;
  };
}

void AddNameArgument(CLI::App& command, const char* argument, std::string& name,
                     const char* description = "Name of the database.") {
  command.add_option(argument, name, description)->required()->check([](const std::string& text) {
    const Status status = ValidateName("database", text);
    return status ? std::string() : status.error().message;
  });
}

}  // namespace

void AddDbCommand(CLI::App& app) {
  CLI::App& db = *app.add_subcommand("db", "Manage databases.");
  db.require_subcommand(1);
  const auto options = std::make_shared<DbOptions>();
  const auto add_command = [&](const char* name, const char* description,
                               Result<Json> (*action)(NodeClient&, const DbOptions&),
                               const ResultFormatter& format_result) {
    CLI::App* const command = db.add_subcommand(name, description);
    command->add_flag("--json", options->prints_json, "Print the result as JSON.");
    SetClientAction(*command, [=](NodeClient& client) -> Status {
      ASSIGN_OR_RETURN(const Json result, action(client, *options));
      return WriteStandardOutput(options->prints_json ? result.dump(2) + '\n'
                                                      : format_result(result));
    });
    return command;
  };
  auto* const create = add_command("create", "Create an empty database.", CreateDatabase,
                                   MakeSummaryFormatter("Created"));
  auto* const list = add_command("list", "List the databases.", ListDatabases, FormatListing);
  auto* const usage = add_command("usage", "List a month's usage, also of deleted databases.",
                                  ListMonthlyUsage, FormatMonthlyUsage);
  auto* const show =
      add_command("show", "Show a database without waking it.", ShowDatabase, FormatStatus);
  auto* const fork = add_command("fork", "Create a copy-on-write copy of a database.",
                                 CreateDatabase, MakeSummaryFormatter("Created"));
  auto* const upload = add_command("import", "Create a database from a SQLite file or SQL dump.",
                                   ImportDatabase, MakeSummaryFormatter("Imported"));
  auto* const download = add_command("export", "Write a database to a SQLite file.", ExportDatabase,
                                     MakeSummaryFormatter("Exported"));
  auto* const sleep = add_command("sleep", "Flush a database and release it from its node.",
                                  SleepDatabase, MakeSummaryFormatter("Released"));
  auto* const move = add_command("move", "Move a database's primary to another region.",
                                 MoveDatabase, MakeSummaryFormatter("Moved"));
  auto* const update = add_command("update", "Change a database's settings.", UpdateDatabase,
                                   MakeSummaryFormatter("Updated"));
  auto* const verify =
      add_command("verify", "Read every page from the store and check the checksums.",
                  VerifyDatabase, FormatVerification);
  auto* const remove =
      add_command("delete", "Delete a database, restorably for the retention period.",
                  DeleteDatabase, MakeDeletionFormatter("Deleted"));
  auto* const list_deleted =
      add_command("list-deleted", "List the deleted databases that are restorable.",
                  ListDeletedDatabases, FormatDeletedListing);
  auto* const undelete = add_command("undelete", "Restore a deleted database.", UndeleteDatabase,
                                     MakeSummaryFormatter("Undeleted"));
  auto* const purge = add_command("purge", "Erase the deleted databases of a name.",
                                  PurgeDeletedDatabases, MakeDeletionFormatter("Purged"));
  auto* const restore = add_command("restore", "Commit an earlier state of a database again.",
                                    RestoreDatabase, FormatRestore);
  auto* const revoke =
      add_command("revoke-tokens", "Revoke all tokens issued for a database so far.", RevokeTokens,
                  FormatRevocation);

  AddNameArgument(*fork, "source", options->source_name, "Database to copy.");
  for (CLI::App* command :
       {show, download, sleep, move, update, verify, remove, undelete, purge, restore, revoke}) {
    AddNameArgument(*command, "name", options->name);
  }
  for (CLI::App* command : {create, fork, upload}) {
    AddNameArgument(*command, "name", options->name, "Name of the new database.");
    command->add_option("--region", options->region, "Primary region.");
  }
  for (CLI::App* command : {create, fork, upload, update})
    AddSettingFlags(*command, options->settings);
  for (CLI::App* command : {list, usage}) AddSelectorFlags(*command, options->selector);
  AddOptionalText(*usage, "--month", options->month, "Such as 2030-01, in UTC. Default: this one.");
  for (CLI::App* command : {fork, undelete, restore}) {
    CLI::Option* const token = AddOptionalText(*command, "--token", options->commit_token,
                                               "Use the state at this commit token.");
    AddOptionalText(*command, "--timestamp", options->timestamp,
                    "Use the state at this RFC 3339 time.")
        ->excludes(token);
  }
  for (CLI::App* command : {undelete, purge}) {
    AddOptionalText(*command, "--id", options->database_id,
                    "One of the name's deleted databases, from list-deleted.");
  }
  AddOptionalText(*undelete, "--new-name", options->new_name, "Restore it under this name.");
  list_deleted->add_option("name", options->name, "List only those that had this name.");
  upload->add_option("file", options->file_path, "SQLite file, SQL dump, or - for a dump on stdin.")
      ->required();
  upload->add_flag("--accept-new-rowids", options->dump.accepts_new_rowids,
                   "Import a dump although it may have copies of the rowids that it omits.");
  download->add_option("file", options->file_path, "Path of the new file.")->required();
  download->add_flag("--force", options->overwrites, "Replace an existing file.");
  CLI::Option* const drop_cache = sleep->add_flag("--drop-cache", options->drops_cache,
                                                  "Also drop its replicas and cached data.");
  sleep
      ->add_flag("--drop-memory-cache", options->drops_memory_cache,
                 "The same, but keep the disk caches and cache_store.")
      ->excludes(drop_cache);
  download->add_flag("--raw", options->is_raw, "Keep the free space, which can hold deleted rows");
  verify->add_flag("--skip-history", options->skips_history,
                   "Do not read what only a restore needs.");
  move->add_option("region", options->region, "New primary region.")->required();
  remove->add_flag("--purge", options->purges, "Erase it and the name's deleted databases now.");
  for (CLI::App* command : {remove, purge})
    command->add_flag("-y,--yes", options->is_confirmed, "Do not ask for confirmation.");
}

}  // namespace wakedb
