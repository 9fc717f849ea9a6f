add_wakedb_library(log wakedb_store)
