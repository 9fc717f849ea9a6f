include(GoogleTest)

add_library(wakedb_test_main STATIC main.cc)
target_link_libraries(wakedb_test_main PUBLIC wakedb_base GTest::gmock rapidcheck)

# Builds the sources of the current directory as <name>_test. Further arguments are linked.
function(add_wakedb_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${ARGN} wakedb_test_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 60 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    PROPERTIES TIMEOUT 900 ENVIRONMENT RC_PARAMS=seed=1)
endfunction()

# Generates `output` from src/`file`, with its only occurrence of `original` replaced. In an
# executable, the linker prefers that object to the library's.
function(plant_bug output file original replacement)
  set(input ${PROJECT_SOURCE_DIR}/src/${file})
  set(script ${PROJECT_SOURCE_DIR}/tests/plant_bug.cmake)
  add_custom_command(OUTPUT ${output} DEPENDS ${input} ${script} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DINPUT=${input} -DOUTPUT=${output} "-DORIGINAL=${original}"
      "-DREPLACEMENT=${replacement}" -P ${script})
endfunction()

if(NOT WAKEDB_SANITIZE)
  file(GLOB models CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/specs/*.pml)
  foreach(model ${models})
    cmake_path(GET model STEM name)
    add_test(NAME model.${name} COMMAND ${PROJECT_SOURCE_DIR}/scripts/check-models ${model})
    set_tests_properties(model.${name} PROPERTIES ENVIRONMENT JOBS=2 PROCESSORS 2 COST 50)
  endforeach()
  # The longest search starts first.
  set_tests_properties(model.takeover PROPERTIES COST 200)
endif()

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt)
if(WAKEDB_SANITIZE STREQUAL thread)
  # These have one thread.
  list(FILTER test_lists EXCLUDE REGEX "/(collection|fuzz|simulation)/CMakeLists.txt$")
endif()
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
