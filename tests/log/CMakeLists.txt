add_wakedb_test(log wakedb_log)
target_sources(log_test PRIVATE ../store/link_limited_store.cc)

add_executable(log_benchmark benchmark/log_benchmark.cc)
target_link_libraries(log_benchmark PRIVATE wakedb_log)
