#include "cli/database_flags.h"

#include <absl/strings/str_split.h>

#include "cli/settings.h"

namespace wakedb {
namespace {

using Json = NodeClient::Json;
using ValueParser = Result<Json> (*)(const std::string& text);

Result<Json> ParseText(const std::string& text) { return Json(text); }

Result<Json> ParseList(const std::string& text) {
  return Json(std::vector<std::string>(absl::StrSplit(text, ',')));
}

Result<Json> ParseCount(const std::string& text) {
  uint64_t count = 0;
  RETURN_IF_ERROR(BindSetting("", count, "").parse_value({&text, 1}));
  return Json(count);
}

Result<Json> ParseMilliseconds(const std::string& text) {
  Duration duration{};
  RETURN_IF_ERROR(ParseSettingValue(text, duration));
  return Json(duration / 1ms);
}

// `null_text`, unless it is null, gives the field the value null.
void AddValueFlag(CLI::App& command, const char* flag, Json& object, const char* field,
                  ValueParser parse_value, const std::string& description,
                  const char* null_text = nullptr) {
  const auto set_field = [=, &object](const std::string& text) {
    Result<Json> value = null_text && text == null_text ? Result<Json>(Json()) : parse_value(text);
    if (!value) throw CLI::ValidationError(flag, value.error().message);
    object[field] = *std::move(value);
  };
  command.add_option_function<std::string>(
      flag, set_field, description + (null_text ? fmt::format(", or \"{}\".", null_text) : "."));
}

void AddBooleanFlag(CLI::App& command, const char* name, Json& object, const char* field,
                    const char* description) {
  command.add_flag_function(
      fmt::format("--{0},!--no-{0}", name),
      [&object, field](int64_t count) { object[field] = count > 0; }, description);
}

CLI::Option* AddLabelFlag(CLI::App& command, const char* flag, Json& object,
                          const char* description) {
  const auto set_labels = [flag, &object](const std::vector<std::string>& labels) {
    for (const std::string& label : labels) {
      const size_t separator = label.find_first_of(":=");
      if (separator == std::string::npos) throw CLI::ValidationError(flag, "expected KEY=VALUE");
      const std::string key = label.substr(0, separator);
      if (!object["labels"].emplace(key, label.substr(separator + 1)).second)
        throw CLI::ValidationError(flag, fmt::format("key '{}' is repeated", key));
    }
  };
  return command.add_option_function<std::vector<std::string>>(flag, set_labels, description)
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false)
      ->take_all();
}

}  // namespace

void AddSettingFlags(CLI::App& command, Json& settings, const char* label_flag) {
  AddValueFlag(command, "--max-size", settings, "max_size_bytes", ParseCount,
               "Size limit, such as 10GiB");
  AddValueFlag(command, "--cache-policy", settings, "cache_policy", ParseText,
               "Whether disks cache it: auto, always or never");
  AddValueFlag(command, "--transaction-mode", settings, "transaction_mode", ParseText,
               "How interactive transactions run: locking or concurrent");
  AddValueFlag(command, "--allowed-regions", settings, "allowed_regions", ParseList,
               "The only regions that may hold its data, with commas", "all");
  AddValueFlag(command, "--idle-timeout", settings, "idle_timeout_ms", ParseMilliseconds,
               "When it sleeps, such as 5m", "default");
  AddValueFlag(command, "--retention-period", settings, "retention_period_ms", ParseMilliseconds,
               "How far back it can be restored, such as 168h", "default");
  AddValueFlag(command, "--expires-at", settings, "expires_at", ParseText,
               "RFC 3339 time of its restorable deletion", "never");
  AddValueFlag(command, "--max-requests-per-second", settings, "max_requests_per_second",
               ParseCount, "Further requests get 429. A number", "unlimited");
  AddBooleanFlag(command, "delete-protection", settings, "delete_protection",
                 "Whether a deletion is refused.");
  AddBooleanFlag(command, "read-only", settings, "read_only", "Whether writes are refused.");
  AddBooleanFlag(command, "backup", settings, "backup", "Whether backup_store has a copy.");
  CLI::Option* const label =
      AddLabelFlag(command, label_flag, settings, "Repeatable. They replace all its labels.");
  command
      .add_flag_callback(
          "--no-labels", [&settings] { settings["labels"] = Json::object(); }, "Remove its labels.")
      ->excludes(label);
}

void AddSelectorFlags(CLI::App& command, Json& selector) {
  AddValueFlag(command, "--prefix", selector, "prefix", ParseText,
               "Select by the start of the name");
  AddValueFlag(command, "--region", selector, "region", ParseText, "Select by primary region");
  AddLabelFlag(command, "--label", selector, "Select by label.");
}

Result<std::string> FormatSelectorQuery(const Json& selector) {
  std::string query;
  for (const auto& [name, value] : selector.items()) {
    if (name != "labels") {
      query += fmt::format("&{}={}", name, EncodePercent(value.get<std::string>()));
    } else if (value.size() == 1) {
      query +=
          "&label=" + EncodePercent(value.begin().key() + ':' + value.front().get<std::string>());
    } else {
      return MakeError(ErrorCode::kInvalidArgument, "a listing takes one --label");
    }
  }
  return query;
}

}  // namespace wakedb
