add_wakedb_library(http wakedb_runtime llhttp)
# llhttp 8 otherwise accepts malformed line endings, which allows request smuggling behind a proxy.
target_compile_definitions(llhttp PUBLIC LLHTTP_STRICT_MODE=1)
