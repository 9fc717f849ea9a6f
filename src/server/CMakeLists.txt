add_wakedb_library(server wakedb_database nlohmann_json::nlohmann_json simdjson::simdjson
  absl::time wslay)
