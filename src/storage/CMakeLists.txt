add_wakedb_library(storage wakedb_log roaring)
