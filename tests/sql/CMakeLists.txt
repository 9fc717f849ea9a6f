add_wakedb_test(sql wakedb_test_support wakedb_bench)

# Prints the tables of journal/runahead.md.
add_executable(runahead_experiments experiments/main.cc experiments/operations.cc test_database.cc)
target_link_libraries(runahead_experiments PRIVATE wakedb_test_support wakedb_bench GTest::gmock)

# Prints the tables of journal/page-outlines.md.
add_executable(wake_experiments experiments/wake_main.cc experiments/operations.cc test_database.cc)
target_link_libraries(wake_experiments PRIVATE wakedb_test_support wakedb_bench GTest::gmock)
