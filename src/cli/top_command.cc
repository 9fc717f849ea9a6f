#include <absl/strings/ascii.h>

#include "base/identifiers.h"
#include "cli/client/local_file.h"
#include "cli/client/node_client.h"
#include "cli/client/terminal_output.h"
#include "cli/commands.h"
#include "http/url.h"
#include "storage/usage.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

struct TopOptions {
  std::string sort_counter = "cpu_time_us";
  size_t max_row_count = 20;
  size_t interval_seconds = 2;
  bool prints_json = false;
};

struct StatementOptions {
  std::string database_name;
  std::string sort_counter = "duration_ms";
  size_t max_row_count = 20;
  bool prints_json = false;
};

std::string FormatMissingNodes(const Json& response) {
  const Json& missing_nodes = response.at("missing_nodes");
  return missing_nodes.empty() ? "" : "Missing nodes: " + missing_nodes.dump() + '\n';
}

std::string FormatSample(const Json& sample) {
  std::vector<TableRow> rows{{"NAME"}};
  for (const auto& [name, counter] : kUsageCounters) rows[0].push_back(absl::AsciiStrToUpper(name));
  for (const Json& database : sample.at("databases")) {
    TableRow& row = rows.emplace_back(1, database.at("name").get<std::string>());
    for (const auto& [name, counter] : kUsageCounters)
      row.push_back(database.at("usage").at(name).dump());
  }
  return FormatTable(std::move(rows)) + FormatMissingNodes(sample);
}

Status PrintTopDatabases(NodeClient& client, const TopOptions& options) {
  ASSIGN_OR_RETURN(Json sample, client.SendJson("GET", fmt::format("/admin/v1/usage?seconds={}",
                                                                   options.interval_seconds)));
  auto& databases = sample.at("databases").get_ref<Json::array_t&>();
  std::ranges::stable_sort(databases, std::greater(), [&](const Json& database) {
    return database.at("usage").at(options.sort_counter).get<uint64_t>();
  });
  databases.resize(std::min(databases.size(), options.max_row_count));
  return WriteStandardOutput(options.prints_json ? sample.dump(2) + '\n' : FormatSample(sample));
}

Status PrintTopStatements(NodeClient& client, const StatementOptions& options) {
  RETURN_IF_ERROR(ValidateName("database", options.database_name));
  ASSIGN_OR_RETURN(
      const Json top,
      client.SendJson("GET",
                      fmt::format("/db/{}/top-statements?sort={}&limit={}", options.database_name,
                                  EncodePercent(options.sort_counter), options.max_row_count)));
  if (options.prints_json) return WriteStandardOutput(top.dump(2) + '\n');
  const TableRow fields = {"duration_ms", "max_duration_ms", "executions", "rows_read",
                           "rows_written"};
  std::vector<TableRow> rows(1);
  for (const std::string& field : fields) rows[0].push_back(absl::AsciiStrToUpper(field));
  rows[0].emplace_back("SQL");
  for (const Json& statement : top.at("statements")) {
    TableRow& row = rows.emplace_back();
    for (const std::string& field : fields)
      row.push_back((statement.at("is_estimate") == true ? "~" : "") + statement.at(field).dump());
    row.push_back(statement.at("sql").get<std::string>());
  }
  return WriteStandardOutput(FormatTable(std::move(rows)) + FormatMissingNodes(top));
}

void AddTopStatementsCommand(CLI::App& db) {
  CLI::App& command =
      *db.add_subcommand("top-statements", "Show the statements that cost a database the most.");
  const auto options = std::make_shared<StatementOptions>();
  command.add_option("name", options->database_name, "Name of the database.")->required();
  command.add_option("--sort", options->sort_counter,
                     "duration_ms, executions, rows_read or rows_written.");
  command.add_option("--limit", options->max_row_count, "Maximum number of rows.");
  command.add_flag("--json", options->prints_json, "Print the result as JSON.");
  SetClientAction(command,
                  [=](NodeClient& client) { return PrintTopStatements(client, *options); });
}

}  // namespace

void AddTopCommand(CLI::App& db) {
  AddTopStatementsCommand(db);
  CLI::App& command = *db.add_subcommand("top", "Show the databases that use the most right now.");
  const auto options = std::make_shared<TopOptions>();
  std::vector<std::string> counter_names;
  for (const auto& [name, counter] : kUsageCounters) counter_names.emplace_back(name);
  command.add_option("--sort", options->sort_counter, "Counter that orders the rows.")
      ->check(CLI::IsMember(counter_names));
  command.add_option("--limit", options->max_row_count, "Maximum number of rows.");
  command.add_option("--seconds", options->interval_seconds, "Length of the measurement.");
  command.add_flag("--json", options->prints_json, "Print the result as JSON.");
  SetClientAction(command, [=](NodeClient& client) { return PrintTopDatabases(client, *options); });
}

}  // namespace wakedb
