#include "sql/runahead/runahead.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

// Lets the real request leave first, and a read from the local disk finish without a pass.
constexpr Duration kStartDelay = 300us;
constexpr Duration kPollInterval = 3ms;
constexpr Duration kPackPollInterval = 1ms;
constexpr size_t kMaxPolledPageCount = 12;
// Most programs on an awake database have no more misses, so a pass would save them little.
constexpr size_t kMaxSkippedMissCount = 2;
// Reopening the speculative connection costs more than a pass, so it outlasts the usual interval
// between the misses of an awake database. ReleaseMemory() closes it on an idle one.
constexpr size_t kMaxWarmProgramCount = 512;

// Each pass repeats the running statement from its start. Passes spend a budget that grows
// with the requests that they start, so their total cost is linear in the requests.
constexpr int64_t kInitialBudget = 500'000;
constexpr int64_t kBudgetPerRequest = 10'000;
constexpr int64_t kBudgetPerStatement = 50'000;
constexpr int64_t kMinCostPerPass = 5'000;

// After a pass reaches its cost limit, the limit doubles once the program has waited for the store
// much longer than such a pass takes. A scan that read-ahead covers seldom waits that long.
constexpr int64_t kInitialCostLimit = 1'000'000;
constexpr int64_t kMaxCostLimit = 16'000'000;
constexpr Duration kWaitPerCostUnit = 500ns;

prometheus::Counter& RegisterRequestCounter(const std::string& kind) {
  return RegisterCounter("wakedb_runahead_requests_total", "Store requests started by runahead",
                         {{"kind", kind}});
}

}  // namespace

// Decides when to run a pass. Its fiber shares the worker of the program's fiber, so the two never
// run at the same time.
class Runahead::PassScheduler {
 public:
  PassScheduler(Runahead& runahead, const SnapshotRef& snapshot, ReadContext& context)
      : runahead_(runahead), snapshot_(snapshot), context_(context) {
    tasks_.SpawnTask([this] { RunPasses(); });
  }

  ~PassScheduler() {
    is_stopped_ = true;
    NotifyFiber();
    tasks_.JoinAll();
  }

  void BeginMiss(PageNumber page_number, bool is_new_statement) {
    if (is_new_statement) budget_ += kBudgetPerStatement;
    awaited_page_ = page_number;
    miss_time_ = GetTime();
    is_miss_unpredicted_ = std::ranges::count(pending_pages_, page_number) == 0;
    if (budget_ > 0) NotifyFiber();
  }

  void EndMiss() {
    awaited_page_.reset();
    if (!remaining_wait_) return;
    *remaining_wait_ -= GetTime() - miss_time_;
    if (*remaining_wait_ > Duration::zero()) return;
    remaining_wait_.reset();
    cost_limit_ *= 2;
    budget_ = std::max(budget_, cost_limit_);
  }

  // In a longer scan read-ahead is faster, because its window grows past that of a pass.
  bool ReplacesReadAhead() const {
    return budget_ > 0 && pending_pages_.size() > 1 &&
           requested_pages_.size() < 2 * kMaxMissesPerPass;
  }

 private:
  void NotifyFiber() {
    const std::lock_guard lock(mutex_);
    changed_.NotifyOne();
  }

  void WaitForChange(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    changed_.WaitForNotification(lock, deadline);
  }

  void RunPasses() {
    while (!is_stopped_) {
      const TimePoint now = GetTime();
      if (!CanFindMisses()) {
        WaitForChange(kNoDeadline);
      } else if (now < miss_time_ + kStartDelay) {
        WaitForChange(miss_time_ + kStartDelay);
      } else if (now < pack_deadline_ && snapshot_->AwaitsWakePack()) {
        // A pass would request pages that the pack holds, and would lack its outlines.
        WaitForChange(now + kPackPollInterval);
      } else if (is_miss_unpredicted_ || HaveEnoughPagesArrived()) {
        RunPassAndPrefetch();
      } else {
        WaitForChange(now + std::max(kPollInterval, (now - miss_time_) / 16));
      }
    }
  }

  bool CanFindMisses() const {
    return awaited_page_ && budget_ > 0 &&
           (is_miss_unpredicted_ || (pending_pages_.size() > 1 && !is_at_last_level_));
  }

  // Waiting for all pages would add the slowest request of each level to the critical path.
  bool HaveEnoughPagesArrived() {
    size_t missing_count = 0;
    const size_t max_missing_count = std::min(pending_pages_.size(), kMaxPolledPageCount) / 2;
    std::erase_if(polled_pages_, [&](PageNumber page) {
      const bool has_arrived =
          missing_count <= max_missing_count && snapshot_->FindCachedPage(page);
      missing_count += !has_arrived;
      return has_arrived;
    });
    return missing_count <= max_missing_count;
  }

  void SetPendingPages(std::vector<PageNumber> page_numbers) {
    pending_pages_ = std::move(page_numbers);
    polled_pages_.resize(std::min(pending_pages_.size(), kMaxPolledPageCount));
    for (size_t index = 0; index < polled_pages_.size(); ++index) {
      polled_pages_[index] = pending_pages_[index * pending_pages_.size() / polled_pages_.size()];
    }
  }

  void RunPassAndPrefetch() {
    static auto& pass_count =
        RegisterCounter("wakedb_runahead_passes_total", "Speculative executions of a program");
    static auto& required_count = RegisterRequestCounter("required");
    static auto& guessed_count = RegisterRequestCounter("guessed");
    const bool is_unpredicted = std::exchange(is_miss_unpredicted_, false);
    PassResult result = runahead_.RunPass(snapshot_, cost_limit_);
    pass_count.Increment();
    budget_ -= std::max(result.cost, kMinCostPerPass);
    if (result.cost >= cost_limit_) {
      budget_ = std::min<int64_t>(budget_, 0);  // The next pass would stop at the same point.
      if (cost_limit_ < kMaxCostLimit) remaining_wait_ = 2 * cost_limit_ * kWaitPerCostUnit;
    }
    SetPendingPages({});
    if (is_stopped_ || !snapshot_) return;

    SetPendingPages(std::move(result.required_pages));
    std::vector<PageNumber> page_numbers = std::move(result.alternative_pages);
    page_numbers.insert(page_numbers.end(), pending_pages_.begin(), pending_pages_.end());
    const uint32_t request_count = PrefetchPages(std::move(page_numbers), context_.priority);
    required_count.Increment(request_count);
    is_at_last_level_ = !is_unpredicted && request_count == 0;
    guessed_count.Increment(
        PrefetchPages(result.guessed_pages, std::max(context_.priority, StorePriority::kPrefetch)));
  }

  // Returns the number of requests that it started.
  uint32_t PrefetchPages(std::vector<PageNumber> page_numbers, StorePriority priority) {
    // Repeating a request would retry a guess that was shed, or fetch a page that the statement has
    // already read and the cache has evicted.
    std::erase_if(page_numbers, [&](PageNumber page) {
      return !requested_pages_.emplace(page, priority).second;
    });
    ReadContext context{context_.deadline, priority};
    snapshot_->PrefetchPages(page_numbers, context);
    context_.request_count += context.request_count;
    budget_ += kBudgetPerRequest * context.request_count;
    return context.request_count;
  }

  Runahead& runahead_;
  // Pinned at least while `awaited_page_` is set.
  const SnapshotRef& snapshot_;
  ReadContext& context_;
  std::optional<PageNumber> awaited_page_;
  const TimePoint pack_deadline_ = GetTime() + kMaxWakePackWait;
  TimePoint miss_time_;
  bool is_miss_unpredicted_ = false;
  // Whether the pages that arrived led to no others, so that the remaining ones are unlikely to.
  bool is_at_last_level_ = false;
  bool is_stopped_ = false;
  int64_t budget_ = kInitialBudget;
  int64_t cost_limit_ = kInitialCostLimit;
  // How much longer the program must wait for pages before `cost_limit_` doubles.
  std::optional<Duration> remaining_wait_;
  // The required pages of the last pass.
  std::vector<PageNumber> pending_pages_;
  // A sample of them, less those that have arrived.
  std::vector<PageNumber> polled_pages_;
  absl::flat_hash_set<std::pair<PageNumber, StorePriority>> requested_pages_;
  std::mutex mutex_;
  ConditionVariable changed_;
  TaskGroup tasks_;
};

Runahead::Runahead() = default;
Runahead::~Runahead() = default;

Result<PageRef> Runahead::RunDuringMiss(PageNumber page_number, const SnapshotRef& snapshot,
                                        ReadContext& context,
                                        absl::FunctionRef<Result<PageRef>()> wait_for_page) {
  if (!scheduler_ && skipped_miss_count_ < kMaxSkippedMissCount &&
      GetRuntime().IsWorkerSaturated()) {
    ++skipped_miss_count_;
    return wait_for_page();
  }
  if (!scheduler_) scheduler_ = std::make_unique<PassScheduler>(*this, snapshot, context);
  scheduler_->BeginMiss(page_number, std::exchange(is_new_statement_, false));
  Result<PageRef> page = wait_for_page();
  scheduler_->EndMiss();
  return page;
}

bool Runahead::ReplacesReadAhead() const { return scheduler_ && scheduler_->ReplacesReadAhead(); }

void Runahead::FinishProgram() {
  skipped_miss_count_ = 0;
  if (scheduler_) {
    if (connection_) connection_->CancelPass();
    scheduler_.reset();
    if (connection_) connection_->FinishProgram();
    warm_program_count_ = 0;
  } else if (++warm_program_count_ == kMaxWarmProgramCount) {
    ReleaseMemory();
  }
}

PassResult Runahead::RunPass(const SnapshotRef& snapshot, int64_t cost_limit) {
  const std::optional<DatabaseHeader> header = FindDatabaseHeader(*snapshot);
  // The real connection may have it in SQLite's cache, and then never reads it again.
  if (!header) return {.required_pages = {1}};
  if (!connection_ || connection_->GetHeader() != *header) {
    SchemaPages schema = InspectSchemaPages(*snapshot, *header, kMaxMissesPerPass);
    if (!schema.missing_pages.empty()) return {.required_pages = std::move(schema.missing_pages)};
    connection_ = std::make_unique<SpeculativeConnection>(snapshot, *header, std::move(schema));
  }
  // A copy, because the real program can advance while the pass yields.
  const RemainingProgram program = program_;
  PassResult result = connection_->RunPass(program, cost_limit);
  if (!connection_->IsReusable()) connection_.reset();
  return result;
}

}  // namespace wakedb
