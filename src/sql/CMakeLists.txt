add_wakedb_library(sql wakedb_storage sqlite)
