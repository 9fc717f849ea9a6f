#include "server/settings_json.h"

#include <set>

namespace wakedb {
namespace {

constexpr std::string_view kCachePolicyNames[] = {"auto", "always", "never"};
static_assert(std::size(kCachePolicyNames) ==
              std::to_underlying(DatabaseCachePolicy::kMaxValue) + 1);

constexpr std::string_view kTransactionModeNames[] = {"locking", "concurrent"};
static_assert(std::size(kTransactionModeNames) ==
              std::to_underlying(TransactionMode::kMaxValue) + 1);

constexpr uint64_t kMaxDurationMs = std::chrono::years(10) / 1ms;
constexpr uint64_t kMaxRequestRate = 100'000'000;

template <typename Enum>
Status ReadEnum(const Json& object, const char* name, std::span<const std::string_view> names,
                std::optional<Enum>& value) {
  std::optional<std::string> text;
  RETURN_IF_ERROR(ReadField(object, name, text));
  if (!text) return {};
  ASSIGN_OR_RETURN(value, ParseEnumName<Enum>(name, names, *text));
  return {};
}

Status ReadFlag(const Json& object, const char* name, bool default_value,
                std::optional<bool>& value) {
  if (object.contains(name)) value = default_value;
  return ReadField(object, name, value);
}

// Sets `value` to an empty optional for null.
template <typename T>
Status ReadLimit(const Json& object, const char* name, uint64_t min_value, uint64_t max_value,
                 T unit, std::optional<std::optional<T>>& value) {
  if (!object.contains(name)) return {};
  std::optional<uint64_t> count;
  RETURN_IF_ERROR(ReadField(object, name, count));
  value.emplace();
  if (!count) return {};
  if (*count < min_value || *count > max_value) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must be null or from {} to {}, got {}", name,
                     min_value, max_value, *count);
  }
  value->emplace(unit * static_cast<int64_t>(*count));
  return {};
}

Result<std::optional<WallTime>> ReadExpiryTime(const Json& object) {
  std::optional<std::string> text;
  RETURN_IF_ERROR(ReadField(object, "expires_at", text));
  if (!text) return std::nullopt;
  ASSIGN_OR_RETURN(const WallTime time, ParseTimestamp(*text));
  constexpr std::chrono::sys_days kEndTime = std::chrono::year(10000) / 1 / 1;
  if (time > WallTime() && time < kEndTime) return time;
  return MakeError(ErrorCode::kInvalidArgument, "expires_at must be from 1970 to 9999, got {}",
                   QuoteExcerpt(*text));
}

Result<std::vector<std::string>> ReadRegions(const Json& field) {
  if (field.is_null()) return std::vector<std::string>();
  // An empty variable in a script must not lift the restriction.
  if (!field.is_array() || field.empty() || !std::ranges::all_of(field, &Json::is_string)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(field "allowed_regions" must be null or a non-empty array of strings)");
  }
  const auto regions = field.get<std::set<std::string>>();
  return std::vector(regions.begin(), regions.end());
}

// Json sorts the keys.
Result<Labels> ReadLabels(const Json& field) {
  if (!field.is_null() && (!field.is_object() || !std::ranges::all_of(field, &Json::is_string)))
    return MakeError(ErrorCode::kInvalidArgument, R"(field "labels" must be an object of strings)");
  Labels labels;
  for (const auto& label : field.items())
    labels.emplace_back(label.key(), label.value().get<std::string>());
  return labels;
}

OrderedJson FormatMilliseconds(std::optional<Duration> duration) {
  return duration ? OrderedJson(*duration / 1ms) : OrderedJson();
}

}  // namespace

FieldNames ListSettingNames(FieldNames other_names) {
  other_names.insert(
      other_names.begin(),
      {"primary_region", "max_size_bytes", "cache_policy", "transaction_mode", "allowed_regions",
       "idle_timeout_ms", "retention_period_ms", "delete_protection", "expires_at", "read_only",
       "max_requests_per_second", "labels", "backup"});
  return other_names;
}

Result<DatabaseSettings> ReadSettings(const Json& object) {
  DatabaseSettings settings;
  RETURN_IF_ERROR(ReadField(object, "primary_region", settings.primary_region));
  if (settings.primary_region) RETURN_IF_ERROR(ValidateName("region", *settings.primary_region));
  RETURN_IF_ERROR(ReadField(object, "max_size_bytes", settings.max_size_bytes));
  RETURN_IF_ERROR(ReadEnum(object, "cache_policy", kCachePolicyNames, settings.cache_policy));
  RETURN_IF_ERROR(
      ReadEnum(object, "transaction_mode", kTransactionModeNames, settings.transaction_mode));
  RETURN_IF_ERROR(ReadLimit(object, "idle_timeout_ms", 1, kMaxDurationMs, Duration(1ms),
                            settings.idle_timeout));
  RETURN_IF_ERROR(ReadLimit(object, "retention_period_ms", 0, kMaxDurationMs, Duration(1ms),
                            settings.retention_period));
  RETURN_IF_ERROR(ReadLimit(object, "max_requests_per_second", 1, kMaxRequestRate, uint64_t{1},
                            settings.max_requests_per_second));
  RETURN_IF_ERROR(ReadFlag(object, "delete_protection", false, settings.has_delete_protection));
  RETURN_IF_ERROR(ReadFlag(object, "read_only", false, settings.is_read_only));
  RETURN_IF_ERROR(ReadFlag(object, "backup", true, settings.allows_backup));
  if (object.contains("expires_at")) {
    ASSIGN_OR_RETURN(settings.expiry_time.emplace(), ReadExpiryTime(object));
  }
  if (object.contains("allowed_regions")) {
    ASSIGN_OR_RETURN(settings.allowed_regions, ReadRegions(object["allowed_regions"]));
  }
  if (object.contains("labels")) {
    ASSIGN_OR_RETURN(settings.labels, ReadLabels(object["labels"]));
  }
  return settings;
}

void AddSettings(const DatabaseStatus& status, OrderedJson& object) {
  const DatabasePolicy& policy = status.policy;
  object["cache_policy"] = kCachePolicyNames[std::to_underlying(status.cache_policy)];
  object["transaction_mode"] = kTransactionModeNames[std::to_underlying(status.transaction_mode)];
  object["allowed_regions"] =
      policy.allowed_regions.empty() ? OrderedJson() : OrderedJson(policy.allowed_regions);
  object["idle_timeout_ms"] = FormatMilliseconds(policy.idle_timeout);
  object["retention_period_ms"] = FormatMilliseconds(policy.retention_period);
  object["delete_protection"] = policy.has_delete_protection;
  object["expires_at"] = FormatTimestamp(policy.expiry_time.value_or(WallTime()));
  object["read_only"] = policy.is_read_only;
  object["max_requests_per_second"] =
      policy.max_requests_per_second ? OrderedJson(*policy.max_requests_per_second) : OrderedJson();
  object["labels"] = FormatLabels(policy.labels);
  object["backup"] = policy.allows_backup;
}

Result<DatabaseSelector> ReadSelector(const Json& object) {
  RETURN_IF_ERROR(CheckFieldNames(object, "selector", {"prefix", "region", "labels"}));
  DatabaseSelector selector;
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "prefix", selector.prefix));
  RETURN_IF_ERROR(ReadFieldOrDefault(object, "region", selector.region));
  ASSIGN_OR_RETURN(selector.labels, ReadLabels(object.value("labels", Json())));
  // An empty variable in a script must not widen the selection.
  for (const auto& field : object.items()) {
    const Json& value = field.value();
    if (value.is_string() ? !value.get_ref<const std::string&>().empty() : !value.empty()) continue;
    return MakeError(ErrorCode::kInvalidArgument, "field \"{}\" of the selector is empty",
                     field.key());
  }
  return selector;
}

OrderedJson FormatSelector(const DatabaseSelector& selector) {
  OrderedJson object = OrderedJson::object();
  if (!selector.prefix.empty()) object["prefix"] = selector.prefix;
  if (!selector.region.empty()) object["region"] = selector.region;
  if (!selector.labels.empty()) object["labels"] = FormatLabels(selector.labels);
  return object;
}

OrderedJson FormatLabels(const Labels& labels) {
  OrderedJson object = OrderedJson::object();
  for (const auto& [key, value] : labels) object[key] = value;
  return object;
}

}  // namespace wakedb
