add_wakedb_library(store wakedb_http pugixml::pugixml)
