#include "tests/simulation/simulator/scenario.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

template <typename T>
void VarySetting(T& setting, std::initializer_list<std::type_identity_t<T>> values,
                 uint64_t one_in = 2) {
  if (DrawOneIn(one_in)) setting = DrawElement(values);
}

void VaryStream(StreamOptions& stream) {
  stream.window = DrawValue<uint32_t>({1, 2, 2, 3, 4, 4, stream.window});
  // The even small windows test the readers at the edge of A1.
  stream.reserves_probe_slot = stream.window == 3 || stream.window == StreamOptions().window;
  VarySetting(stream.lease_duration, {700ms, 3s});
  VarySetting(stream.batch_interval, {0ms, 1ms, 100ms});
  VarySetting(stream.target_segment_bytes, {1, 2 * kKiB});
  VarySetting(stream.max_repeated_bytes, {0, 2 * kKiB});
  VarySetting(stream.max_unconfirmed_bytes, {1, 8 * kKiB}, 8);
  VarySetting(stream.max_retained_slots, {1, 8});
  VarySetting(stream.trim_interval, {50ms, 300ms});
  VarySetting(stream.delete_delay, {30ms, 300ms});
  VarySetting(stream.acknowledge_in_stream_order, {true}, 10);
}

void VaryStorage(StorageOptions& storage) {
  VarySetting(storage.memory_cache_bytes, {64 * kKiB, kMiB});
  VarySetting(storage.max_write_set_memory_bytes, {16 * kKiB, 24 * kKiB});
  VarySetting(storage.max_resident_write_set_bytes, {0});
  VarySetting(storage.upload_part_bytes, {8 * kKiB});
  VarySetting(storage.page_encoding, {PageEncoding::kImage, PageEncoding::kDictionary}, 3);
  VarySetting(storage.block_bytes, {4 * kKiB, 16 * kKiB});
  VarySetting(storage.base_layer_bytes, {16 * kKiB, 64 * kKiB});
  VarySetting(storage.merge_adjacent_blocks, {false}, 4);
  VarySetting(storage.read_ahead, {false}, 4);
  VarySetting(storage.replicate_disk_cache, {false}, 4);
  VarySetting(storage.cache_bytes, {32 * kKiB, 256 * kKiB});
  VarySetting(storage.cache_write_bytes_per_second, {64 * kKiB}, 4);
  VarySetting(storage.wake_pack_growth_bytes, {1 * kKiB}, 4);
}

void VaryCollection(CollectionOptions& collection) {
  if (DrawOneIn(2)) return;
  collection.step_interval = DrawValue<Duration>({5ms, 50ms});
  collection.pass_interval = DrawValue<Duration>({1s, 4s});
  collection.stream_pass_interval = DrawValue<Duration>({1s, 4s});
  collection.retention_period = DrawValue<Duration>({0s, 0s, 3s, 24h});
  collection.grace_period = DrawValue<Duration>({0s, 0s, 2s});
  VarySetting(collection.creation_timeout, {0s, 1s});
}

void VaryDatabase(DatabaseOptions& database) {
  VaryStream(database.stream);
  VaryStorage(database.storage);
  VaryCollection(database.collection);
  VarySetting(database.sql.write_statement_timeout, {5s}, 4);
  VarySetting(database.sql.runahead, {false}, 4);
  VarySetting(database.stream_per_database, {true}, 5);
  VarySetting(database.prefetch_queued_writes, {false}, 4);
  VarySetting(database.default_page_size, {512, 1024});
  VarySetting(database.idle_timeout, {10ms, 300ms, 2s});
  VarySetting(database.ownership_timeout, {0s, 500ms, 3s});
  VarySetting(database.max_retained_claims, {1}, 6);
  VarySetting(database.wake_from_cached_manifest, {false}, 6);
  VarySetting(database.max_inline_tail_bytes, {0, 512}, 4);
  VarySetting(database.flush_tail_bytes, {1, 2 * kKiB});
  VarySetting(database.flush_interval, {100ms, 2s});
  VarySetting(database.max_tail_bytes, {1, 4 * kKiB}, 6);
  VarySetting(database.request_timeout, {3s});
  VarySetting(database.commit_timeout, {3s});
  database.region_failover_timeout = DrawValue<Duration>({100ms, 100ms, 1s, 8s});
  VarySetting(database.idle_transaction_timeout, {300ms});
  VarySetting(database.replica_probe_interval, {100ms, 250ms});
  VarySetting(database.replicate_through_store, {true}, 3);
  database.balancing.interval = DrawValue<Duration>({20ms, 100ms, 100ms, 1s});
  VarySetting(database.balancing.spread_hot_reads, {false}, 6);
  VarySetting(database.balancing.balance_placement, {false}, 3);
  VarySetting(database.max_replicas, {1}, 10);
  VarySetting(database.max_waiting_queries, {1, 4}, 10);
  VarySetting(database.max_bound_sessions, {1}, 10);
  VarySetting(database.memory_limit_bytes, {64 * kMiB, kGiB});
  VarySetting(database.storage.min_reserved_tail_bytes, {0, 0, 2 * kKiB});
}

}  // namespace

bool Schedule::WaitForNextEvent(Duration mean_interval) const {
  SleepFor(DrawDuration(2 * mean_interval));
  if (GetTime() >= idle_start_time) SleepUntil(idle_end_time);
  return GetTime() < end_time;
}

Schedule DrawSchedule() {
  Duration idle_duration = DrawOneIn(8) ? 30s : 0s;
  // Longer than the timeouts of a takeover.
  if (DrawOneIn(50)) idle_duration = 70s;
  // Long enough for nodes to erase a failed member and its closed stream.
  if (DrawOneIn(500)) idle_duration = 11min;
  const TimePoint idle_start_time = GetTime() + 3s;
  return {idle_start_time, idle_start_time + idle_duration, idle_start_time + idle_duration + 5s};
}

TestClusterOptions DrawClusterOptions() {
  TestClusterOptions options{.regions = {"us", "eu", "ap"}};
  options.regions.resize(DrawValue({1, 2, 2, 2, 3}));
  options.nodes_per_region = options.regions.size() == 1 ? DrawValue({2, 3}) : DrawValue({1, 2, 2});
  options.store_profile = DrawValue({"express", "standard", "faulty", "faulty"});
  using enum TimestampRounding;
  options.timestamp_rounding = DrawValue({kNone, kDown, kUp});
  options.sends_request_time = DrawOneIn(2);
  options.region_round_trip = DrawValue<Duration>({2ms, 30ms, 150ms});
  options.shares_bucket = DrawOneIn(3);
  options.has_disk_cache = !DrawOneIn(3);
  options.has_cache_store = DrawOneIn(4);
  options.database.storage.cache_store_expiry = 4min;
  VarySetting(options.membership, {{250ms, 750ms}, {1s, 3s}});
  VarySetting(options.store_scheduler.hedge_requests, {false});
  VarySetting(options.store_scheduler.max_concurrency, {32});
  VaryDatabase(options.database);
  spdlog::info(
      "scenario regions={} nodes_per_region={} profile={} shares_bucket={} round_trip_ms={} "
      "window={} replicate_through_store={} stream_per_database={} timestamp_rounding={}",
      options.regions.size(), options.nodes_per_region, options.store_profile,
      options.shares_bucket, ToMilliseconds(options.region_round_trip),
      options.database.stream.window, options.database.replicate_through_store,
      options.database.stream_per_database, std::to_underlying(options.timestamp_rounding));
  return options;
}

}  // namespace wakedb
