add_wakedb_test(sql wakedb_test_support)

# Prints the tables of journal/runahead.md.
add_executable(runahead_experiments experiments/main.cc test_database.cc)
target_link_libraries(runahead_experiments PRIVATE wakedb_test_support wakedb_bench GTest::gmock)
