add_wakedb_library(http wakedb_runtime llhttp)
