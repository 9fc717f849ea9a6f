// The wakes of `wake-storm`, one at a time in virtual time, on the production storage engine,
// runahead and store scheduler. CPU time is free, and a write is rolled back instead of committed.

#include <CLI/CLI.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <filesystem>
#include <iostream>

#include "bench/core/report.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/wake_plan.h"
#include "storage/manifest.h"
#include "storage/pack/pack_format.h"
#include "store/scheduled_store.h"
#include "tests/sql/experiments/layout.h"
#include "tests/sql/experiments/operations.h"

namespace wakedb {
namespace {

constexpr char kManifestKey[] = "0/manifest";
constexpr size_t kWakesPerPreviousPeriod = 100;

struct Configuration {
  StorageOptions storage;
  std::string profile = "s3";
  SqlOptions sql{.read_statement_timeout = 1h};
  // As over TLS.
  StoreSchedulerOptions scheduler{.min_cancelled_get_bytes = 4 * kMiB};
  size_t wake_count = 3000;
  std::vector<double> class_weights = {30, 30, 20, 10, 10};
  bool prints_details = false;
};

Configuration ParseConfiguration(const std::string& line, const StorageOptions& storage) {
  Configuration configuration{.storage = storage};
  CLI::App parser;
  parser.add_option("--profile", configuration.profile);
  parser.add_option("--count", configuration.wake_count);
  parser.add_option("--mix", configuration.class_weights)
      ->delimiter(',')
      ->expected(bench::kWakeClassCount);
  parser.add_option("--tree-pack-bytes", configuration.storage.tree_pack_bytes);
  parser.add_option("--working-set-pack-bytes", configuration.storage.working_set_pack_bytes);
  parser.add_option("--page-outlines", configuration.storage.page_outlines);
  parser.add_option("--merge-adjacent-blocks", configuration.storage.merge_adjacent_blocks);
  parser.add_option("--read-ahead", configuration.storage.read_ahead);
  parser.add_option("--runahead", configuration.sql.runahead);
  parser.add_option("--hedge-requests", configuration.scheduler.hedge_requests);
  parser.add_option("--min-cancelled-get-bytes", configuration.scheduler.min_cancelled_get_bytes);
  parser.add_option("--hedge-large-gets-early", configuration.scheduler.hedge_large_gets_early);
  parser.add_option("--get-hedge-quantiles", configuration.scheduler.get_hedge_quantiles)
      ->delimiter(',');
  parser.add_flag("--details", configuration.prints_details);
  parser.parse(line);
  return configuration;
}

class WakeExperiment {
 public:
  WakeExperiment(TestDatabase& database, const bench::Dataset& dataset, Configuration configuration)
      : database_(database),
        bucket_(*database.GetBucket()),
        dataset_(dataset),
        configuration_(std::move(configuration)),
        base_(*database.GetPages().GetBase()),
        store_(CreateScheduledStore(database.GetBucket(), configuration_.scheduler)) {}

  void PrintRow(std::string_view name) {
    DeletePack(kTreePack);
    const bench::Distribution variants =
        bench::CreateVariantDistribution(configuration_.class_weights);
    std::vector<bench::Operation> previous_period;
    for (size_t index = 0; index < configuration_.wake_count; ++index) {
      const uint64_t seed = bench::HashNumber(1, index);
      if (index % kWakesPerPreviousPeriod == 0) {
        previous_period = bench::BuildPreviousPeriod(dataset_, seed);
        RunPreviousPeriod(previous_period);
      }
      const bench::WakeVariant& variant = bench::kWakeVariants[variants.SelectIndex(seed)];
      MeasureWake(variant, variant.kind ? bench::BuildWakeOperation(dataset_, variant, seed)
                                        : previous_period[index % bench::kRepeatableCount]);
    }
    fmt::print("| {} |", name);
    for (const bench::Histogram& latency : latencies_) {
      fmt::print(" {:.0f} / {:.0f} |", bench::GetQuantileMs(latency, 0.5),
                 bench::GetQuantileMs(latency, 0.99));
    }
    const double count = configuration_.wake_count;
    bucket_.SetProfile("local");
    fmt::print(" {:.0f} |", bench::GetQuantileMs(total_latency_, 0.99));
    fmt::print(" {:.1f} | {:.1f} | {:.2f} | {:.2f} |", layer_usage_.store_request_count / count,
               get_count_ / count, layer_usage_.store_read_bytes / count / 1e6,
               get_bytes_ / count / 1e6);
    for (const PackKind kind : kPackKinds) {
      const auto pack =
          bucket_.GetObject(MakePackKey(kind, TestDatabase::kName), {}, {kNoDeadline});
      fmt::print(" {} |", pack ? pack->bytes.size() / 1000 : 0);
    }
    fmt::print("\n");
    if (configuration_.prints_details) PrintDetails();
    std::fflush(stdout);
  }

 private:
  struct VariantTotals {
    bench::Histogram latency;
    Usage layer_usage;
    uint64_t get_count = 0;
  };

  void PrintDetails() {
    for (const auto& [name, totals] : variants_) {
      const double count = totals.latency.GetCount();
      fmt::print(
          "  {}: {:.0f} / {:.0f} / {:.0f} ms, {:.1f} layer GETs of {:.0f} KB, {:.1f} attempts\n",
          name, bench::GetQuantileMs(totals.latency, 0.5),
          bench::GetQuantileMs(totals.latency, 0.9), bench::GetQuantileMs(totals.latency, 0.99),
          totals.layer_usage.store_request_count / count,
          totals.layer_usage.store_read_bytes / count / 1000, totals.get_count / count);
    }
    for (const PackKind kind : kPackKinds) {
      auto object = bucket_.GetObject(MakePackKey(kind, TestDatabase::kName), {}, {kNoDeadline});
      if (!object) continue;
      const PackDirectory directory = DecodePack(object->bytes, "pack").value().directory;
      const auto sum_kilobytes = [](const auto& entries, auto size_member) {
        size_t total_bytes = 0;
        for (const auto& entry : entries) total_bytes += entry.*size_member;
        return total_bytes / 1000;
      };
      fmt::print("  {}: {} KB of indexes, {} KB of {} pages, {} KB of outlines\n",
                 GetPackPrefix(kind), sum_kilobytes(directory.layers, &PackedLayer::index_size),
                 sum_kilobytes(directory.pages, &PackedPage::size), directory.pages.size(),
                 sum_kilobytes(directory.outline_groups, &PackedOutlineGroup::size));
    }
  }

  void DeletePack(PackKind kind) {
    bucket_.SetProfile("local");
    WAKEDB_CHECK(bucket_.DeleteObject(MakePackKey(kind, TestDatabase::kName), {kNoDeadline}));
  }

  void RunPreviousPeriod(std::span<const bench::Operation> operations) {
    DeletePack(kWorkingSetPack);
    database_.ReopenWithPacks(bucket_, base_, configuration_.storage);
    TestSession session(database_, {.runahead = false});
    for (const bench::Operation& operation : operations) RunOperation(session, operation);
    ReadContext context{GetTime() + 1h};
    WAKEDB_CHECK(database_.GetPages().UpdateWakePacks(context));
  }

  void MeasureWake(const bench::WakeVariant& variant, const bench::Operation& operation) {
    bucket_.SetProfile(configuration_.profile);
    const StoreStatistics start = bucket_.GetStatistics();
    const TimePoint start_time = GetTime();
    database_.ReopenWithPacks(*store_, base_, configuration_.storage);
    WAKEDB_CHECK(store_->GetObject(kManifestKey, {}, {start_time + 1min}));
    TestSession session(database_, configuration_.sql);
    RunOperation(session, operation);
    latencies_[variant.class_index].RecordValue((GetTime() - start_time).count());
    total_latency_.RecordValue((GetTime() - start_time).count());
    VariantTotals& totals = variants_[variant.name];
    totals.latency.RecordValue((GetTime() - start_time).count());
    SleepFor(3s);  // Longer than a stalled request.
    layer_usage_ += database_.GetPages().GetStoreUsage();
    get_count_ += bucket_.GetStatistics().get_count - start.get_count;
    totals.layer_usage += database_.GetPages().GetStoreUsage();
    totals.get_count += bucket_.GetStatistics().get_count - start.get_count;
    get_bytes_ += bucket_.GetStatistics().get_bytes - start.get_bytes;
  }

  TestDatabase& database_;
  MemoryStore& bucket_;
  const bench::Dataset& dataset_;
  const Configuration configuration_;
  const StoredSnapshot base_;
  const std::shared_ptr<ObjectStore> store_;
  std::array<bench::Histogram, bench::kWakeClassCount> latencies_;
  bench::Histogram total_latency_;
  std::map<std::string, VariantTotals> variants_;
  Usage layer_usage_;
  uint64_t get_count_ = 0;
  uint64_t get_bytes_ = 0;
};

void VisitFileBytes(const std::filesystem::path& path,
                    const std::function<void(std::string_view)>& visit) {
  namespace interprocess = boost::interprocess;
  const interprocess::mapped_region file(
      interprocess::file_mapping(path.c_str(), interprocess::read_only), interprocess::read_only);
  visit({static_cast<const char*>(file.get_address()), file.get_size()});
}

// The relative path of each file in `bucket_directory` is an object's key.
void LoadStoredDatabase(const std::filesystem::path& bucket_directory, std::string_view name,
                        TestDatabase& database) {
  MemoryStore& bucket = *database.GetBucket();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(bucket_directory)) {
    if (!entry.is_regular_file() || entry.file_size() == 0) continue;
    VisitFileBytes(entry, [&](std::string_view bytes) {
      WAKEDB_CHECK(bucket.PutObject(std::filesystem::relative(entry, bucket_directory),
                                    ShareBytes(std::string(bytes)), {}, {kNoDeadline}));
    });
  }
  const Result<VersionedManifest> stored = ReadManifest(bucket, name, {kNoDeadline});
  WAKEDB_CHECK(stored);
  database.ReopenWithPacks(bucket, stored->manifest.snapshot, {});
}

void RunExperiments(TestDatabase& database, const StorageOptions& storage, size_t write_count) {
  const auto dataset = LoadDataset(database);
  // As in a node's import, the first write verifies the indexes on expressions.
  {
    TestSession session(database, {.write_statement_timeout = 1h});
    RunOperation(session, dataset->BuildOperation(bench::OperationKind::kPointUpdate, 0), "COMMIT");
  }
  WAKEDB_CHECK(database.FlushTail());
  if (write_count > 0) WriteHistory(database, *dataset, write_count);
  PrintLayout(database, storage);
  const SharedBytes manifest = ShareBytes(SerializeValue(*database.GetPages().GetBase()));
  WAKEDB_CHECK(database.GetBucket()->PutObject(kManifestKey, manifest, {}, {kNoDeadline}));
  fmt::print(
      "| Options | W1 | W2 | W3 | W4 | W5 before its commit | p99 | Layer GETs | All GETs | "
      "Layer MB | All MB | Working set KB | Tree pack KB |\n");
  for (std::string line; std::getline(std::cin, line);) {
    WakeExperiment(database, *dataset, ParseConfiguration(line, storage)).PrintRow(line);
  }
}

}  // namespace
}  // namespace wakedb

int main(int argument_count, char** arguments) {
  CLI::App parser("Measures each line of standard input, such as `--runahead=false --count 1000`.");
  std::string path;
  wakedb::StorageOptions storage{.memory_cache_bytes = 4 * wakedb::kGiB};
  size_t write_count = 0;
  std::string database_name;
  parser.add_option("source", path, "A dataset file, or with --database a copy of a bucket")
      ->required()
      ->check(CLI::ExistingPath);
  parser.add_option("--database", database_name, "Measure this database with its stored layers");
  parser.add_option("--history-writes", write_count, "Random write transactions before the wakes");
  parser.add_option("--block-bytes", storage.block_bytes);
  parser.add_option("--layer-order", storage.layer_order, "0 by page, 1 by tree, 2 by key");
  parser.add_option("--layer-index-bytes", storage.layer_index_bytes);
  CLI11_PARSE(parser, argument_count, arguments);
  wakedb::RunSimulation(1, [&](wakedb::Simulation&) {
    if (database_name.empty()) {
      wakedb::VisitFileBytes(path, [&](std::string_view bytes) {
        wakedb::TestDatabase database(bytes, 0, storage);
        wakedb::RunExperiments(database, storage, write_count);
      });
    } else {
      wakedb::TestDatabase database;
      wakedb::LoadStoredDatabase(path, database_name, database);
      wakedb::RunExperiments(database, storage, write_count);
    }
  });
}
