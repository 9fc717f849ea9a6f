# wakedb_store supplies only the store profiles, for the roofline. wakedb_cli supplies
# ChildProcess and CommitToken.
add_wakedb_library(bench wakedb_cli wakedb_store sqlite CLI11::CLI11 nlohmann_json::nlohmann_json
  simdjson::simdjson)
target_include_directories(wakedb_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(wakedb-bench main.cc)
# Sanitizers replace the allocator themselves.
if(NOT WAKEDB_SANITIZE)
  target_link_libraries(wakedb-bench PRIVATE mimalloc)
endif()
target_link_libraries(wakedb-bench PRIVATE wakedb_bench)
