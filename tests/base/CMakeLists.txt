add_wakedb_test(base wakedb_base)
