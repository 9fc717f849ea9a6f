#include <fmt/ranges.h>

#include "base/identifiers.h"
#include "cli/client/local_file.h"
#include "cli/client/node_client.h"
#include "cli/client/terminal_output.h"
#include "cli/commands.h"
#include "cli/lost_backups.h"
#include "http/url.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;

// The options of all subcommands.
struct BackupCommandOptions {
  std::string name;
  // Optional, so that an empty value is an error and not the default.
  std::optional<std::string> database_id;
  std::optional<std::string> timestamp;
  std::optional<std::string> new_name;
  std::optional<std::string> region;
  std::optional<std::string> cluster_id;
  bool is_confirmed = false;
  bool is_forced = false;
  bool is_dry_run = false;
  bool prints_json = false;
};

Status PrintResult(const BackupCommandOptions& options, const Json& result,
                   const std::string& text) {
  return WriteStandardOutput(options.prints_json ? result.dump(2) + '\n' : text);
}

Status PrintBackups(NodeClient& client, const BackupCommandOptions& options) {
  ASSIGN_OR_RETURN(
      const Json all_backups,
      client.ListAllPages("/admin/v1/backups?limit=1000&name=" + EncodePercent(options.name),
                          "backups"));
  Json backups = Json::array();
  std::vector<TableRow> rows{{"NAME", "ID", "STATE", "PRIMARY_REGION", "CREATED_AT", "DELETED_AT",
                              "SIZE", "DATA_REGION", "CLUSTER"}};
  for (const Json& backup : all_backups) {
    // A damaged record has no region.
    if (options.region && backup.at("primary_region") != *options.region &&
        backup.value("data_region", "") != *options.region && backup.at("state") != "unknown")
      continue;
    backups.push_back(backup);
    TableRow& row = rows.emplace_back();
    for (const char* field :
         {"name", "id", "state", "primary_region", "created_at", "deleted_at"}) {
      const Json& value = backup.at(field);
      const std::string text = value.is_null() ? "" : value.get<std::string>();
      row.push_back(text.empty() ? "-" : text);
    }
    row.push_back(FormatByteCount(backup.at("size_bytes").get<uint64_t>()));
    // A node of release 0.4.0 returns neither.
    for (const char* field : {"data_region", "cluster"}) {
      const std::string text = backup.value(field, "");
      row.push_back(text.empty() ? "-" : text);
    }
  }
  return PrintResult(options, backups, FormatTable(std::move(rows)));
}

Status PrintLostBackups(NodeClient& client, const BackupCommandOptions& options) {
  const std::string region = options.region.value_or("");
  RETURN_IF_ERROR(ValidateName("region", region));
  ASSIGN_OR_RETURN(const Json backups,
                   client.ListAllPages("/admin/v1/backups?limit=1000&probe=true", "backups"));
  ASSIGN_OR_RETURN(const LostBackups lost, SelectLostBackups(backups, region, options.cluster_id));
  std::string text;
  for (const Json& backup : lost.backups) {
    text +=
        fmt::format("{} {} {}\n", backup.at("name").get<std::string>(),
                    backup.at("id").get<std::string>(), backup.at("cluster").get<std::string>());
  }
  RETURN_IF_ERROR(PrintResult(options, lost.backups, text));
  fmt::print(stderr, "wakedb: {} lost databases in region {}\n", lost.backups.size(), region);
  for (const std::string& note : lost.notes)
    fmt::print(stderr, "wakedb: {}\n", EscapeControlCharacters(note));
  if (lost.ambiguous_names.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "these names are omitted, because each has several backups without a deletion: "
                   "{}. Select their ids with `wakedb backup list NAME`",
                   fmt::join(lost.ambiguous_names, ", "));
}

Status RestoreBackup(NodeClient& client, const BackupCommandOptions& options) {
  const std::string name = options.new_name.value_or(options.name);
  RETURN_IF_ERROR(ValidateName("database", name));
  Json body = {{"from_backup", {{"database", options.name}}}};
  if (options.database_id) body["from_backup"]["id"] = *options.database_id;
  if (options.timestamp) body["from_backup"]["timestamp"] = *options.timestamp;
  if (options.region) body["primary_region"] = *options.region;
  ASSIGN_OR_RETURN(const Json status, client.SendJson("PUT", "/admin/v1/databases/" + name, body));
  const auto get_text = [&](const char* field) { return status.at(field).get<std::string>(); };
  return PrintResult(options, status,
                     fmt::format("Restored {} as {} in region {}, up to commit {} of {}\n",
                                 options.name, name, get_text("primary_region"),
                                 get_text("restored_token"), get_text("restored_commit_at")));
}

Status DeleteBackup(NodeClient& client, const BackupCommandOptions& options) {
  RETURN_IF_ERROR(ValidateName("database", options.name));
  if (!options.is_confirmed && !options.is_dry_run) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this cannot be undone: give --yes to erase the backup of {}", options.name);
  }
  std::string target = fmt::format("/admin/v1/databases/{}/backup?id={}", options.name,
                                   EncodePercent(options.database_id.value_or("")));
  if (options.cluster_id) target += "&cluster=" + EncodePercent(*options.cluster_id);
  if (options.is_forced) target += "&force=true";
  if (options.is_dry_run) target += "&dry_run=true";
  ASSIGN_OR_RETURN(const Json report, client.SendJson("DELETE", target));
  if (options.is_dry_run)
    return PrintResult(options, report,
                       fmt::format("The backup of {} can be erased\n", options.name));
  return PrintResult(options, report,
                     fmt::format("Erased the backup of {}{}\n", options.name,
                                 report.at("has_shared_layers").get<bool>()
                                     ? ", but for the layers that a restore or a fork still needs"
                                     : ""));
}

}  // namespace

void AddBackupCommand(CLI::App& app) {
  CLI::App& backup = *app.add_subcommand("backup", "List, restore and erase backups.");
  backup.require_subcommand(1);
  const auto options = std::make_shared<BackupCommandOptions>();
  const auto add_command = [&](const char* name, const char* description,
                               Status (*action)(NodeClient&, const BackupCommandOptions&)) {
    CLI::App* const command = backup.add_subcommand(name, description);
    command->add_flag("--json", options->prints_json, "Print the result as JSON.");
    SetClientAction(*command, [=](NodeClient& client) { return action(client, *options); });
    return command;
  };
  auto* const list = add_command("list", "List the backups in backup_store.", PrintBackups);
  auto* const list_lost = add_command(
      "list-lost", "Print the name, id and cluster of each lost database.", PrintLostBackups);
  auto* const restore = add_command("restore", "Create a database from a backup.", RestoreBackup);
  auto* const remove =
      add_command("delete", "Erase the backup of a deleted or replaced database.", DeleteBackup);

  list->add_option("name", options->name, "List only those of databases with this name.");
  AddOptionalText(*list, "--region", options->region,
                  "List only those with this primary or data region.");
  AddOptionalText(*list_lost, "--region", options->region, "The region whose bucket is lost.")
      ->required();
  for (CLI::App* command : {list_lost, remove})
    AddOptionalText(*command, "--cluster", options->cluster_id, "The id of the lost cluster.");
  for (CLI::App* command : {restore, remove}) {
    command->add_option("name", options->name, "Name of the backed-up database.")->required();
    AddOptionalText(*command, "--id", options->database_id, "Its id, from list.")
        ->required(command == remove);
  }
  AddOptionalText(*restore, "--new-name", options->new_name, "Restore it under this name.");
  AddOptionalText(*restore, "--region", options->region,
                  "Primary region, instead of that of the node.");
  AddOptionalText(*restore, "--timestamp", options->timestamp,
                  "Use the state at this RFC 3339 time.");
  remove->add_flag("-y,--yes", options->is_confirmed, "Confirm the erasure.");
  remove->add_flag("--force", options->is_forced, "Also erase the only copy of a lost database.");
  remove->add_flag("--dry-run", options->is_dry_run, "Only check that it can be erased.");
}

}  // namespace wakedb
