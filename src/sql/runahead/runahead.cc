#include "sql/runahead/runahead.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/metrics.h"
#include "runtime/sync.h"
#include "runtime/worker_load.h"
#include "sql/runahead/arrival_tracker.h"
#include "storage/tree_demand.h"

namespace wakedb {
namespace {

// Lets the real request leave first, and a read from the local disk finish without a pass.
constexpr Duration kStartDelay = 200us;
// A pass follows an arrival after at least this delay, and after this multiple of the previous
// pass's CPU time, so that one pass serves several arrivals. The last arrival has no delay.
constexpr Duration kMinArrivalDelay = 3ms;
constexpr int kArrivalDelayFactor = 16;
// Both delays grow by up to this factor on a worker without CPU headroom.
constexpr double kMaxBusyDelayFactor = 3;
// After this many programs the wake is over, and reads use the longer minimum delay. Passes would
// otherwise take a quarter of a busy node's CPU (journal/instance-size.md).
constexpr uint64_t kSteadyStateProgramCount = 8;
constexpr Duration kSteadyStateArrivalDelay = 15ms;
// A serial read of the disk cache takes five times the CPU time of one in a batch, so a pass pays
// if it finds this many pages (journal/disk-passes.md). A program first spends as much on serial
// reads, and twice as much after each pass that did not pay.
constexpr size_t kMinDiskPassPageCount = 4;
constexpr size_t kMaxDiskReadsPerPass = 64;
// A pass during the load of the schema parses it up to twice more, which takes longer than reading
// its pages serially. So only one in this many of those reads counts (journal/wake-limits.md).
constexpr size_t kSchemaReadsPerDiskRead = 8;
// A slower batch is left to the passes that follow its arrivals.
constexpr Duration kMaxDiskBatchWait = 4ms;
// More misses than a lookup has always start a pass.
constexpr size_t kMaxSkippedMissCount = 2;
// After this many serial misses, a second pass assumes that filters reject their rows. After more,
// the storage reads ahead by itself.
constexpr size_t kRejectingPassMissCount = 4;
// Passes that find a few pages each leave a statement nearly serial too. So a miss outside a wide
// round counts as half a serial one, or as two in a statement that has read many pages, for which
// reading ahead wastes a smaller share. A wide pass cancels one of the latter.
constexpr size_t kScorePerSerialMiss = 2;
constexpr size_t kLargeMissScore = 4;
constexpr size_t kLargeReadCount = 2048;
constexpr int64_t kMinWideRequestCount = 8;
constexpr int64_t kWidePassPageCount = 512;

// The missing pages of one pass. Each pass that reaches the limit doubles it.
constexpr size_t kInitialWindowPageCount = 4096;
constexpr size_t kMaxWindowBytes = 64 * kMiB;
constexpr size_t kMaxRequestedPageCount = 1 << 18;
// The window once the cache evicts requested pages before their use. It doubles after this many
// windows without an eviction.
constexpr size_t kMinThrashingPageCount = 128;
constexpr size_t kWindowsPerGrowth = 8;
// After this many serial misses of such a statement, only one miss in this many starts a pass. The
// others read ahead like this serial miss, which fetches 256 KiB.
constexpr size_t kThrashingMissesPerPass = 32;
constexpr size_t kThrashingReadAheadMissCount = kReadAheadMissCount + 1;
constexpr size_t kMinGuessCount = 64;

// Passes spend a budget that grows with the pages that they find and with the time that the program
// waits, so their total cost is linear in both.
constexpr PassCost kInitialBudget = 1'000'000;
constexpr PassCost kBudgetPerPage = 20'000;
// A pass spends more only for the pages that it finds.
constexpr PassCost kMaxBudgetPerPass = 8'000'000;
constexpr Duration kWaitPerCostUnit = 8 * kTimePerCostUnit;
constexpr PassCost kInitialIdleCost = 300'000;

constexpr PageNumber kNoAwaitedPage = 0;

}  // namespace

// Decides when to run a pass, and how far it goes.
class Runahead::PassScheduler {
 public:
  PassScheduler(Runahead& runahead, const Snapshot& snapshot)
      : runahead_(runahead),
        statement_(runahead.statement_),
        prefetch_drop_count_(snapshot.GetPrefetchDropCount()) {}

  bool HasLostPrefetches(const Snapshot& snapshot) const {
    return snapshot.GetPrefetchDropCount() != prefetch_drop_count_;
  }

  bool RunSinglePass(PageNumber page_number, const PassConnection& connection,
                     ReadContext& context) {
    history_.requested_pages.insert(page_number);
    return RunPass(page_number, connection, context);
  }

  // Reads one level of the statement's B-trees after another, each as one batch. The page of the
  // current read is in memory. Returns whether the first pass found enough pages.
  bool RunDiskPasses(const PassConnection& connection, Duration wait_time, ReadContext& context) {
    budget_ += wait_time / kWaitPerCostUnit;
    has_page_arrived_ = false;
    for (bool is_first_pass = true;; is_first_pass = false) {
      const size_t page_count = history_.requested_pages.size();
      const PageNumber window_marker = window_marker_;
      if (budget_ > 0) RunPass(kNoAwaitedPage, connection, context);
      const bool is_wide = history_.requested_pages.size() - page_count >= kMinDiskPassPageCount;
      if (window_marker_ != window_marker || !WaitForDiskBatch(context) || !is_wide ||
          !has_dependent_reads_) {
        return is_wide || !is_first_pass;
      }
    }
  }

  // If the cache evicts the page after this read, a later pass can request it again.
  void RecordRead(PageNumber page_number) { history_.requested_pages.erase(page_number); }

  bool HasRequestedPage(PageNumber page_number) const {
    return history_.requested_pages.contains(page_number);
  }

  // A scan that never waits must request its next window before it reaches the end of this one.
  void HandleHit(PageNumber page_number, const PassConnection& connection, ReadContext& context) {
    if (page_number == window_marker_) RunPass(page_number, connection, context);
  }

  Result<PageRef> HandleMiss(PageNumber page_number, const PassConnection& connection,
                             ReadContext& context) {
    Result<PageRef> page;
    has_page_arrived_ = false;
    TaskGroup reader;
    reader.SpawnTask([&] {
      page = connection.snapshot.ReadPage(page_number, context);
      has_page_arrived_ = true;
      GetRuntime().PrioritizeFibers([&] { arrivals_->Notify(); });
    });
    const TimePoint start_time = GetTime();
    if (history_.requested_pages.size() > kMaxRequestedPageCount) history_.requested_pages.clear();
    bool is_unpredicted = history_.requested_pages.insert(page_number).second;
    const bool is_serial = is_unpredicted || HasFewRequests();
    bool has_extended_chain = is_unpredicted;
    bool has_run_pass = false;
    while (!has_page_arrived_) {
      const TimePoint now = GetTime();
      const TimePoint pass_time = budget_ <= 0 ? kNoDeadline
                                  : is_unpredicted || page_number == window_marker_
                                      ? start_time + kStartDelay
                                      : GetArrivalPassTime();
      if (now < pass_time) {
        arrivals_->WaitUntil(pass_time);
      } else if (now < pack_deadline_ && SubscribeToWakePacks(connection.snapshot)) {
        // A pass would request pages that the pack holds, and would lack its outlines.
        arrivals_->WaitUntil(pack_deadline_);
      } else {
        const bool has_found_pages = RunPass(page_number, connection, context);
        if (has_found_pages) {
          statement_.serial_miss_count = 0;
        } else if (is_unpredicted && ++statement_.serial_miss_count >= kRejectingPassMissCount) {
          RunRejectingPass(page_number, connection, context);
        }
        is_unpredicted = false;
        has_extended_chain |= has_found_pages;
        has_run_pass = true;
      }
    }
    reader.JoinAll();
    if (is_serial && has_extended_chain)
      statement_.miss_score += statement_.read_count < kLargeReadCount ? 1 : kLargeMissScore;
    if (has_run_pass) arrivals_->EnsureArrival();
    budget_ += (GetTime() - start_time) / kWaitPerCostUnit;
    return page;
  }

  // Whether the page was requested with many others that are still in flight.
  bool IsInWideRound(PageNumber page_number) const {
    return history_.requested_pages.contains(page_number) && !HasFewRequests();
  }

 private:
  bool HasFewRequests() const { return arrivals_->CountPendingRequests() < kMinWideRequestCount; }

  bool WaitForDiskBatch(ReadContext& context) const {
    const TimePoint start_time = GetTime();
    const TimePoint deadline = std::min(context.deadline, start_time + kMaxDiskBatchWait);
    while (arrivals_->CountPendingRequests() > 0 && GetTime() < deadline)
      arrivals_->WaitUntil(deadline);
    context.wait_time += GetTime() - start_time;
    return arrivals_->CountPendingRequests() == 0;
  }

  bool SubscribeToWakePacks(const Snapshot& snapshot) const {
    return snapshot.SubscribeToWakePacks([arrivals = arrivals_] { arrivals->Notify(); });
  }

  TimePoint GetArrivalPassTime() const {
    return has_dependent_reads_ ? arrivals_->GetPassTime(arrival_delay_) : kNoDeadline;
  }

  PassOptions MakeOptions(const Snapshot& snapshot) const {
    return {
        .max_page_count =
            std::min({window_page_count_, statement_.max_window_page_count.value_or(SIZE_MAX),
                      kMaxWindowBytes / snapshot.GetPageSize()}),
        .max_guess_count = kMinGuessCount + 2 * statement_.read_count,
        .max_cost = std::min(budget_, kMaxBudgetPerPass),
        .cost_per_page = kBudgetPerPage,
        .max_idle_cost = kInitialIdleCost << std::min<size_t>(statement_.serial_miss_count, 16)};
  }

  // Returns whether it found a new page.
  bool RunPass(PageNumber page_number, const PassConnection& connection, ReadContext& context) {
    PassOptions options = MakeOptions(connection.snapshot);
    // It belongs to the request, which may execute its program again.
    if (!context.tree_demand) context.tree_demand = std::make_shared<TreeDemand>();
    std::ranges::transform(
        context.tree_demand->whole_trees | std::views::take(kMaxRequestedTreeCount),
        options.speculation.requested_trees, std::to_underlying<TreeId>);
    options.counts_cached_pages = context.is_cache_thrashing;
    options.skips_commit = context.is_commit_unlikely;
    options.extends_window = page_number != kNoAwaitedPage && page_number == window_marker_;
    options.skips_requested_leaves = options.extends_window && !has_dependent_reads_;
    if (options.extends_window) window_marker_ = 0;
    batch_ = arrivals_->StartBatch();
    const PassResult result = RunPassAndPrefetch(page_number, connection, options, context);

    if (result.has_reached_page_limit && result.new_page_count > 0) {
      window_page_count_ = 2 * options.max_page_count;
      window_marker_ = result.first_new_page;
    }
    has_dependent_reads_ = result.speculation.has_dependent_reads != 0;
    const bool is_steady_state_read =
        runahead_.finished_program_count_ >= kSteadyStateProgramCount &&
        connection.write_set == nullptr;
    arrival_delay_ = std::chrono::round<Duration>(
        std::lerp(kMaxBusyDelayFactor, 1.0, GetCpuHeadroom()) *
        std::max(kMinArrivalDelay, kArrivalDelayFactor * result.cost * kTimePerCostUnit));
    if (is_steady_state_read) arrival_delay_ = std::max(arrival_delay_, kSteadyStateArrivalDelay);
    return result.new_page_count > 0;
  }

  // For a loop that ends at its first matching row, such as that of min() or EXISTS.
  void RunRejectingPass(PageNumber page_number, const PassConnection& connection,
                        ReadContext& context) {
    PassOptions options = MakeOptions(connection.snapshot);
    options.speculation = {.rejects_unknown_rows = true};
    options.max_page_count = std::min(options.max_page_count, 2 * statement_.read_count);
    RunPassAndPrefetch(page_number, connection, options, context);
  }

  PassResult RunPassAndPrefetch(PageNumber page_number, const PassConnection& connection,
                                const PassOptions& options, ReadContext& context) {
    static auto& pass_count =
        RegisterCounter("wakedb_runahead_passes_total", "Speculative executions of a program");
    static auto& request_count =
        RegisterCounter("wakedb_runahead_requests_total", "Store requests started by runahead");
    ReadContext prefetch_context{context.deadline, context.priority};
    prefetch_context.is_cache_thrashing = context.is_cache_thrashing;
    prefetch_context.tree_demand = context.tree_demand;
    prefetch_context.handle_completion = [arrivals = arrivals_, batch = batch_] {
      arrivals->RecordArrival(batch);
    };
    const auto prefetch_pages = [&](std::span<const PageNumber> page_numbers) {
      connection.snapshot.PrefetchPages(page_numbers, prefetch_context);
      const uint32_t new_request_count = std::exchange(prefetch_context.request_count, 0);
      const uint32_t store_request_count =
          new_request_count - std::exchange(prefetch_context.local_request_count, 0);
      context.request_count += store_request_count;
      request_count.Increment(store_request_count);
      arrivals_->AddRequests(batch_, new_request_count);
      // Once its page has arrived, the statement waits for the pass alone.
      return new_request_count > 0 || !has_page_arrived_ || options.extends_window;
    };
    const PassResult result = RunSpeculativePass(connection, page_number, *runahead_.program_,
                                                 options, history_, prefetch_pages);
    budget_ += kBudgetPerPage * result.new_page_count - result.cost;
    if (result.new_page_count >= kWidePassPageCount)
      statement_.miss_score -= std::min(statement_.miss_score, kLargeMissScore);
    // Without an awaited page, even a lookup finds its next one.
    if (result.new_page_count > (page_number == kNoAwaitedPage ? 1 : 0) &&
        statement_.profile != nullptr)
      statement_.profile->has_parallel_misses = true;
    pass_count.Increment();
    return result;
  }

  Runahead& runahead_;
  StatementProgress& statement_;
  const uint64_t prefetch_drop_count_;
  const TimePoint pack_deadline_ = GetTime() + kMaxWakePackWait;
  const std::shared_ptr<ArrivalTracker> arrivals_ = std::make_shared<ArrivalTracker>();
  ArrivalTracker::BatchId batch_{};
  PassHistory history_;
  PassCost budget_ = kInitialBudget;
  size_t window_page_count_ = kInitialWindowPageCount;
  // The first page of the last full window, or 0.
  PageNumber window_marker_ = 0;
  // Whether the read of the current miss has finished.
  bool has_page_arrived_ = false;
  // As of the last pass.
  bool has_dependent_reads_ = false;
  Duration arrival_delay_{};
};

Runahead::Runahead(SqliteHost& host, ResourceGovernor& governor, StatementCache& statements)
    : host_(host), governor_(governor), statements_(statements) {}

Runahead::~Runahead() = default;

void Runahead::FinishProgram() {
  ++finished_program_count_;
  scheduler_.reset();
  statement_ = {};
  disk_reads_ = {};
}

void Runahead::FinishStatement() {
  size_t& serial_miss_count = statement_.profile->serial_miss_count;
  serial_miss_count = std::clamp(statement_.miss_count, serial_miss_count, kMaxSkippedMissCount);
  statement_ = {};
}

// An eviction after many reads may only be the start of a second scan, whose window can stay large.
void Runahead::AdjustWindowLimit(bool is_prefetch_evicted) {
  std::optional<size_t>& max_count = statement_.max_window_page_count;
  const size_t read_count = statement_.read_count - statement_.window_read_count;
  if (is_prefetch_evicted && max_count) {
    max_count = std::max(kMinThrashingPageCount, *max_count / 2);
  } else if (is_prefetch_evicted) {
    if (read_count <= kInitialWindowPageCount) max_count = kMinThrashingPageCount;
  } else if (max_count && read_count >= kWindowsPerGrowth * *max_count) {
    max_count = 2 * *max_count;
  } else {
    return;
  }
  statement_.window_read_count = statement_.read_count;
}

// A clone of a warm connection costs more than the miss itself, and gains a lookup nothing.
bool Runahead::ShouldSpeculate(PageNumber page_number, const Snapshot& snapshot) const {
  const MissProfile* const profile = statement_.profile;
  return scheduler_ || profile == nullptr || profile->has_parallel_misses ||
         statement_.miss_count > profile->serial_miss_count ||
         program_->step_index + 1 < program_->program->steps.size() ||
         snapshot.FindPageOutline(page_number);
}

bool Runahead::PrefetchAfterMiss(PageNumber page_number, const PageOutline* outline,
                                 const Snapshot& snapshot, ReadContext& context) {
  return PassScheduler(*this, snapshot)
      .RunSinglePass(page_number,
                     {host_, governor_, statements_, snapshot, /*write_set=*/nullptr, outline},
                     context);
}

void Runahead::PrepareScheduler(PageNumber page_number, const Snapshot& snapshot,
                                bool is_unrequested_miss, ReadContext& context) {
  const bool is_prefetch_evicted = scheduler_ && !scheduler_->HasLostPrefetches(snapshot) &&
                                   is_unrequested_miss && scheduler_->HasRequestedPage(page_number);
  AdjustWindowLimit(is_prefetch_evicted);
  // No pass requests a page twice before its read, so the passes must start again.
  if (is_prefetch_evicted) snapshot.DropPrefetches();
  if (scheduler_ && scheduler_->HasLostPrefetches(snapshot)) {
    scheduler_.reset();
    context.tree_demand.reset();
  }
  if (!scheduler_) scheduler_ = std::make_unique<PassScheduler>(*this, snapshot);
}

void Runahead::HandleDiskRead(PageNumber page_number, const Snapshot& snapshot, WriteSet* write_set,
                              Duration wait_time, ReadContext& context) {
  context.wait_time += wait_time;
  disk_reads_.wait_time += wait_time;
  if (host_.GetInstance().GetSharedState().is_schema_loaded == 0 &&
      ++disk_reads_.schema_read_count % kSchemaReadsPerDiskRead != 0)
    return;
  // The statement's first pass follows what its earlier executions have shown.
  MissProfile* const profile = statement_.has_run_disk_pass ? nullptr : statement_.profile;
  const size_t interval = kMinDiskPassPageCount << disk_reads_.failed_pass_count;
  const size_t read_count = profile != nullptr && profile->disk_reads_per_pass != 0
                                ? profile->disk_reads_per_pass
                                : interval;
  if (++disk_reads_.count < read_count || !governor_.CheckResidentMemory(false)) return;
  PrepareScheduler(page_number, snapshot, /*is_unrequested_miss=*/true, context);
  context.is_cache_thrashing = statement_.max_window_page_count.has_value();
  const bool has_paid = scheduler_->RunDiskPasses(
      {host_, governor_, statements_, snapshot, write_set}, disk_reads_.wait_time, context);
  disk_reads_ = {.failed_pass_count =
                     has_paid ? 0
                              : disk_reads_.failed_pass_count + (interval < kMaxDiskReadsPerPass)};
  statement_.has_run_disk_pass = true;
  if (profile != nullptr) {
    profile->disk_reads_per_pass = has_paid ? std::max<size_t>(read_count / 2, 1)
                                            : std::min(2 * read_count, kMaxDiskReadsPerPass);
  }
}

Result<PageRef> Runahead::ReadPage(PageNumber page_number, const Snapshot& snapshot,
                                   WriteSet* write_set, ReadContext& context) {
  const absl::Cleanup record_read = [&] {
    if (scheduler_) scheduler_->RecordRead(page_number);
  };
  const PassConnection connection{host_, governor_, statements_, snapshot, write_set};
  ++statement_.read_count;
  // With an expired deadline a hit needs no second lookup, and a miss starts its request.
  ReadContext probe_context{TimePoint(), context.priority};
  context.serial_miss_count =
      std::max(statement_.serial_miss_count, statement_.miss_score / kScorePerSerialMiss);
  if (context.serial_miss_count >= kReadAheadMissCount && scheduler_->IsInWideRound(page_number))
    context.serial_miss_count = 0;
  const bool is_thrashing = statement_.max_window_page_count.has_value();
  const bool skips_pass = is_thrashing && statement_.serial_miss_count >= kThrashingMissesPerPass &&
                          statement_.miss_count % kThrashingMissesPerPass != 0;
  if (skips_pass) context.serial_miss_count = kThrashingReadAheadMissCount;
  probe_context.is_cache_thrashing = context.is_cache_thrashing = is_thrashing && !skips_pass;
  probe_context.serial_miss_count = context.serial_miss_count;
  probe_context.page_read_count = context.page_read_count;
  Result<PageRef> page = snapshot.ReadPage(page_number, probe_context);
  context.request_count += probe_context.request_count;
  if (!page.HasError(ErrorCode::kTimeout)) {
    if (scheduler_ && page) scheduler_->HandleHit(page_number, connection, context);
    if (page && probe_context.disk_wait_time > 0s)
      HandleDiskRead(page_number, snapshot, write_set, probe_context.disk_wait_time, context);
    return page;
  }
  ++statement_.miss_count;
  // A miss takes a clone, lists of pages and fetches, which are not part of the program's size.
  RETURN_IF_ERROR(governor_.CheckResidentMemory(statement_.miss_count <= kMaxSkippedMissCount));
  if (skips_pass || !ShouldSpeculate(page_number, snapshot))
    return snapshot.ReadPage(page_number, context);
  PrepareScheduler(page_number, snapshot, probe_context.has_unrequested_miss, context);
  return scheduler_->HandleMiss(page_number, connection, context);
}

}  // namespace wakedb
