# Third-party libraries. scripts/install-dependencies installs them.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS context)
foreach(package absl CLI11 fmt GTest mimalloc nlohmann_json OpenSSL pugixml simdjson spdlog)
  find_package(${package} REQUIRED)
endforeach()

# scripts/prepare-sources fills these.
set(SQLITE_DIRECTORY ${PROJECT_SOURCE_DIR}/.deps/sqlite)
set(SQLITE_EXTENSION_DIRECTORY ${PROJECT_SOURCE_DIR}/.deps/sqlite-extensions)
set(WABT_DIRECTORY ${PROJECT_SOURCE_DIR}/.deps/wabt)
if(NOT EXISTS ${SQLITE_EXTENSION_DIRECTORY})
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/scripts/prepare-sources COMMAND_ERROR_IS_FATAL ANY)
endif()
set(SQLITE_FEATURES DQS=3 OMIT_LOAD_EXTENSION SOUNDEX STRICT_SUBTYPE
  ENABLE_DBSTAT_VTAB ENABLE_EXPLAIN_COMMENTS ENABLE_FTS3 ENABLE_FTS3_PARENTHESIS ENABLE_FTS4
  ENABLE_FTS5 ENABLE_GEOPOLY ENABLE_MATH_FUNCTIONS ENABLE_PERCENTILE ENABLE_RTREE ENABLE_STAT4
  ENABLE_UPDATE_DELETE_LIMIT)
list(TRANSFORM SQLITE_FEATURES PREPEND SQLITE_)

# Without the sandbox, for local files of the command line, tests and benchmarks.
add_library(sqlite STATIC ${SQLITE_DIRECTORY}/sqlite3.c)
target_include_directories(sqlite SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/sqlite)
configure_file(${SQLITE_DIRECTORY}/sqlite3.h sqlite/sqlite3.h COPYONLY)
target_compile_definitions(sqlite PRIVATE ${SQLITE_FEATURES} SQLITE_USE_URI)
target_compile_options(sqlite PRIVATE -w -O2 -fno-sanitize=all)
set_target_properties(sqlite PROPERTIES C_COMPILER_LAUNCHER "${CMAKE_CXX_COMPILER_LAUNCHER}")

# OpenSSL 3.5 needs a third of 3.0's CPU time (journal/store-connections.md) and has the same ABI.
# The build directory and the tarball load it. The .deb uses the system's, which apt keeps updated.
set(OPENSSL_LIBRARY_DIRECTORY ${PROJECT_SOURCE_DIR}/.deps/openssl/lib)
if(OPENSSL_VERSION VERSION_LESS 3.5 AND EXISTS ${OPENSSL_LIBRARY_DIRECTORY}/libssl.so.3)
  # Copies, because the prefix's other libraries must not shadow the system's.
  foreach(library libssl.so.3 libcrypto.so.3)
    configure_file(${OPENSSL_LIBRARY_DIRECTORY}/${library} openssl/${library} COPYONLY)
    list(APPEND BUNDLED_OPENSSL_LIBRARIES ${PROJECT_BINARY_DIR}/openssl/${library})
  endforeach()
  list(APPEND CMAKE_BUILD_RPATH ${PROJECT_BINARY_DIR}/openssl)
endif()

# Debian ships llhttp as C source.
add_library(llhttp STATIC /usr/share/llhttp/api.c /usr/share/llhttp/http.c /usr/share/llhttp/llhttp.c)
target_include_directories(llhttp SYSTEM PUBLIC /usr/share/include/llhttp)
target_compile_options(llhttp PRIVATE -w)
