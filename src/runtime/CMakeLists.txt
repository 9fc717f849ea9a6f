add_wakedb_library(runtime wakedb_base Boost::context OpenSSL::SSL Threads::Threads uring)
if(WAKEDB_SANITIZE STREQUAL "thread")
  # Asio's fences are redundant with its mutexes, which ThreadSanitizer does see.
  target_compile_options(wakedb_runtime PRIVATE -Wno-tsan)
endif()
if(BUNDLED_OPENSSL_LIBRARIES)
  set_source_files_properties(tls.cc PROPERTIES COMPILE_DEFINITIONS
    WAKEDB_OPENSSL_MODULES="/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/ossl-modules")
endif()
