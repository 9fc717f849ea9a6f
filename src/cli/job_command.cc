#include "cli/client/local_file.h"
#include "cli/client/node_client.h"
#include "cli/client/terminal_output.h"
#include "cli/commands.h"
#include "http/url.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

constexpr Duration kPollInterval = 1s;

struct JobOptions {
  std::string id;
  bool waits = false;
  bool prints_json = false;
};

std::string FormatValue(const Json& value) {
  if (value.is_null() || value == Json::array()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

Status PrintRunningJobs(NodeClient& client, const JobOptions& options) {
  ASSIGN_OR_RETURN(const Json jobs, client.ListAllPages("/admin/v1/jobs?limit=1000", "jobs"));
  if (options.prints_json) return WriteStandardOutput(jobs.dump(2) + '\n');
  std::vector<TableRow> rows{{"ID", "KIND", "DATABASE", "PHASE", "NEXT_STEP_AT", "LAST_ERROR"}};
  for (const Json& job : jobs) {
    TableRow& row = rows.emplace_back();
    for (const char* field : {"id", "kind", "database", "phase", "next_step_at", "last_error"})
      row.push_back(FormatValue(job.at(field)));
  }
  return WriteStandardOutput(FormatTable(std::move(rows)));
}

Status PrintJob(NodeClient& client, const JobOptions& options) {
  const std::string target = "/admin/v1/jobs/" + EncodePercent(options.id);
  ASSIGN_OR_RETURN(Json job, client.SendJson("GET", target));
  if (options.waits) {
    const ProgressBar progress("Waiting", 0);
    while (job.at("state") == "running") {
      SleepFor(kPollInterval);
      ASSIGN_OR_RETURN(job, client.SendJson("GET", target));
    }
  }
  std::vector<TableRow> rows;
  for (const auto& [name, value] : job.items()) rows.push_back({name, FormatValue(value)});
  return WriteStandardOutput(options.prints_json ? job.dump(2) + '\n'
                                                 : FormatTable(std::move(rows)));
}

}  // namespace

void AddJobCommand(CLI::App& app) {
  CLI::App& job = *app.add_subcommand("job", "Show background jobs, such as pending purges.");
  job.require_subcommand(1);
  const auto options = std::make_shared<JobOptions>();
  CLI::App* const list = job.add_subcommand("list", "List the running jobs.");
  CLI::App* const show = job.add_subcommand("show", "Show a job, also after it has ended.");
  show->add_option("id", options->id, "The job's id. That of a purge is the database's id.")
      ->required();
  show->add_flag("--wait", options->waits, "First wait until it has ended.");
  for (CLI::App* command : {list, show})
    command->add_flag("--json", options->prints_json, "Print the result as JSON.");
  SetClientAction(*list, [=](NodeClient& client) { return PrintRunningJobs(client, *options); });
  SetClientAction(*show, [=](NodeClient& client) { return PrintJob(client, *options); });
}

}  // namespace wakedb
