add_wakedb_test(log wakedb_log)

add_executable(log_benchmark benchmark/log_benchmark.cc)
target_link_libraries(log_benchmark PRIVATE wakedb_log)
