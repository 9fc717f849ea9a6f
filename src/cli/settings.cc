#include "cli/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <toml++/toml.h>

#include "base/bytes.h"
#include "base/decimal.h"
#include "server/json_writer.h"
#include "server/text.h"

namespace wakedb {
namespace {

constexpr std::string_view kVariablePrefix = "WAKEDB_";

std::unexpected<Error> MakeValueError(std::string_view expected, std::string_view text) {
  return MakeError(ErrorCode::kInvalidArgument, "expected {}, got {}", expected,
                   QuoteExcerpt(text));
}

std::string RemoveSpaces(std::string_view text) {
  return absl::StrReplaceAll(ToAbslView(text), {{" ", ""}});
}

// Whether the variable belongs to --config, to the client commands, or to Kubernetes, which defines
// NAME_PORT* and NAME_SERVICE_* for each service.
bool IsForeignVariable(std::string_view name) {
  return name == "WAKEDB_CONFIG" || name == "WAKEDB_URL" || name == "WAKEDB_TOKEN" ||
         name == "WAKEDB_CA_FILE" || name.contains("_SERVICE_") || name.contains("_PORT_") ||
         name.ends_with("_PORT");
}

Result<std::string> ConvertTomlScalar(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return FormatSettingValue(integer->get());
  if (const auto* real = node.as_floating_point()) return FormatSettingValue(real->get());
  if (const auto* boolean = node.as_boolean()) return FormatSettingValue(boolean->get());
  return MakeError(ErrorCode::kInvalidArgument, "expected a string, a number or a boolean");
}

Result<std::vector<std::string>> ConvertTomlValue(const toml::node& node, bool is_list) {
  std::vector<std::string> texts;
  if (is_list && node.is_array()) {
    for (const toml::node& element : *node.as_array()) {
      ASSIGN_OR_RETURN(texts.emplace_back(), ConvertTomlScalar(element));
    }
  } else if (is_list && node.is_table()) {
    for (const auto& [key, element] : *node.as_table()) {
      ASSIGN_OR_RETURN(const std::string text, ConvertTomlScalar(element));
      texts.push_back(fmt::format("{}={}", key.str(), text));
    }
  } else {
    ASSIGN_OR_RETURN(texts.emplace_back(), ConvertTomlScalar(node));
  }
  return texts;
}

std::unexpected<Error> AddSource(std::string_view source, const Error& error) {
  return MakeError(ErrorCode::kInvalidArgument, "{}: {}", source, error.message);
}

}  // namespace

std::string Setting::GetFlagName() const { return "--" + absl::StrReplaceAll(name, {{"_", "-"}}); }

std::string Setting::GetVariableName() const {
  return std::string(kVariablePrefix) + absl::AsciiStrToUpper(name);
}

std::string Setting::FormatForHelp() const {
  std::string text = format_value ? absl::StrReplaceAll(format_value(), {{"\"", ""}}) : "";
  const uint64_t size = name.ends_with("_bytes") ? ParseDecimal<uint64_t>(text).value_or(0) : 0;
  for (const auto& [unit, suffix] : {std::pair(kGiB, "GiB"), {kMiB, "MiB"}, {kKiB, "KiB"}}) {
    if (size > 0 && size % unit == 0) return fmt::format("{}{}", size / unit, suffix);
  }
  return text == "[]" ? "" : text;
}

Status ParseSettingValue(std::string_view text, uint64_t& value) {
  static const std::map<std::string, uint64_t> kUnits = {{"", 1},
                                                         {"b", 1},
                                                         {"kib", kKiB},
                                                         {"mib", kMiB},
                                                         {"gib", kGiB},
                                                         {"tib", 1024 * kGiB},
                                                         {"kb", 1'000},
                                                         {"mb", 1'000'000},
                                                         {"gb", 1'000'000'000},
                                                         {"tb", 1'000'000'000'000}};
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  const std::optional<uint64_t> number = ParseDecimal<uint64_t>(digits);
  const auto unit = kUnits.find(absl::AsciiStrToLower(RemoveSpaces(text.substr(digits.size()))));
  if (number && unit != kUnits.end() && !__builtin_mul_overflow(*number, unit->second, &value))
    return {};
  return MakeValueError("a non-negative integer, or a size such as 512MiB", text);
}

Status ParseSettingValue(std::string_view text, uint32_t& value) {
  uint64_t wide_value = 0;
  RETURN_IF_ERROR(ParseSettingValue(text, wide_value));
  if (wide_value > UINT32_MAX) return MakeValueError("an integer below 2^32", text);
  value = wide_value;
  return {};
}

Status ParseSettingValue(std::string_view text, double& value) {
  if (absl::SimpleAtod(ToAbslView(text), &value) && std::isfinite(value) && value >= 0) return {};
  return MakeValueError("a non-negative number", text);
}

Status ParseSettingValue(std::string_view text, bool& value) {
  if (absl::SimpleAtob(ToAbslView(text), &value)) return {};
  return MakeValueError("true or false", text);
}

Status ParseSettingValue(std::string_view text, Duration& value) {
  // Keeps the sum of a time and a few durations from overflowing.
  constexpr absl::Duration kMaxDuration = absl::Hours(10 * 365 * 24);
  absl::Duration duration;
  if (!absl::ParseDuration(RemoveSpaces(text), &duration) || duration < absl::ZeroDuration() ||
      duration > kMaxDuration) {
    return MakeValueError("a duration of up to 10 years with a unit, such as 500ms, 30s, 5m or 24h",
                          text);
  }
  value = absl::ToChronoNanoseconds(duration);
  return {};
}

Status ParseSettingValue(std::string_view text, std::string& value) {
  value = text;
  return {};
}

Status ParseSettingValue(std::string_view text, Address& value) {
  ASSIGN_OR_RETURN(value, text.empty() ? Address() : Address::ParseHostPort(text));
  return {};
}

Result<size_t> FindSettingChoice(std::string_view text, const std::vector<std::string>& choices) {
  const auto choice = std::ranges::find(choices, text);
  if (choice != choices.end()) return choice - choices.begin();
  return MakeValueError("one of " + absl::StrJoin(choices, ", "), text);
}

std::string FormatSettingValue(Duration value) {
  return FormatSettingValue(absl::FormatDuration(absl::FromChrono(value)));
}

std::string FormatSettingValue(const std::string& value) {
  std::string quoted;
  AppendJsonString(quoted, value);  // TOML's basic strings have the same escapes.
  return quoted;
}

std::string FormatSettingValue(const Address& value) {
  return FormatSettingValue(value.host.empty() ? "" : value.ToString());
}

Setting BindSecretSetting(std::string name, std::string& variable, std::string description) {
  Setting setting = BindSetting(std::move(name), variable, std::move(description));
  setting.format_value = nullptr;
  return setting;
}

Status ApplySetting(const Setting& setting, std::span<const std::string> texts,
                    std::string_view source) {
  const Status status = setting.parse_value(texts);
  return status ? status : AddSource(source, status.error());
}

Status ApplyTomlSettings(std::span<const Setting> settings, std::string_view text,
                         std::string_view path) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                     error.description());
  }
  for (const auto& [key, node] : document) {
    const std::string source =
        fmt::format("{}:{}: key {}", path, key.source().begin.line, QuoteExcerpt(key.str()));
    const auto setting = std::ranges::find(settings, key.str(), &Setting::name);
    if (setting == settings.end()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} is unknown: `wakedb serve --help` and `--help-tuning` list the settings",
                       source);
    }
    const auto texts = ConvertTomlValue(node, setting->kind == Setting::Kind::kList);
    if (!texts) return AddSource(source, texts.error());
    RETURN_IF_ERROR(ApplySetting(*setting, *texts, source));
  }
  return {};
}

Status ApplyEnvironmentSettings(std::span<const Setting> settings,
                                std::span<const std::string_view> environment) {
  for (const std::string_view entry : environment) {
    const std::string_view name = entry.substr(0, entry.find('='));
    if (!name.starts_with(kVariablePrefix)) continue;
    const auto setting = std::ranges::find(settings, name, &Setting::GetVariableName);
    if (setting == settings.end()) {
      if (IsForeignVariable(name)) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "environment variable {} is unknown: `wakedb serve --help` and "
                       "`--help-tuning` list the settings",
                       QuoteExcerpt(name));
    }
    const absl::string_view value = absl::ClippedSubstr(ToAbslView(entry), name.size() + 1);
    std::vector<std::string> texts{std::string(value)};
    if (setting->kind == Setting::Kind::kList) {
      texts = absl::StrSplit(value, ',', absl::SkipWhitespace());
      for (std::string& text : texts) absl::StripAsciiWhitespace(&text);
    }
    RETURN_IF_ERROR(ApplySetting(*setting, texts, name));
  }
  return {};
}

std::string FormatSettings(std::span<const Setting> settings) {
  std::string document;
  for (const Setting& setting : settings) {
    if (setting.format_value)
      document += fmt::format("{} = {}\n", setting.name, setting.format_value());
  }
  return document;
}

std::string FormatTuningPage(std::span<const Setting> settings) {
  std::string page = R"(# Tuning

`wakedb serve --help-tuning` prints this page. Its settings are given like [the others](configuration.md).
The defaults suit most deployments, and a release may change or remove these settings.
Sizes and counts named `max_*` are limits per node unless the description says otherwise.
)";
  std::string_view section;
  for (const Setting& setting : settings) {
    if (setting.tuning_section.empty()) continue;
    if (std::exchange(section, setting.tuning_section) != setting.tuning_section)
      page += fmt::format("\n## {}\n\n| Setting | Default | Meaning |\n|---|---|---|\n", section);
    page += fmt::format("| `{}` | {} | {} |\n", setting.name, setting.FormatForHelp(),
                        setting.description);
  }
  return page;
}

}  // namespace wakedb
