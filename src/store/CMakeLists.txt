add_wakedb_library(store wakedb_http absl::time pugixml::pugixml)
