add_wakedb_test(server wakedb_cli)
