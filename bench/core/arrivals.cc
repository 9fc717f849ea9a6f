#include "bench/core/arrivals.h"

#include <random>

#include "bench/dataset/random.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

void RunPerWorker(size_t first_worker_index, size_t worker_count,
                  const std::function<void(size_t worker)>& function) {
  Semaphore finished(0);
  for (size_t worker = 0; worker < worker_count; ++worker) {
    GetRuntime().SpawnFiber(first_worker_index + worker, [&, worker] {
      function(worker);
      finished.ReleasePermit();
    });
  }
  for (size_t worker = 0; worker < worker_count; ++worker) finished.AcquirePermit();
}

// Returns how many of the integers below `total` equal `worker` modulo `worker_count`.
size_t GetWorkerShare(size_t total, size_t worker, size_t worker_count) {
  return (total + worker_count - 1 - worker) / worker_count;
}

}  // namespace

Duration RunArrivals(const ArrivalOptions& options,
                     const std::function<void(const Arrival&)>& handler) {
  const size_t worker_count = std::min({GetRuntime().GetWorkerCount() - options.first_worker_index,
                                        options.max_worker_count, options.concurrency});
  const TimePoint start = GetTime();
  const TimePoint end = start + ToDuration(options.seconds);
  RunPerWorker(options.first_worker_index, worker_count, [&](size_t worker) {
    // The sum of the workers' independent Poisson processes is a Poisson process.
    std::mt19937_64 random(HashNumber(options.seed, worker));
    std::exponential_distribution<double> exponential;
    Semaphore permits(GetWorkerShare(options.concurrency, worker, worker_count));
    TaskGroup tasks;
    for (Arrival arrival{worker, start}; arrival.index < options.count;
         arrival.index += worker_count) {
      permits.AcquirePermit();
      if (options.rate > 0) {
        arrival.scheduled_time += ToDuration(exponential(random) * worker_count / options.rate);
      } else {
        arrival.scheduled_time = GetTime();
      }
      if (arrival.scheduled_time >= end) break;
      SleepUntil(arrival.scheduled_time);
      tasks.SpawnTask([&, arrival] {
        handler(arrival);
        permits.ReleasePermit();
      });
    }
  });
  return GetTime() - start;
}

Status RunOnAllWorkers(size_t count, const std::function<Status(size_t index)>& function,
                       size_t concurrency) {
  Future<Error> first_error;
  const auto get_error = [&] { return first_error.WaitForValue(TimePoint()); };
  RunArrivals({.concurrency = concurrency, .count = count}, [&](const Arrival& arrival) {
    if (get_error()) return;
    if (Status status = function(arrival.index); !status) first_error.SetValue(status.error());
  });
  if (const Error* error = get_error()) return std::unexpected(*error);
  return {};
}

}  // namespace wakedb::bench
