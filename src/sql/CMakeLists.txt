add_wakedb_library(sql wakedb_sandbox wakedb_storage simdjson::simdjson sqlite)
