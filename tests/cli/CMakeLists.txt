add_wakedb_test(cli wakedb_cli)
add_dependencies(cli_test wakedb)
target_compile_definitions(cli_test PRIVATE WAKEDB_EXECUTABLE="$<TARGET_FILE:wakedb>")
