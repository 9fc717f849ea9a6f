#pragma once

// Builders of Hrana requests, independent of the server's own JSON code.

#include <nlohmann/json.hpp>

namespace wakedb {

using Json = nlohmann::json;

inline Json MakeInteger(int64_t value) {
  return {{"type", "integer"}, {"value", std::to_string(value)}};
}

inline Json MakeExecute(std::string_view sql, const std::vector<Json>& arguments = {}) {
  return {{"type", "execute"}, {"stmt", {{"sql", sql}, {"args", arguments}}}};
}

inline Json MakeExecuteStored(int sql_id) {
  return {{"type", "execute"}, {"stmt", {{"sql_id", sql_id}}}};
}

inline Json MakeStoreSql(int sql_id, std::string_view sql) {
  return {{"type", "store_sql"}, {"sql_id", sql_id}, {"sql", sql}};
}

inline Json MakeClose() { return {{"type", "close"}}; }

inline Json MakeBatch(const std::vector<std::string>& statements) {
  Json steps = Json::array();
  for (const std::string& sql : statements) steps.push_back({{"stmt", {{"sql", sql}}}});
  return {{"steps", steps}};
}

inline Json MakePipeline(const std::vector<Json>& requests, const Json& baton = nullptr) {
  return {{"baton", baton}, {"requests", requests}};
}

inline constexpr std::string_view kEndlessInsert =
    "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) "
    "INSERT INTO t SELECT count(*) FROM s";

// Returns SQL that selects the integers from 1 to `row_count`, each with 100 bytes of text.
inline std::string MakeSeriesQuery(int row_count) {
  return "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < " +
         std::to_string(row_count) + ") SELECT n, hex(zeroblob(50)) FROM s";
}

}  // namespace wakedb
