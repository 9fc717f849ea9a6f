file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(wakedb_test_support STATIC ${sources})
target_include_directories(wakedb_test_support PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(wakedb_test_support PUBLIC wakedb_sql)
