add_wakedb_test(store wakedb_store wakedb_localstore)

# Prints the tables of journal/hedging.md and journal/store-scheduler.md.
add_executable(store_experiments experiments/main.cc fleet_workload.cc link_limited_store.cc
               shared_bucket_workload.cc tls_fleet_workload.cc)
target_include_directories(store_experiments PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(store_experiments PRIVATE wakedb_store)

add_executable(get_cost experiments/get_cost.cc)
target_link_libraries(get_cost PRIVATE wakedb_store)
