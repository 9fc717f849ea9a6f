#include "sql/runahead/speculative_pass.h"

#include <algorithm>

#include "sql/input_source.h"
#include "sql/runahead/row_prediction.h"
#include "sql/snapshot_file.h"
#include "sql/statement_values.h"
#include "storage/btree_page.h"

namespace wakedb {
namespace {

constexpr size_t kMaxHeapGrowthBytes = 48 * kMiB;
constexpr size_t kMaxStatementBytes = 1 * kMiB;
constexpr size_t kMaxOutlineBytes = 1 * kMiB;
constexpr size_t kMaxImageBytes = 1 * kMiB;
constexpr size_t kCopiedBytesPerCostUnit = 64;
constexpr PassCost kCostPerRequest = 30;
constexpr PassCost kCostPerStatement = 100;
constexpr PassCost kCostPerCompiledByte = 3;
constexpr PassCost kCostPerOutline = 1000;
constexpr PassCost kCostPerStalledTick = 4ms / kTimePerCostUnit;
constexpr PassCost kMinCostPerTick = kCostPerStalledTick / 16;
// A pass takes about as long for this as the store takes for a request.
constexpr PassCost kCostPerReport = 300'000;
constexpr PassCost kMaxCostPerScannedPage = 200;
// The table leaves that one missing index leaf, and one pass, may request by prediction. A larger
// statement gains little from one round less.
constexpr size_t kMaxPredictedBytesPerLeaf = 64 * kKiB;
constexpr size_t kMaxPredictedBytesPerPass = 2 * kMiB;
constexpr size_t kMaxPredictedChildCount = 4096;
constexpr PassCost kCostPerPrediction = 200;
// Stands for every file that the pass opens.
constexpr uint32_t kDiscardedFile = UINT32_MAX;

// Stands in for the connection's host. Its only effect outside the instance is on `history`.
class SpeculativeHost final : public GuestHost {
 public:
  SpeculativeHost(const PassConnection& connection, PageNumber awaited_page,
                  const PassOptions& options, PassHistory& history, NewPageHandler handle_new_pages)
      : connection_(connection),
        instance_(connection.host.GetInstance()),
        page_size_(connection.snapshot.GetPageSize()),
        page_count_(connection.snapshot.GetCommit().page_count),
        initial_memory_bytes_(instance_.GetHeapBytes()),
        awaited_page_(awaited_page),
        options_(options),
        history_(history),
        handle_new_pages_(handle_new_pages) {}

  PassResult RunPass(const RemainingProgram& program) {
    AddCost(initial_memory_bytes_ / kCopiedBytesPerCostUnit / 2);
    if (!reservation_.GrowTo(initial_memory_bytes_)) return result_;
    instance_.RunOnClone(*this, [&] {
      GetState() = options_.speculation;
      GetState().is_active = true;
      idle_cost_ = 0;
      last_report_cost_ = result_.cost;
      instance_.ResumeCall();
      RunLaterStatements(program);
      if (!options_.skips_commit) instance_.CallGuest(kGuestSpeculateCommit);
      result_.speculation = GetState();
    });
    handle_new_pages_(new_pages_);
    // Between passes, these would keep up to 2 MiB per waiting program outside the cache's limit.
    if (GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kReclaim)) {
      history_.images.clear();
      history_.outlines.clear();
    }
    return result_;
  }

  uint64_t HandleRequest(const HostRequest& request) override {
    is_stalled_ = false;
    AddCost(request.call == kHostCheckProgress ? PassCost{kInstructionsPerProgressCheck}
                                               : kCostPerRequest);
    const uint64_t result = DispatchRequest(request);
    EnforceLimits();
    return result;
  }

  bool AdmitMemory(size_t size_bytes) override {
    // It covers the clone and the growth.
    if (size_bytes > initial_memory_bytes_ + kMaxHeapGrowthBytes ||
        !reservation_.GrowTo(size_bytes))
      instance_.StopGuest();
    return !instance_.IsStopped();
  }

  void HandleTimerTick() override {
    if (!CanPreemptFibers()) return;
    if (std::exchange(is_stalled_, true)) AddCost(kCostPerStalledTick);
    // Requests cost little, however long the guest computes between them.
    if (last_tick_cost_)
      AddCost(std::max<PassCost>(0, *last_tick_cost_ + kMinCostPerTick - result_.cost));
    last_tick_cost_ = result_.cost;
    EnforceLimits();
  }

  void HandleTrap(Error) override {}

 private:
  SpeculationState& GetState() const { return instance_.GetSharedState().speculation; }

  void AddCost(PassCost cost) {
    result_.cost += cost;
    idle_cost_ += cost;
  }

  void EnforceLimits() {
    connection_.governor.YieldIfDue();
    result_.has_reached_page_limit =
        missing_pages_.size() + cached_page_count_ >= options_.max_page_count;
    if (result_.has_reached_page_limit || idle_cost_ > options_.max_idle_cost ||
        result_.cost > options_.max_cost + options_.cost_per_page * result_.new_page_count ||
        !connection_.governor.GetFatalStatus()) {
      instance_.StopGuest();
    }
    if (result_.cost < last_report_cost_ + kCostPerReport) return;
    last_report_cost_ = result_.cost;
    // A scan fills its window soon, and one list of its pages needs fewer requests than several.
    if (std::ssize(new_pages_) * kMaxCostPerScannedPage > result_.cost) return;
    if (!handle_new_pages_(std::exchange(new_pages_, {}))) instance_.StopGuest();
  }

  uint64_t DispatchRequest(const HostRequest& request) {
    const bool is_main_file = request.first == kMainFile;
    switch (request.call) {
      case kHostGetUnixMilliseconds:
        // The program's InputSource must see only the calls of the real execution.
        return GetWallTime().time_since_epoch() / 1ms;
      case kHostOpenScratchFile:
        return *changed_files_.insert(kDiscardedFile).first;
      case kHostReadFile:
        if (request.third > page_size_) AddCost(request.third / kCopiedBytesPerCostUnit);
        if (is_main_file)
          return ReadMainFile(request.fourth, instance_.ViewBytes(request.second, request.third));
        return changed_files_.contains(request.first) ? SQLITE_IOERR_READ
                                                      : connection_.host.HandleRequest(request);
      case kHostGetFileSize:
        return changed_files_.contains(request.first) ? 0 : connection_.host.HandleRequest(request);
      case kHostWriteFile:
        // SQLite overwrites a free page without reading it, but the commit needs its old image.
        if (is_main_file) RequirePage(request.fourth / page_size_ + 1);
        [[fallthrough]];
      case kHostTruncateFile:
      case kHostCloseFile:
        if (!is_main_file) changed_files_.insert(request.first);
        return SQLITE_OK;
      case kHostRecordEstimate:
        RecordEstimate(request.first, request.second);
        return SQLITE_OK;
      case kHostPredictRows:
        PredictRows(request.first, request.second, request.third);
        return SQLITE_OK;
      default:
        return SQLITE_OK;
    }
  }

  bool IsInWriteSet(PageNumber page_number) const {
    return connection_.write_set != nullptr && connection_.write_set->ContainsPage(page_number);
  }

  int ReadMainFile(uint64_t offset, std::span<char> buffer) {
    if (buffer.size() != page_size_) {
      // The file version, at the start of a transaction. It makes SQLite drop its page cache.
      std::ranges::fill(buffer, '\xff');
      return SQLITE_OK;
    }
    const PageNumber page_number = offset / page_size_ + 1;
    PageRef image = FindImage(page_number);
    cached_page_count_ += image && options_.counts_cached_pages;
    if (!image) {
      RecordMissingPage(page_number);
      image = FindOutlineImage(page_number);
    } else if (options_.skips_requested_leaves && history_.requested_pages.contains(page_number)) {
      const auto page = BtreePage::ParseImage(page_number, {image.get(), page_size_});
      if (page && page->IsLeaf()) image = nullptr;
      // An inner loop reads the same pages again and again.
      if (skipped_pages_.insert(page_number).second) idle_cost_ = 0;
    }
    if (!image) return SQLITE_IOERR_READ;
    AddCost(page_size_ / kCopiedBytesPerCostUnit);
    std::copy_n(image.get(), page_size_, buffer.data());
    if (page_number == 1) ClearWalFormat(buffer);
    return SQLITE_OK;
  }

  PageRef FindImage(PageNumber page_number) const {
    if (page_number == awaited_page_ || missing_pages_.contains(page_number)) return nullptr;
    if (!IsInWriteSet(page_number)) return FindSnapshotImage(page_number);
    ReadContext context{kNoDeadline};
    return connection_.write_set->ReadPage(page_number, context).value_or(nullptr);
  }

  PageRef FindSnapshotImage(PageNumber page_number) const {
    if (const auto entry = history_.images.find(page_number); entry != history_.images.end())
      return entry->second;
    PageRef image = connection_.snapshot.FindCachedPage(page_number);
    if (!image) return nullptr;
    if (history_.images.size() * page_size_ >= kMaxImageBytes) history_.images.clear();
    return history_.images[page_number] = std::move(image);
  }

  PageRef FindOutlineImage(PageNumber page_number) {
    if (const auto entry = history_.outlines.find(page_number); entry != history_.outlines.end())
      return entry->second.image;
    if (page_number == 1 || page_count_ >= kEstimatedPageOffset) return nullptr;
    const std::optional<PageOutline> outline =
        page_number == awaited_page_ && connection_.awaited_outline != nullptr
            ? *connection_.awaited_outline
            : connection_.snapshot.FindPageOutline(page_number);
    if (!outline) return nullptr;
    AddCost(kCostPerOutline);
    const auto image = std::make_shared<char[]>(page_size_);
    std::vector<int64_t> rowids =
        RenderPageOutline(*outline, kEstimatedPageOffset, {image.get(), GetUsableSize()});
    image[kOutlineMarkerOffset] = static_cast<char>(kOutlineMarker);
    if (history_.outlines.size() * page_size_ >= kMaxOutlineBytes) history_.outlines.clear();
    history_.outlines[page_number] = {image, outline->kind, outline->tolerance, std::move(rowids)};
    return image;
  }

  size_t GetUsableSize() const {
    return std::clamp<size_t>(instance_.GetSharedState().usable_page_bytes, kMinUsablePageBytes,
                              page_size_);
  }

  std::vector<PageNumber> ExpandEstimate(PageNumber parent, PageNumber estimate) const {
    const auto entry = history_.outlines.find(parent);
    if (entry == history_.outlines.end()) return {};
    const PassHistory::RenderedOutline& outline = entry->second;
    std::vector<PageNumber> page_numbers =
        ListEstimatedPages(outline.kind, outline.tolerance, {outline.image.get(), GetUsableSize()},
                           estimate, kEstimatedPageOffset);
    page_numbers.push_back(estimate);
    return page_numbers;
  }

  void RecordEstimate(PageNumber parent, PageNumber estimate) {
    for (const PageNumber page_number : ExpandEstimate(parent, estimate)) {
      if (connection_.snapshot.MayShareTree(parent, page_number)) RequirePage(page_number);
    }
  }

  std::optional<RowidRange> PredictRowidsOfChild(PageNumber parent, size_t child_index) {
    PageRef image = FindImage(parent);
    const auto entry = image ? history_.outlines.end() : history_.outlines.find(parent);
    const bool is_outline = entry != history_.outlines.end();
    if (is_outline) image = entry->second.image;
    if (!image) return std::nullopt;
    const auto page = BtreePage::ParseImage(parent, {image.get(), GetUsableSize()});
    if (!page) return std::nullopt;
    const auto read_rowid = [&](size_t index) -> std::optional<int64_t> {
      if (!is_outline) return ReadDividerRowid(*page, index);
      const std::vector<int64_t>& rowids = entry->second.rowids;
      return index < rowids.size() ? std::optional(rowids[index]) : std::nullopt;
    };
    return PredictRowids(page->GetCellCount(), read_rowid, child_index,
                         page->GetChild(child_index) >= kEstimatedPageOffset, page_size_);
  }

  // Most predicted pages are never read, so they are not decoded and do not count as findings.
  void PredictRows(PageNumber index_page, uint32_t child_index, PageNumber table_root) {
    if (options_.counts_cached_pages ||
        predicted_page_count_ * page_size_ >= kMaxPredictedBytesPerPass ||
        history_.predicted_children.contains({index_page, child_index})) {
      return;
    }
    const std::optional<RowidRange> rowids = PredictRowidsOfChild(index_page, child_index);
    if (!rowids) return;
    AddCost(kCostPerPrediction);
    std::vector<PageRef> images;
    const auto find_page = [&](PageNumber page_number) -> std::optional<BtreePage> {
      PageRef& image = images.emplace_back(FindImage(page_number));
      if (!image) RequestPredictedPages(table_root, {page_number});
      if (!image) image = FindOutlineImage(page_number);
      if (!image) return std::nullopt;
      return BtreePage::ParseImage(page_number, {image.get(), GetUsableSize()});
    };
    const size_t max_leaf_count = kMaxPredictedBytesPerLeaf / page_size_;
    std::vector<PageNumber> leaves;
    for (const auto [parent, leaf] :
         ListTableLeaves(table_root, *rowids, max_leaf_count, page_size_, find_page)) {
      if (leaf < kEstimatedPageOffset) {
        leaves.push_back(leaf);
      } else {
        std::ranges::copy(ExpandEstimate(parent, leaf - kEstimatedPageOffset),
                          std::back_inserter(leaves));
      }
    }
    RequestPredictedPages(table_root, std::move(leaves));
    // An interior page of the table may arrive before the leaf of the index.
    if (std::ranges::count(images, nullptr) > 0) return;
    if (history_.predicted_children.size() >= kMaxPredictedChildCount)
      history_.predicted_children.clear();
    history_.predicted_children.insert({index_page, child_index});
  }

  void RequestPredictedPages(PageNumber table_root, std::vector<PageNumber> page_numbers) {
    std::ranges::sort(page_numbers);
    page_numbers.erase(std::ranges::unique(page_numbers).begin(), page_numbers.end());
    std::erase_if(page_numbers, [&](PageNumber page_number) {
      return !connection_.snapshot.MayShareTree(table_root, page_number);
    });
    page_numbers = connection_.snapshot.SelectReadAheadPages(page_numbers);
    predicted_page_count_ += page_numbers.size();
    std::ranges::copy(page_numbers, std::back_inserter(new_pages_));
  }

  void RequirePage(PageNumber page_number) {
    if (!missing_pages_.contains(page_number) && !IsInWriteSet(page_number) &&
        !FindSnapshotImage(page_number)) {
      RecordMissingPage(page_number);
    }
  }

  void RecordMissingPage(PageNumber page_number) {
    if (page_number == 0 || page_number > page_count_) return;
    if (GetState().is_guessing != 0 && guess_count_ >= options_.max_guess_count) return;
    if (!missing_pages_.insert(page_number).second) return;
    idle_cost_ = 0;
    guess_count_ += GetState().is_guessing != 0;
    GetState().refuses_guesses = guess_count_ >= options_.max_guess_count;
    if (!history_.requested_pages.insert(page_number).second) return;
    new_pages_.push_back(page_number);
    if (result_.new_page_count++ == 0) result_.first_new_page = page_number;
  }

  // Assumes that every step succeeds.
  void RunLaterStatements(const RemainingProgram& remaining) {
    const std::vector<Step>& steps = remaining.program->steps;
    std::vector<StepOutcome> outcomes(remaining.outcomes.begin(),
                                      remaining.outcomes.begin() + remaining.step_index);
    bool is_in_transaction = remaining.is_in_transaction;
    while (outcomes.size() < steps.size() && !instance_.IsStopped()) {
      const Step& step = steps[outcomes.size()];
      const bool is_running = outcomes.size() == remaining.step_index;
      const bool is_enabled =
          is_running ||
          EvaluateCondition(step.condition, outcomes, !is_in_transaction).value_or(false);
      outcomes.push_back(is_enabled ? StepOutcome::kSucceeded : StepOutcome::kSkipped);
      AddCost(std::ssize(step.condition));
      if (!is_enabled || step.kind > Step::Kind::kSequence) continue;
      std::string_view sql =
          std::string_view(step.sql).substr(is_running ? remaining.sql_offset : 0);
      while (!sql.empty() && !instance_.IsStopped()) {
        const size_t size =
            step.kind == Step::Kind::kExecute ? sql.size() : sql.size() - SkipStatement(sql).size();
        const StatementKind kind = ClassifyStatement(sql);
        if (IsBegin(kind) || kind == StatementKind::kEndTransaction) {
          is_in_transaction = IsBegin(kind);
        } else if ((kind == StatementKind::kQuery || IsWrite(kind)) && size <= kMaxStatementBytes) {
          if (uint64_t& position = instance_.GetSharedState().statement_position; position != 0)
            position = MakeStatementPosition(outcomes.size() - 1, step.sql.size() - sql.size());
          RunStatement(sql.substr(0, size), step);
        }
        AddCost(kCostPerStatement + size / 4);
        EnforceLimits();
        sql.remove_prefix(size);
      }
    }
  }

  void RunStatement(std::string_view sql, const Step& step) {
    SqlResult<CompiledStatement> owner;
    const PreparedStatement* const cached = connection_.statements.FindStatement(sql);
    if (cached != nullptr) {
      cached->compiled.CallGuest(kGuestReset);
    } else {
      AddCost(kCostPerCompiledByte * std::ssize(sql));
      owner = CompileStatement(instance_, sql);
      if (!owner || !*owner) return;
    }
    const CompiledStatement& statement = cached != nullptr ? cached->compiled : *owner;
    SqlResult<GuestBuffer> arguments;
    if (step.kind == Step::Kind::kExecute) arguments = BindArguments(statement, step);
    if (arguments) statement.CallGuest(kGuestSpeculateStatement);
  }

  const PassConnection& connection_;
  Instance& instance_;
  const uint32_t page_size_;
  const PageNumber page_count_;
  const size_t initial_memory_bytes_;
  const PageNumber awaited_page_;
  const PassOptions& options_;
  PassHistory& history_;
  const NewPageHandler handle_new_pages_;

  PassResult result_;
  MemoryReservation reservation_;
  absl::flat_hash_set<PageNumber> missing_pages_;
  absl::flat_hash_set<PageNumber> skipped_pages_;
  // The scratch files whose real contents differ from what the guest expects.
  absl::flat_hash_set<uint32_t> changed_files_;
  size_t cached_page_count_ = 0;
  size_t guess_count_ = 0;
  size_t predicted_page_count_ = 0;
  PassCost idle_cost_ = 0;
  // Since the last call of `handle_new_pages_`.
  std::vector<PageNumber> new_pages_;
  PassCost last_report_cost_ = 0;
  // Whether the guest has made no request since the last timer tick.
  bool is_stalled_ = false;
  std::optional<PassCost> last_tick_cost_;
};

}  // namespace

PassResult RunSpeculativePass(const PassConnection& connection, PageNumber page_number,
                              const RemainingProgram& program, const PassOptions& options,
                              PassHistory& history, NewPageHandler handle_new_pages) {
  // A pass that yielded at once would make the thread's next pass use another memory.
  connection.governor.YieldIfDue();
  return SpeculativeHost(connection, page_number, options, history, handle_new_pages)
      .RunPass(program);
}

}  // namespace wakedb
