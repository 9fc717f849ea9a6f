// Measures the store client's CPU time per GET of 2 KiB, without the rest of a node. It writes 16
// objects to the bucket, and reads the AWS_* variables. See journal/store-connections.md.

#include <ctime>

#include "base/decimal.h"
#include "runtime/real/real_runtime.h"
#include "runtime/sync.h"
#include "store/partitioned_keys.h"
#include "store/s3_store.h"
#include "store/scheduled_store.h"
#include "store/store_metrics.h"

namespace wakedb {
namespace {

constexpr Duration kRunDuration = 12s;
constexpr size_t kObjectSize = kMiB;
constexpr size_t kReadSize = 2 * kKiB;

std::string FormatKey(uint64_t number) {
  return fmt::format("{:x}/get-cost", number % kPartitionCount);
}

void MeasureGetCost(const S3StoreOptions& options, size_t worker_count, size_t concurrency,
                    bool hedges) {
  const auto store =
      CreateScheduledStore(CreateS3Store(options).value(), {.hedge_requests = hedges});
  for (size_t index = 0; index < kPartitionCount; ++index) {
    WAKEDB_CHECK(store->PutObject(FormatKey(index), ShareBytes(std::string(kObjectSize, 'x')), {},
                                  {GetTime() + 10s}));
  }
  const std::clock_t start_clock = std::clock();
  const TimePoint end_time = GetTime() + kRunDuration;
  std::atomic<size_t> read_count = 0;
  Semaphore finished(0);
  for (size_t index = 0; index < concurrency; ++index) {
    GetRuntime().SpawnFiber(index % worker_count, [&] {
      for (; GetTime() < end_time; ++read_count) {
        const ByteRange range{GenerateRandom() % (kObjectSize - kReadSize), kReadSize};
        WAKEDB_CHECK(store->GetObject(FormatKey(GenerateRandom()), range,
                                      {.deadline = GetTime() + 10s, .is_steady_state = true}));
      }
      finished.ReleasePermit();
    });
  }
  for (size_t index = 0; index < concurrency; ++index) finished.AcquirePermit();
  const double cpu_us = 1e6 * (std::clock() - start_clock) / CLOCKS_PER_SEC;
  const double get_count =
      read_count + GetStoreMetrics(StoreOperation::kGet, StorePriority::kQuery).hedges->Value();
  fmt::print("{:.0f} GETs/s, {:.2f} GETs per read, {:.1f} us per GET, {:.1f} us per read\n",
             get_count / ToSeconds(kRunDuration), get_count / read_count, cpu_us / get_count,
             cpu_us / read_count);
}

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  using namespace wakedb;
  const auto parse_argument = [&](int index) {
    return argc == 5 ? ParseDecimal<size_t>(argv[index]).value_or(0) : 0;
  };
  Result<S3StoreOptions> options = ParseS3Url(argc > 1 ? argv[1] : "");
  if (!options || parse_argument(2) == 0 || parse_argument(3) == 0) {
    fmt::print(stderr, "usage: get_cost S3_URL WORKER_COUNT CONCURRENCY HEDGES(0|1)\n");
    return 2;
  }
  ApplyAwsEnvironment(*options);
  RunOnRealRuntime({.worker_count = parse_argument(2)}, [&] {
    MeasureGetCost(*options, parse_argument(2), parse_argument(3), parse_argument(4) != 0);
  });
}
