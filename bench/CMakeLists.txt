# wakedb_store supplies only the store profiles, for the roofline.
add_wakedb_library(bench wakedb_store sqlite CLI11::CLI11 nlohmann_json::nlohmann_json
  simdjson::simdjson)
target_include_directories(wakedb_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(wakedb-bench main.cc)
target_link_libraries(wakedb-bench PRIVATE $<$<NOT:$<BOOL:${WAKEDB_SANITIZE}>>:mimalloc> wakedb_bench)
