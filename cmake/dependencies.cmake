# Third-party libraries. scripts/install-dependencies installs them.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS context)
foreach(package absl CLI11 fmt GTest mimalloc nlohmann_json OpenSSL pugixml simdjson spdlog)
  find_package(${package} REQUIRED)
endforeach()

# Only SQLite is taken from the conda prefix: its other libraries must not shadow the system's.
find_library(SQLITE_LIBRARY libsqlite3.so.0 HINTS ${PROJECT_SOURCE_DIR}/.deps/conda/lib REQUIRED)
find_file(SQLITE_HEADER sqlite3.h HINTS ${PROJECT_SOURCE_DIR}/.deps/conda/include REQUIRED)
configure_file(${SQLITE_LIBRARY} sqlite/libsqlite3.so.0 COPYONLY)
configure_file(${SQLITE_HEADER} sqlite/sqlite3.h COPYONLY)
add_library(sqlite SHARED IMPORTED)
set_target_properties(sqlite PROPERTIES
  IMPORTED_LOCATION ${PROJECT_BINARY_DIR}/sqlite/libsqlite3.so.0
  INTERFACE_INCLUDE_DIRECTORIES ${PROJECT_BINARY_DIR}/sqlite)

# Debian ships llhttp as C source.
add_library(llhttp STATIC /usr/share/llhttp/api.c /usr/share/llhttp/http.c /usr/share/llhttp/llhttp.c)
target_include_directories(llhttp SYSTEM PUBLIC /usr/share/include/llhttp)
target_compile_options(llhttp PRIVATE -w)
