cmake_minimum_required(VERSION 3.25)
project(wakedb VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_STRIP ${PROJECT_SOURCE_DIR}/packaging/strip-executable)
set(WAKEDB_SANITIZE "" CACHE STRING "Value of -fsanitize")

# g++ 12 reports false positives for -Wrestrict in std::string (GCC bug 105329).
add_compile_options(-Wall -Wextra -Werror=unused-result -Werror=return-type
  -Wno-missing-field-initializers -Wno-restrict -fno-omit-frame-pointer)
if(WAKEDB_SANITIZE)
  add_compile_options(-fsanitize=${WAKEDB_SANITIZE} -fno-sanitize-recover=all -O1)
  add_link_options(-fsanitize=${WAKEDB_SANITIZE})
endif()

include(cmake/dependencies.cmake)

# Builds the sources below the current directory as wakedb_<name>. Further arguments are linked.
function(add_wakedb_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/(main|operator_new)\\.cc$")
  add_library(wakedb_${name} STATIC ${sources} CMakeLists.txt)
  set_target_properties(wakedb_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(wakedb_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(wakedb_${name} PUBLIC ${ARGN})
endfunction()

# A directory depends only on those before it.
foreach(directory base allocator runtime sandbox http store log storage sql cluster database server
    localstore cli)
  add_subdirectory(src/${directory})
endforeach()

add_subdirectory(bench)
add_subdirectory(packaging)

enable_testing()
add_subdirectory(tests)
