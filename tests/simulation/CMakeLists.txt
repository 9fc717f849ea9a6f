file(GLOB sources CONFIGURE_DEPENDS simulator/*.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(wakedb_simulator STATIC ${sources} ../database/test_cluster.cc
  ../server/websocket_client.cc)
target_link_libraries(wakedb_simulator PUBLIC wakedb_server wakedb_test_support GTest::gtest)

add_library(simulator_main OBJECT simulator/main.cc)
target_link_libraries(simulator_main PUBLIC wakedb_simulator CLI11::CLI11)
add_executable(simulate)
if(NOT WAKEDB_SANITIZE)
  target_link_libraries(simulate PRIVATE mimalloc)
endif()
target_link_libraries(simulate PRIVATE simulator_main)

# Builds the simulation with one substitution in src/database/`file`. The test passes if a seed of
# the workload that `first_seed` selects then reports `violation`.
function(add_workload_bug first_seed name violation file original replacement)
  plant_bug(${name}.cc database/${file} "${original}" "${replacement}")
  set(target simulate_with_${name})
  add_executable(${target} ${name}.cc)
  target_link_libraries(${target} PRIVATE simulator_main)
  target_link_options(${target} PRIVATE LINKER:--strip-debug)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  add_test(NAME simulation.detects_${name}
    COMMAND ${target} --first-seed ${first_seed} --seed-step 8 --seed-count 200 --max-failures 5)
  set_tests_properties(simulation.detects_${name} PROPERTIES PASS_REGULAR_EXPRESSION ${violation})
endfunction()

function(add_transaction_bug name violation file original replacement)
  add_workload_bug(3 ${name} "${violation}" ${file} "${original}" "${replacement}")
endfunction()

add_wakedb_test(simulation wakedb_simulator wakedb_localstore)
target_sources(simulation_test PRIVATE overload/limited_store_server.cc
  overload/overload_scenario.cc ../store/link_limited_store.cc)
add_test(NAME simulation.Seeds COMMAND simulate --seed-count 300 --jobs 2)
# Two processes have different addresses and hash seeds.
add_test(NAME simulation.SeedsReplayInAnotherProcess COMMAND bash -ec
  "first=$($0 $@); second=$($0 $@); diff <(echo \"$first\") <(echo \"$second\")"
  $<TARGET_FILE:simulate> --seed-count 30 --print-summaries)
if(NOT WAKEDB_SANITIZE)
  add_transaction_bug(no_shadow_comparison "unconfirmed read|wrong token" transaction/shadow_transaction.cc
    "is_equivalent != true || replayed_state_ != call.state) {"
    "!is_equivalent || (results = call.results).empty()) {")
  add_transaction_bug(any_early_rowid "reveals a value" transaction/shadow_transaction.cc
    "recorded.run_start <= rowid && " "true && ")
  add_transaction_bug(unchecked_later_request "unconfirmed read" primary/result_validator.cc
    "observed_lsn_ = GetBindingLsn()" "observed_lsn_ = primary_.GetPipeline().GetConfirmedLsn()")
  add_transaction_bug(concurrent_on_head "unconfirmed read" primary/transaction_driver.cc
    "std::move(snapshot)" "primary_.GetPages().GetHeadSnapshot()")
  add_transaction_bug(no_replay_comparison "not serializable" primary/transaction_upgrade.cc
    "!is_equivalent" "false && is_equivalent")
  add_workload_bug(7 unchecked_selector "outdated condition" common/manifest_conditions.cc
    "!selector ||" "true ||")
  add_workload_bug(4 outdated_claim_answers_flush "stale read" primary/retained_claims.cc
    "return !stored.manifest.owner && stored.manifest.IsLive()" "return true")
  # The seed that found core-19.
  add_test(NAME simulation.ReadAfterUndeletion COMMAND simulate --first-seed 82038332)
  # The seeds that found core-51 and core-52.
  add_test(NAME simulation.VerifyOutlastsRetention COMMAND simulate --first-seed 85028766)
  add_test(NAME simulation.RelocationAfterFaults COMMAND simulate --first-seed 85079034)
endif()
