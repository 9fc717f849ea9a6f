add_wakedb_library(cli wakedb_localstore wakedb_server CLI11::CLI11)
