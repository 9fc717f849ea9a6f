file(GLOB sources CONFIGURE_DEPENDS simulator/*.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(wakedb_simulator STATIC ${sources} ../database/test_cluster.cc
  ../server/websocket_client.cc)
target_link_libraries(wakedb_simulator PUBLIC wakedb_server wakedb_test_support GTest::gtest)

add_executable(simulate simulator/main.cc)
if(NOT WAKEDB_SANITIZE)
  target_link_libraries(simulate PRIVATE mimalloc)
endif()
target_link_libraries(simulate PRIVATE wakedb_simulator CLI11::CLI11)

add_wakedb_test(simulation wakedb_simulator)
add_test(NAME simulation.Seeds COMMAND simulate --seed-count 300 --jobs 2)
# Two processes have different addresses and hash seeds.
add_test(NAME simulation.SeedsReplayInAnotherProcess COMMAND bash -ec
  "first=$($0 $@); second=$($0 $@); diff <(echo \"$first\") <(echo \"$second\")"
  $<TARGET_FILE:simulate> --seed-count 30 --print-summaries)
if(NOT WAKEDB_SANITIZE)
  # The seed that found core-19.
  add_test(NAME simulation.ReadAfterUndeletion COMMAND simulate --first-seed 82038332)
  # The seeds that found core-51 and core-52.
  add_test(NAME simulation.VerifyOutlastsRetention COMMAND simulate --first-seed 85028766)
  add_test(NAME simulation.RelocationAfterFaults COMMAND simulate --first-seed 85079034)
endif()
