add_wakedb_test(database wakedb_server wakedb_test_support)

# Prints the rows of journal/sleep-policy.md.
add_executable(sleep_policy_experiment experiments/sleep_policy.cc test_cluster.cc)
target_include_directories(sleep_policy_experiment PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(sleep_policy_experiment PRIVATE wakedb_database wakedb_test_support
  GTest::gtest)
