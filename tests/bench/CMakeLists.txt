add_wakedb_test(bench wakedb_bench)
