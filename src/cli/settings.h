#pragma once

// Settings that can come from a flag, an environment variable or a TOML file.

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "runtime/network.h"

namespace wakedb {

struct Setting {
  enum class Kind : uint8_t { kScalar, kBoolean, kList };

  // The TOML key. "idle_timeout" is also --idle-timeout and WAKEDB_IDLE_TIMEOUT.
  std::string name;
  std::string description;
  Kind kind = Kind::kScalar;
  // Replaces the bound variable. Only a list receives other than one text.
  std::function<Status(std::span<const std::string> texts)> parse_value;
  // Returns the bound variable as a TOML value. Null for a secret.
  std::function<std::string()> format_value;
  // The heading under which `--help-tuning` lists it. Empty if `--help` does.
  std::string tuning_section = {};

  std::string GetFlagName() const;
  std::string GetVariableName() const;
  // The bound variable as help shows it, such as 64MiB. Empty for a secret or an empty list.
  std::string FormatForHelp() const;
};

// Numbers and durations must be positive unless the setting says otherwise.
enum class ZeroPolicy : uint8_t { kReject, kAllow };

// Integers accept a size unit ("64MiB"), and durations need a unit ("500ms").
Status ParseSettingValue(std::string_view text, uint64_t& value);
Status ParseSettingValue(std::string_view text, uint32_t& value);
Status ParseSettingValue(std::string_view text, double& value);
Status ParseSettingValue(std::string_view text, bool& value);
Status ParseSettingValue(std::string_view text, Duration& value);
Status ParseSettingValue(std::string_view text, std::string& value);
Status ParseSettingValue(std::string_view text, Address& value);

Result<size_t> FindSettingChoice(std::string_view text, const std::vector<std::string>& choices);

std::string FormatSettingValue(Duration value);
std::string FormatSettingValue(const std::string& value);
std::string FormatSettingValue(const Address& value);

template <typename T>
  requires std::is_arithmetic_v<T>
std::string FormatSettingValue(T value) {
  return fmt::format("{}", value);
}

// `variable` must outlive the setting.
template <typename T>
Setting BindSetting(std::string name, T& variable, std::string description,
                    ZeroPolicy zero_policy = ZeroPolicy::kReject) {
  constexpr bool kIsBoolean = std::same_as<T, bool>;
  return {std::move(name), std::move(description),
          kIsBoolean ? Setting::Kind::kBoolean : Setting::Kind::kScalar,
          [=, &variable](std::span<const std::string> texts) -> Status {
            RETURN_IF_ERROR(ParseSettingValue(texts.back(), variable));
            if constexpr ((std::integral<T> && !kIsBoolean) || std::same_as<T, Duration>) {
              if (variable == T{} && zero_policy == ZeroPolicy::kReject) {
                return MakeError(ErrorCode::kInvalidArgument, "must be greater than 0");
              }
            }
            return {};
          },
          [&variable] { return FormatSettingValue(variable); }};
}

template <typename T>
Setting BindSetting(std::string name, std::vector<T>& variable, std::string description) {
  return {std::move(name), std::move(description), Setting::Kind::kList,
          [&variable](std::span<const std::string> texts) -> Status {
            variable.clear();
            for (const std::string& text : texts)
              RETURN_IF_ERROR(ParseSettingValue(text, variable.emplace_back()));
            return {};
          },
          [&variable] {
            std::string text;
            for (const T& element : variable)
              text += (text.empty() ? "" : ", ") + FormatSettingValue(element);
            return '[' + text + ']';
          }};
}

// `choices` names the values of the enumeration, from 0 on.
template <typename T>
Setting BindEnumSetting(std::string name, T& variable, const std::vector<std::string>& choices,
                        std::string description) {
  return {std::move(name), std::move(description), Setting::Kind::kScalar,
          [=, &variable](std::span<const std::string> texts) -> Status {
            ASSIGN_OR_RETURN(const size_t index, FindSettingChoice(texts.back(), choices));
            variable = static_cast<T>(index);
            return {};
          },
          [=, &variable] { return FormatSettingValue(choices[static_cast<size_t>(variable)]); }};
}

Setting BindSecretSetting(std::string name, std::string& variable, std::string description);

// `source` names the key, variable or flag in an error.
Status ApplySetting(const Setting& setting, std::span<const std::string> texts,
                    std::string_view source);

// An unknown key is an error. A table gives a list its entries as "KEY=VALUE".
Status ApplyTomlSettings(std::span<const Setting> settings, std::string_view text,
                         std::string_view path);

// `environment` holds "NAME=VALUE" entries. An unknown WAKEDB_* name is an error. Commas separate
// the elements of a list.
Status ApplyEnvironmentSettings(std::span<const Setting> settings,
                                std::span<const std::string_view> environment);

// Returns a TOML document of the current values, without secrets.
std::string FormatSettings(std::span<const Setting> settings);

// Returns docs/tuning.md.
std::string FormatTuningPage(std::span<const Setting> settings);

}  // namespace wakedb
