add_subdirectory(guest)
add_wakedb_library(sandbox wakedb_runtime)
target_link_libraries(wakedb_sandbox PRIVATE wakedb_guest)
target_link_libraries(wakedb_guest INTERFACE wakedb_sandbox)
# Its frames lie on guest stacks, where they return several times or never.
set_source_files_properties(guest_context.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
# It runs on guest stacks too, and every CPU must compute the same bits.
set_source_files_properties(vector_distance.cc PROPERTIES
  COMPILE_OPTIONS "-O3;-ffp-contract=off;-fno-sanitize=all")
