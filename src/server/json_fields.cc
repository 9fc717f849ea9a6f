#include "server/json_fields.h"

#include <absl/time/time.h>

#include "server/json_parser.h"

namespace wakedb {

Status CheckFieldNames(const Json& object, std::string_view description,
                       const FieldNames& known_names) {
  if (!object.is_object()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must be a JSON object", description);
  }
  for (const auto& field : object.items()) {
    if (std::ranges::find(known_names, field.key()) != known_names.end()) continue;
    return MakeError(
        ErrorCode::kInvalidArgument, "unknown field {} in {}: expected {}",
        QuoteExcerpt(field.key()), description,
        std::empty(known_names) ? "no field" : fmt::to_string(fmt::join(known_names, ", ")));
  }
  return {};
}

Status ParseBody(std::string_view body, const FieldNames& known_names, Json& object) {
  Result<Json> parsed = ParseJson(body.empty() ? "{}" : body, RepeatedKeys::kRefuse);
  if (!parsed) parsed.error().message.insert(0, "the body is not JSON that a node accepts: ");
  ASSIGN_OR_RETURN(object, std::move(parsed));
  return CheckFieldNames(object, "the body", known_names);
}

Result<WallTime> ParseTimestamp(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "timestamp {} must be RFC 3339 with a time zone, such as 2030-01-31T08:00:00Z",
                     QuoteExcerpt(text));
  }
  return WallTime(std::chrono::microseconds(absl::ToUnixMicros(time)));
}

OrderedJson FormatTimestamp(WallTime time) {
  if (time == WallTime()) return {};
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                          absl::FromUnixMicros(time.time_since_epoch() / 1us), absl::UTCTimeZone());
}

}  // namespace wakedb
