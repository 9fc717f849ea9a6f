add_wakedb_library(runtime wakedb_base Boost::context OpenSSL::SSL Threads::Threads)
