add_wakedb_test(collection wakedb_database wakedb_test_support)
target_sources(collection_test PRIVATE ../database/test_cluster.cc)
