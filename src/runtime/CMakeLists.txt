add_wakedb_library(runtime wakedb_base Boost::context OpenSSL::SSL Threads::Threads)
if(WAKEDB_SANITIZE STREQUAL "thread")
  # Asio's fences are redundant with its mutexes, which ThreadSanitizer does see.
  target_compile_options(wakedb_runtime PRIVATE -Wno-tsan)
endif()
