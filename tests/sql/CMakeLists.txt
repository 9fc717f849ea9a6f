add_wakedb_test(sql wakedb_test_support wakedb_bench)

# These print the tables of journal/checkpoint-runahead.md and journal/page-outlines.md and journal/layer-layout.md.
add_library(sql_experiments STATIC experiments/operations.cc test_database.cc)
target_link_libraries(sql_experiments PUBLIC wakedb_test_support wakedb_bench GTest::gmock)
add_executable(runahead_experiments experiments/main.cc)
add_executable(cold_sql_experiments experiments/cold_sql_main.cc)
add_executable(wake_experiments experiments/wake_main.cc experiments/layout.cc)
foreach(name runahead cold_sql wake)
  target_link_libraries(${name}_experiments PRIVATE sql_experiments)
endforeach()
