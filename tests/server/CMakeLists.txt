add_wakedb_test(server wakedb_cli)

add_executable(pipeline_benchmark benchmark/pipeline_benchmark.cc)
if(NOT WAKEDB_SANITIZE)
  target_link_libraries(pipeline_benchmark PRIVATE mimalloc)
endif()
target_link_libraries(pipeline_benchmark PRIVATE wakedb_server)
