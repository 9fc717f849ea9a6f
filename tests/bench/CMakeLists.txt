add_wakedb_test(bench wakedb_bench)
target_compile_definitions(bench_test PRIVATE
  APPLICATION_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/applications")
