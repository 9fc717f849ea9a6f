add_wakedb_test(database wakedb_server wakedb_test_support)

# They print the rows of journal/sleep-policy.md and journal/one-round-wake.md.
foreach(name sleep_policy wake_designs)
  add_executable(${name}_experiment experiments/${name}.cc test_cluster.cc)
  target_include_directories(${name}_experiment PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_experiment PRIVATE wakedb_database wakedb_test_support GTest::gtest)
endforeach()
