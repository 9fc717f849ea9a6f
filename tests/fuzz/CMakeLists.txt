add_executable(fuzz cache_target.cc layer_target.cc mutator.cc node_targets.cc payloads.cc targets.cc)
target_link_libraries(fuzz PRIVATE wakedb_server wakedb_test_support CLI11::CLI11)

function(intercept_function macro mangled_name)
  set_property(SOURCE payloads.cc APPEND PROPERTY COMPILE_DEFINITIONS ${macro}="${mangled_name}")
  target_link_options(fuzz PRIVATE LINKER:--wrap=${mangled_name})
endfunction()
set(string_view St17basic_string_viewIcSt11char_traitsIcEE)
intercept_function(ENCODE_ENVELOPE
  _ZN6wakedb14EncodeEnvelopeB5cxx11ERKNS_12ObjectFormatE${string_view})
intercept_function(COMPRESS_BYTES _ZN6wakedb13CompressBytesB5cxx11E${string_view}i)
intercept_function(APPEND_FRAME
  _ZN6wakedb11AppendFrameERNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEERKNS_5FrameE)

if(WAKEDB_SANITIZE MATCHES fuzzer)
  target_sources(fuzz PRIVATE libfuzzer_entry.cc)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
  return()
endif()

target_sources(fuzz PRIVATE main.cc)
# Keeps the file compiling, and known to clang-tidy.
add_library(libfuzzer_entry OBJECT libfuzzer_entry.cc)
target_link_libraries(libfuzzer_entry PRIVATE wakedb_test_support)

add_subdirectory(regressions)

foreach(target text layer cache tiers client storage backup cluster)
  add_test(NAME fuzz.${target} COMMAND fuzz ${target} --seed-count 500)
  # Shows that mutations reach the product.
  set_tests_properties(fuzz.${target} PROPERTIES FAIL_REGULAR_EXPRESSION " 0 rejected" COST 50)
endforeach()
