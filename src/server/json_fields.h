#pragma once

// Reads the fields of the administration API's bodies. Each error names its field.

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <span>

#include "base/time.h"
#include "server/json_writer.h"

namespace wakedb {

using Json = nlohmann::json;
using OrderedJson = nlohmann::ordered_json;
using FieldNames = std::vector<std::string_view>;

Status CheckFieldNames(const Json& object, std::string_view description,
                       const FieldNames& known_names);
// An empty body stands for {}.
Status ParseBody(std::string_view body, const FieldNames& known_names, Json& object);

Result<WallTime> ParseTimestamp(const std::string& text);
// Zero becomes null.
OrderedJson FormatTimestamp(WallTime time);

template <typename Enum>
Result<Enum> ParseEnumName(std::string_view field_name, std::span<const std::string_view> names,
                           std::string_view text) {
  const auto name = std::ranges::find(names, text);
  if (name != names.end()) return static_cast<Enum>(name - names.begin());
  return MakeError(ErrorCode::kInvalidArgument, "{} must be one of {}, got {}", field_name,
                   fmt::join(names, ", "), QuoteExcerpt(text));
}

// Leaves `value` empty if the field is absent or null.
template <typename T>
Status ReadField(const Json& object, const char* name, std::optional<T>& value) {
  const auto field = object.find(name);
  if (field == object.end() || field->is_null()) return {};
  const Json example = T{};
  if (field->type() != example.type()) {
    return MakeError(ErrorCode::kInvalidArgument, "field \"{}\" must be a {}", name,
                     example.is_number() ? "non-negative integer" : example.type_name());
  }
  value = field->get<T>();
  return {};
}

// Keeps `value` if the field is absent or null.
template <typename T>
Status ReadFieldOrDefault(const Json& object, const char* name, T& value) {
  std::optional<T> field;
  RETURN_IF_ERROR(ReadField(object, name, field));
  if (field) value = *std::move(field);
  return {};
}

}  // namespace wakedb
