#include <fstream>

#include "cli/client/local_file.h"
#include "cli/client/node_client.h"
#include "cli/client/terminal_output.h"
#include "cli/commands.h"
#include "cli/database_flags.h"
#include "http/url.h"
#include "runtime/runtime.h"
#include "sql/migration/migration_script.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

constexpr Duration kPollInterval = 500ms;

// The options of all subcommands.
struct JobOptions {
  std::string id;
  // The selector and the settings have the fields that were given, even if those are empty.
  Json selector = Json::object();
  Json settings = Json::object();
  std::string migration_name;
  std::string file_path;
  uint64_t concurrency = 0;
  bool is_dry_run = false;
  bool is_confirmed = false;
  bool is_detached = false;
  bool waits = false;
  bool prints_json = false;
};

std::string MakeJobTarget(const std::string& id) { return "/admin/v1/jobs/" + EncodePercent(id); }

std::string FormatValue(const Json& value) {
  if (value.is_null() || value == Json::array()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

Status PrintRunningJobs(NodeClient& client, const JobOptions& options) {
  ASSIGN_OR_RETURN(const Json jobs, client.ListAllPages("/admin/v1/jobs?limit=1000", "jobs"));
  if (options.prints_json) return WriteStandardOutput(jobs.dump(2) + '\n');
  std::vector<TableRow> rows{{"ID", "KIND", "TARGET", "PHASE", "DONE", "FAILED", "LAST_ERROR"}};
  for (const Json& job : jobs) {
    TableRow& row = rows.emplace_back();
    for (const char* field : {"id", "kind", job.contains("selector") ? "selector" : "database",
                              "phase", "done_count", "failed_count", "last_error"}) {
      row.push_back(FormatValue(job.at(field)));
    }
  }
  return WriteStandardOutput(FormatTable(std::move(rows)));
}

Status PrintJob(const Json& job, const JobOptions& options) {
  if (options.prints_json) return WriteStandardOutput(job.dump(2) + '\n');
  std::vector<TableRow> rows;
  for (const auto& [name, value] : job.items()) {
    if (name == "failures") {
      for (const Json& failure : value) {
        rows.push_back({"failure", fmt::format("{}: {}", FormatValue(failure.at("database")),
                                               FormatValue(failure.at("error")))});
      }
    } else if (name == "databases") {
      for (const Json& database : value) rows.push_back({"selected", FormatValue(database)});
    } else {
      rows.push_back({name, FormatValue(value)});
    }
  }
  return WriteStandardOutput(FormatTable(std::move(rows)));
}

// Fails unless the job has succeeded or, if `stops_at_purges`, only waits for its purges.
Status WaitForJob(NodeClient& client, Json job, bool stops_at_purges, const JobOptions& options) {
  const std::string id = job.at("id").get<std::string>();
  const auto get_count = [&](const char* field) { return job.at(field).get<uint64_t>(); };
  for (ProgressBar progress("Job " + id, 0); job.at("state") == "running";) {
    if (stops_at_purges && job.at("phase") == "waiting_for_purges") break;
    progress.ShowCounts(get_count("done_count") + get_count("failed_count"),
                        get_count("total_count"));
    SleepFor(kPollInterval);
    Result<Json> current = client.SendJson("GET", MakeJobTarget(id));
    if (!current) current.error().message += fmt::format(" (job {} continues)", id);
    ASSIGN_OR_RETURN(job, std::move(current));
  }
  RETURN_IF_ERROR(PrintJob(job, options));
  if (job.at("state") == "cancelled")
    return MakeError(ErrorCode::kPreconditionFailed, "job {} was cancelled", id);
  if (get_count("failed_count") == 0) return {};
  return MakeError(ErrorCode::kPreconditionFailed, "job {} failed for {} of {} databases", id,
                   get_count("failed_count"), get_count("total_count"));
}

Status ShowJob(NodeClient& client, const JobOptions& options) {
  ASSIGN_OR_RETURN(const Json job, client.SendJson("GET", MakeJobTarget(options.id)));
  return options.waits ? WaitForJob(client, job, /*stops_at_purges=*/false, options)
                       : PrintJob(job, options);
}

Status CancelJob(NodeClient& client, const JobOptions& options) {
  ASSIGN_OR_RETURN(const Json job, client.SendJson("POST", MakeJobTarget(options.id) + "/cancel"));
  return PrintJob(job, options);
}

// Returns the unchanged text. The nodes read it too, but do not know that it comes from a file.
Result<std::string> ReadMigrationFile(const std::string& path) {
  std::ifstream file(path);
  std::string sql(std::istreambuf_iterator<char>(file), {});
  if (!file) return MakeError(ErrorCode::kInvalidArgument, "cannot read {}", path);
  RETURN_IF_ERROR(ReadMigrationScript(sql, ScriptSource::kStream,
                                      [](const ScriptStatement&) { return Status(); }));
  return sql;
}

Status StartJob(NodeClient& client, const std::string& kind, const JobOptions& options) {
  if ((kind == "delete" || kind == "purge") && !options.is_dry_run && !options.is_confirmed) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "give --dry-run to see the selected databases, or --yes to {} them", kind);
  }
  Json body = {{"kind", kind},
               {"selector", options.selector},
               {"dry_run", options.is_dry_run},
               {"concurrency", options.concurrency}};
  if (kind == "patch") body["settings"] = options.settings;
  if (kind == "migrate") {
    ASSIGN_OR_RETURN(const std::string sql, ReadMigrationFile(options.file_path));
    body["migration"] = {{"name", options.migration_name}, {"sql", sql}};
  }
  ASSIGN_OR_RETURN(const Json job, client.SendJson("POST", "/admin/v1/jobs", body));
  return options.is_detached ? PrintJob(job, options)
                             : WaitForJob(client, job, /*stops_at_purges=*/true, options);
}

}  // namespace

void AddJobCommand(CLI::App& app) {
  CLI::App& job = *app.add_subcommand("job", "Run jobs on many databases, and show purges.");
  job.require_subcommand(1);
  const auto options = std::make_shared<JobOptions>();
  const auto add_command =
      [&](const char* name, const char* description,
          const std::function<Status(NodeClient&, const JobOptions&)>& action) {
        CLI::App* const command = job.add_subcommand(name, description);
        command->add_flag("--json", options->prints_json, "Print the result as JSON.");
        SetClientAction(*command, [=](NodeClient& client) { return action(client, *options); });
        return command;
      };
  const auto add_kind = [&](const char* kind, const char* description) {
    CLI::App* const command =
        add_command(kind, description, [kind](NodeClient& client, const JobOptions& given) {
          return StartJob(client, kind, given);
        });
    AddSelectorFlags(*command, options->selector);
    command->add_option("--concurrency", options->concurrency,
                        "Databases at once. 0 means 32 for each node.");
    command->add_flag("--dry-run", options->is_dry_run, "Only list the selected databases.");
    command->add_flag("--detach", options->is_detached, "Do not wait for the job.");
    return command;
  };
  add_command("list", "List the running jobs.", PrintRunningJobs);
  auto* const show = add_command("show", "Show a job, also after it has ended.", ShowJob);
  auto* const cancel = add_command("cancel", "Stop a job. It undoes nothing.", CancelJob);
  auto* const migrate = add_kind("migrate", "Apply a migration once to each selected database.");
  auto* const patch = add_kind("patch", "Move the selected databases, or change their settings.");
  auto* const remove = add_kind("delete", "Delete the selected databases restorably.");
  auto* const purge = add_kind("purge", "Erase the selected live and deleted databases.");

  for (CLI::App* command : {show, cancel})
    command->add_option("id", options->id, "The job's id.")->required();
  show->add_flag("--wait", options->waits, "First wait until it has ended.");
  migrate->add_option("name", options->migration_name, "Name of the migration.")->required();
  migrate->add_option("file", options->file_path, "Its SQL.")->required()->check(CLI::ExistingFile);
  patch->add_option_function<std::string>(
      "--move-to",
      [options](const std::string& region) { options->settings["primary_region"] = region; },
      "New primary region.");
  AddSettingFlags(*patch, options->settings, "--set-label");
  for (CLI::App* command : {remove, purge})
    command->add_flag("-y,--yes", options->is_confirmed, "Confirm it.");
}

}  // namespace wakedb
