# `make test` compiles the TypeScript before it runs these. See docs/history-checker.md.
set(scripts ${CMAKE_CURRENT_SOURCE_DIR}/dist)

add_library(monotonic_timers MODULE faults/monotonic_timers.cc)
set_target_properties(monotonic_timers PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Runs a cluster of `target`. Further arguments are flags of main.js.
function(add_history_test name target)
  add_test(NAME history.${name}
    COMMAND node ${scripts}/main.js --binary=$<TARGET_FILE:${target}> ${ARGN})
  set_tests_properties(history.${name} PROPERTIES TIMEOUT 900 PROCESSORS 4 COST 100)
endfunction()

# Builds wakedb_with_<name> with one substitution in src/<FILE>. The test passes if FAULT leads to a
# violation of the guarantee VIOLATES.
function(add_planted_bug name)
  cmake_parse_arguments(PARSE_ARGV 1 bug "" "FILE;ORIGINAL;REPLACEMENT;FAULT;VIOLATES" "FLAGS")
  plant_bug(${name}.cc ${bug_FILE} "${bug_ORIGINAL}" "${bug_REPLACEMENT}")
  set(target wakedb_with_${name})
  add_executable(${target} ${name}.cc ${PROJECT_SOURCE_DIR}/src/cli/main.cc)
  target_compile_definitions(${target} PRIVATE WAKEDB_VERSION="${name}")
  target_link_libraries(${target} PRIVATE wakedb_cli)
  target_link_options(${target} PRIVATE LINKER:--strip-debug)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  add_history_test(detects_${name} ${target} --expect-violation=${bug_VIOLATES}
    --faults=${bug_FAULT} --duration-s=20 ${bug_FLAGS} -- --admin-interval-ms=0)
endfunction()

if(WAKEDB_SANITIZE)
  add_history_test(sanitized wakedb --settings=short --transactions --duration-s=60
    --faults=kill,terminate,isolate,partition-regions,store-faulty)
  # SIGABRT counts as a crash even in a node that was told to terminate.
  set(options halt_on_error=1:abort_on_error=1)
  set_property(TEST history.sanitized PROPERTY ENVIRONMENT
    ASAN_OPTIONS=${options} UBSAN_OPTIONS=${options} TSAN_OPTIONS=${options})
  set_property(TEST history.sanitized PROPERTY LABELS exclusive)
  set_property(TEST history.sanitized PROPERTY RUN_SERIAL TRUE)
  return()
endif()

add_test(NAME history.checker COMMAND node --test ${scripts}/checker/checker.test.js)
add_test(NAME history.ports COMMAND node --test ${scripts}/faults/ports.test.js)
add_history_test(default_settings wakedb)
add_history_test(short_settings wakedb --settings=short --overlap --seed=2 --duration-s=120)
add_history_test(lifecycle wakedb --lifecycle --sessions --faults=kill,terminate,store-faulty
  --duration-s=30 -- --large-table-mib=8)
add_history_test(drivers wakedb --drivers --irregular --lifecycle
  --faults=reset-peers,kill,terminate --duration-s=40 -- --think-time-ms=40)
add_history_test(partial_failures wakedb --faults=slow-store,slow-store-path,broken-link,region-loss)
add_history_test(transactions wakedb --transactions --faults=kill,isolate,partition-regions
  --duration-s=30 -- --think-time-ms=30)
add_history_test(hostile_databases wakedb --hostile-database-count=4 --faults= --duration-s=20)
# Each request ends in time and the cluster recovers, so only the missed takeover is a violation.
add_history_test(detects_missed_takeover wakedb --expect-violation=progress --faults=isolate
  --node-flag=failure-timeout=60s -- --admin-interval-ms=0)

add_planted_bug(early_acknowledgement FAULT isolate VIOLATES durability
  FILE database/primary/result_validator.cc
  ORIGINAL "lsn > pipeline.GetConfirmedLsn())"
  REPLACEMENT "!has_committed_ && lsn > pipeline.GetConfirmedLsn())")
add_planted_bug(no_seal FAULT isolate VIOLATES single-writer
  FILE log/stream_recovery.cc
  ORIGINAL "objects_.CreateSlot(slot, seal, context_)"
  REPLACEMENT "Result<std::optional<SlotContent>>()")
add_planted_bug(no_lease_check FAULT isolate VIOLATES linearizability
  FILE log/stream_writer.cc
  ORIGINAL "GetTime() < lease_expiry_.load() && GetWallTime() < lease_wall_expiry_.load()"
  REPLACEMENT "true")
add_planted_bug(ignored_token FAULT partition-regions VIOLATES min-token
  FILE database/replication/replica.cc
  ORIGINAL "freshness.min_token->lsn <= applied_lsn_"
  REPLACEMENT "true")
add_planted_bug(no_replay_check FAULT kill VIOLATES serializability FLAGS --transactions
  FILE database/primary/transaction_upgrade.cc
  ORIGINAL "!is_equivalent" REPLACEMENT "false && is_equivalent")
