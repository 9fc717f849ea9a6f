#include "sql/runahead/runahead.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

// Lets the real request leave first, and a read from the local disk finish without a pass.
constexpr Duration kStartDelay = 200us;
// A pass follows an arrival after at least this delay, and after this multiple of the previous
// pass's CPU time, so that one pass serves several arrivals. The last arrival has no delay.
constexpr Duration kMinArrivalDelay = 3ms;
constexpr int kArrivalDelayFactor = 16;
// After this many programs the wake is over, and reads use the longer minimum delay. Passes would
// otherwise take a quarter of a busy node's CPU (journal/instance-size.md).
constexpr uint64_t kSteadyStateProgramCount = 8;
constexpr Duration kSteadyStateArrivalDelay = 15ms;
// More misses than a lookup has always start a pass.
constexpr size_t kMaxSkippedMissCount = 2;
// After this many serial misses, a second pass assumes that filters reject their rows. After more,
// the storage reads ahead by itself.
constexpr size_t kRejectingPassMissCount = 4;

// The missing pages of one pass. Each pass that reaches the limit doubles it.
constexpr size_t kInitialWindowPageCount = 4096;
constexpr size_t kMaxWindowBytes = 64 * kMiB;
constexpr size_t kMaxRequestedPageCount = 1 << 18;
constexpr size_t kMinGuessCount = 64;

// Passes spend a budget that grows with the pages that they find and with the time that the program
// waits, so their total cost is linear in both.
constexpr PassCost kInitialBudget = 1'000'000;
constexpr PassCost kBudgetPerPage = 20'000;
constexpr Duration kWaitPerCostUnit = 8 * kTimePerCostUnit;
constexpr PassCost kInitialIdleCost = 300'000;

// The requests that one program's passes have started. They may outlive it.
struct PendingRequests {
  std::mutex mutex;
  ConditionVariable changed;
  int64_t count = 0;
  // The first arrival since the start of the last pass.
  std::optional<TimePoint> arrival_time;
};

}  // namespace

// Decides when to run a pass, and how far it goes.
class Runahead::PassScheduler {
 public:
  explicit PassScheduler(Runahead& runahead)
      : runahead_(runahead), statement_(runahead.statement_) {}

  // A scan that never waits must request its next window before it reaches the end of this one.
  void HandleHit(PageNumber page_number, const PassConnection& connection, ReadContext& context) {
    if (page_number == window_marker_) RunPass(page_number, connection, context);
  }

  Result<PageRef> HandleMiss(PageNumber page_number, const PassConnection& connection,
                             ReadContext& context) {
    std::optional<Result<PageRef>> page;
    TaskGroup reader;
    reader.SpawnTask([&] {
      Result<PageRef> result = connection.snapshot.ReadPage(page_number, context);
      const std::lock_guard lock(pending_->mutex);
      page = std::move(result);
      GetRuntime().PrioritizeFibers([&] { pending_->changed.NotifyOne(); });
    });
    const TimePoint start_time = GetTime();
    if (history_.requested_pages.size() > kMaxRequestedPageCount) history_.requested_pages.clear();
    bool is_unpredicted = history_.requested_pages.insert(page_number).second;
    for (std::unique_lock lock(pending_->mutex); !page;) {
      const TimePoint now = GetTime();
      const TimePoint pass_time = budget_ <= 0 ? kNoDeadline
                                  : is_unpredicted || page_number == window_marker_
                                      ? start_time + kStartDelay
                                      : GetArrivalPassTime();
      if (now < pass_time) {
        pending_->changed.WaitForNotification(lock, pass_time);
      } else if (now < pack_deadline_ && SubscribeToWakePacks(connection.snapshot)) {
        // A pass would request pages that the pack holds, and would lack its outlines.
        pending_->changed.WaitForNotification(lock, pack_deadline_);
      } else {
        lock.unlock();
        const bool has_found_pages = RunPass(page_number, connection, context);
        if (has_found_pages) {
          statement_.serial_miss_count = 0;
        } else if (is_unpredicted && ++statement_.serial_miss_count >= kRejectingPassMissCount) {
          RunRejectingPass(page_number, connection, context);
        }
        is_unpredicted = false;
        lock.lock();
      }
    }
    reader.JoinAll();
    // The program may not miss again, but its commit needs the free pages that it overwrites.
    if (connection.write_set != nullptr && has_dependent_reads_ && budget_ > 0 && *page)
      RunPass(/*page_number=*/0, connection, context);
    budget_ += (GetTime() - start_time) / kWaitPerCostUnit;
    return *std::move(page);
  }

 private:
  bool SubscribeToWakePacks(const Snapshot& snapshot) const {
    return snapshot.SubscribeToWakePacks([pending = pending_] {
      const std::lock_guard lock(pending->mutex);
      pending->changed.NotifyOne();
    });
  }

  // Needs the mutex of `pending_`.
  TimePoint GetArrivalPassTime() const {
    if (!has_dependent_reads_ || !pending_->arrival_time) return kNoDeadline;
    return *pending_->arrival_time + (pending_->count > 0 ? arrival_delay_ : Duration::zero());
  }

  PassOptions MakeOptions(const Snapshot& snapshot) const {
    return {
        .max_page_count = std::min(window_page_count_, kMaxWindowBytes / snapshot.GetPageSize()),
        .max_guess_count = kMinGuessCount + 2 * statement_.read_count,
        .max_cost = budget_,
        .cost_per_page = kBudgetPerPage,
        .max_idle_cost = kInitialIdleCost << std::min<size_t>(statement_.serial_miss_count, 16)};
  }

  // Returns whether it found a new page.
  bool RunPass(PageNumber page_number, const PassConnection& connection, ReadContext& context) {
    PassOptions options = MakeOptions(connection.snapshot);
    options.skips_commit = context.is_commit_unlikely;
    options.skips_requested_leaves = page_number == window_marker_ && !has_dependent_reads_;
    if (page_number == window_marker_) window_marker_ = 0;
    {
      const std::lock_guard lock(pending_->mutex);
      pending_->arrival_time.reset();
    }
    const PassResult result = RunPassAndPrefetch(page_number, connection, options, context);

    if (result.has_reached_page_limit && !result.new_pages.empty()) {
      window_page_count_ = 2 * options.max_page_count;
      window_marker_ = result.new_pages.front();
    }
    has_dependent_reads_ = result.speculation.has_dependent_reads != 0;
    const bool is_steady_state_read =
        runahead_.finished_program_count_ >= kSteadyStateProgramCount &&
        connection.write_set == nullptr;
    arrival_delay_ = std::max(is_steady_state_read ? kSteadyStateArrivalDelay : kMinArrivalDelay,
                              kArrivalDelayFactor * result.cost * kTimePerCostUnit);
    return !result.new_pages.empty();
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
    PassResult result =
        RunSpeculativePass(connection, page_number, *runahead_.program_, options, history_);
    budget_ += kBudgetPerPage * std::ssize(result.new_pages) - result.cost;
    if (!result.new_pages.empty() && statement_.profile != nullptr)
      statement_.profile->has_parallel_misses = true;

    ReadContext prefetch_context{context.deadline, context.priority};
    prefetch_context.handle_completion = [pending = pending_] {
      const std::lock_guard lock(pending->mutex);
      if (--pending->count == 0 || !pending->arrival_time) pending->changed.NotifyOne();
      if (!pending->arrival_time) pending->arrival_time = GetTime();
    };
    connection.snapshot.PrefetchPages(result.new_pages, prefetch_context);
    context.request_count += prefetch_context.request_count;
    request_count.Increment(prefetch_context.request_count);
    pass_count.Increment();
    const std::lock_guard lock(pending_->mutex);
    pending_->count = std::max<int64_t>(pending_->count, 0) + prefetch_context.request_count;
    return result;
  }

  Runahead& runahead_;
  StatementProgress& statement_;
  const TimePoint pack_deadline_ = GetTime() + kMaxWakePackWait;
  const std::shared_ptr<PendingRequests> pending_ = std::make_shared<PendingRequests>();
  PassHistory history_;
  PassCost budget_ = kInitialBudget;
  size_t window_page_count_ = kInitialWindowPageCount;
  // The first page of the last full window, or 0.
  PageNumber window_marker_ = 0;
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
}

void Runahead::FinishStatement() {
  size_t& serial_miss_count = statement_.profile->serial_miss_count;
  serial_miss_count = std::clamp(statement_.miss_count, serial_miss_count, kMaxSkippedMissCount);
  statement_ = {};
}

// A checkpoint of a warm connection costs more than the miss itself, and gains a lookup nothing.
bool Runahead::ShouldSpeculate(PageNumber page_number, const Snapshot& snapshot) const {
  const MissProfile* const profile = statement_.profile;
  return scheduler_ || profile == nullptr || profile->has_parallel_misses ||
         statement_.miss_count > profile->serial_miss_count ||
         program_->step_index + 1 < program_->program->steps.size() ||
         snapshot.FindPageOutline(page_number);
}

Result<PageRef> Runahead::ReadPage(PageNumber page_number, const Snapshot& snapshot,
                                   WriteSet* write_set, ReadContext& context) {
  const PassConnection connection{host_, governor_, statements_, snapshot, write_set};
  ++statement_.read_count;
  // With an expired deadline a hit needs no second lookup, and a miss starts its request.
  ReadContext probe_context{TimePoint(), context.priority};
  probe_context.serial_miss_count = context.serial_miss_count = statement_.serial_miss_count;
  Result<PageRef> page = snapshot.ReadPage(page_number, probe_context);
  context.request_count += probe_context.request_count;
  if (!page.HasError(ErrorCode::kTimeout)) {
    if (scheduler_ && page) scheduler_->HandleHit(page_number, connection, context);
    return page;
  }
  ++statement_.miss_count;
  if (!ShouldSpeculate(page_number, snapshot)) return snapshot.ReadPage(page_number, context);
  if (!scheduler_) scheduler_ = std::make_unique<PassScheduler>(*this);
  return scheduler_->HandleMiss(page_number, connection, context);
}

}  // namespace wakedb
