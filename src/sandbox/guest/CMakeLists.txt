# Compiles SQLite and this directory to WebAssembly, and that through C to the objects of wakedb_guest.
find_program(CLANG clang-19 REQUIRED)
set(compile ${CMAKE_CXX_COMPILER_LAUNCHER} ${CLANG} -O2 -DNDEBUG)
set(source_directory ${CMAKE_CURRENT_SOURCE_DIR})
set(binary_directory ${CMAKE_CURRENT_BINARY_DIR})

# An empty SQLITE_PRIVATE lets the other source files call SQLite's internal functions.
list(TRANSFORM SQLITE_FEATURES PREPEND -D OUTPUT_VARIABLE guest_flags)
list(APPEND guest_flags --target=wasm32-wasi -std=gnu23 -mbulk-memory -mnontrapping-fptoint
  -mno-reference-types -isystem${SQLITE_DIRECTORY} -isystem${SQLITE_EXTENSION_DIRECTORY}
  -include${source_directory}/hooks.h
  -DSQLITE_PRIVATE= -DSQLITE_OS_OTHER -DSQLITE_THREADSAFE=0 -DSQLITE_OMIT_SHARED_CACHE
  -DSQLITE_DEFAULT_MEMSTATUS=0 -DSQLITE_OMIT_LOOKASIDE -DSQLITE_UNTESTABLE -DSQLITE_BYTEORDER=1234)
# For clang-tidy.
list(JOIN guest_flags "\n" flag_lines)
file(CONFIGURE OUTPUT compile_flags.txt CONTENT "${flag_lines}\n")

file(GLOB patches CONFIGURE_DEPENDS patches/*/*.patch)
add_custom_command(OUTPUT sqlite3.c
  COMMAND ${source_directory}/apply-patches ${SQLITE_DIRECTORY}/sqlite3.c sqlite3.c
  DEPENDS apply-patches patches/series ${patches} ${SQLITE_DIRECTORY}/sqlite3.c)
add_custom_command(OUTPUT sqlite3.o COMMAND ${compile} ${guest_flags} -w -c sqlite3.c
  DEPENDS ${binary_directory}/sqlite3.c hooks.h abi.h)

set(objects sqlite3.o)
file(GLOB sources CONFIGURE_DEPENDS *.c)
file(GLOB headers CONFIGURE_DEPENDS *.h)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_custom_command(OUTPUT ${name}.o COMMAND ${compile} ${guest_flags} -Wall -c ${source}
    DEPENDS ${source} ${headers})
  list(APPEND objects ${name}.o)
endforeach()

set(part_count 16)
foreach(number RANGE 1 ${part_count})
  math(EXPR index "${number} - 1")
  list(APPEND parts module_${index}.c)
endforeach()
# The stack comes first, so that its overflow hits the unmapped first page.
add_custom_command(OUTPUT module.h module-impl.h ${parts}
  COMMAND ${CLANG} --target=wasm32-wasi -nostartfiles ${objects} -o guest.wasm
    -Wl,--no-entry,--import-undefined,--stack-first,-z,stack-size=1048576
  COMMAND ${source_directory}/translate-module ${WABT_DIRECTORY}/wasm2c guest.wasm ${part_count}
  DEPENDS ${objects} translate-module)

# Segue addresses linear memory through the GS register. A guard page ends the native stack.
set(module_flags -g1 -w -fPIE -fno-plt -fno-omit-frame-pointer -fno-strict-aliasing -ffp-contract=off
  -fstack-clash-protection -I${WABT_DIRECTORY} -I. -include${source_directory}/native_imports.h)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  list(APPEND module_flags -DWASM_RT_ALLOW_SEGUE=1 -mfsgsbase)
endif()
if(WAKEDB_SANITIZE STREQUAL thread)
  list(APPEND module_flags -DAVOID_INTERCEPTORS)
endif()
foreach(part ${parts})
  add_custom_command(OUTPUT ${part}.o COMMAND ${compile} ${module_flags} -c ${part} -o ${part}.o
    DEPENDS ${binary_directory}/${part} native_imports.h)
  list(APPEND module_objects ${binary_directory}/${part}.o)
endforeach()

add_library(wakedb_guest STATIC ${module_objects} ${binary_directory}/module.h)
set_target_properties(wakedb_guest PROPERTIES LINKER_LANGUAGE C)
target_include_directories(wakedb_guest SYSTEM INTERFACE ${binary_directory} ${WABT_DIRECTORY})
